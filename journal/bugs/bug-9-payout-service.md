# Bug 9: the payout service skips matches and exits

**Found by** the independent tests of the SDKs and of a studio's backend. A result that named `payout/cursor` made the service skip matches, and an outage made it exit.

**Cause.** The example paid to any writable key that a player reported. A submission's timeout returned its last refusal, which could be the internal `not_leader`. Without a stored cursor it asked for the chain's first outcome, which is dropped after 24 hours.

**Fix.** It pays only under a wallet prefix, and starts at the oldest retained outcome. Every SDK reports a timeout after `not_leader` or `expired` as `unavailable`.

**Tests.** `outcomes/payout-service-skips-matches`, `outcomes/payout-service-exits-in-outage` and `request_that_finds_no_leader_fails_as_unavailable`. The start on a chain older than 24 hours has no test.
