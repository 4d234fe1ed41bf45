# Bug 344: a relay without the ledger hid the end of a public match, and served expired tokens

- **Found by** an independent test of the relays.
- **Cause.** Only lineages with private records were suspended, although every end and every expiry comes from the ledger.
- **Fix.** The [rule of freshness](../relays.md#freshness). After one TTL without a block a relay serves nothing.
- **Tests.** `spectators_learn_of_the_end_although_their_relay_is_cut_from_the_ledger`, and the case `relays/relay-without-voters-hides-end`.
