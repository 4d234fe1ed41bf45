# Private records

**Decision.** A key is private while the name that holds it has a private prefix of it and no outcome. The state is unchanged except for the prefixes in the lineage, and one map that counts the live names per prefix.
Everything is decided at read time in `ledger-state/src/privacy.rs`, for a `Viewer`. Checkpoints, models and charges are as before, and executors are not involved.

| Choice | Reason | Rejected |
|---|---|---|
| A private prefix locks nothing | A match lists its keys, and 40,000 matches can share `hand/`. | A prefix that implies ownership needs one subtree per match. |
| It hides only what its delegation holds | Otherwise any writer of a prefix could hide other matches' records and past results. | Hiding everything under the prefix |
| An absent, unheld key under a declared prefix is withheld too | Otherwise a read shows which keys a match has added. | |
| A bearer token authenticates, on both protocols | Players have tokens already, HTTP has no connection state, and one connection serves several keys. | A signature of the connection's nonce |
| An SDK with a key always sends its token | No second round trip, and no listing that is silently incomplete. | An anonymous request first |
| An invalid token is anonymous | Public reads work with a withdrawn key. An expired one is refused, so that the SDK signs again. | |
| A whole transaction is withheld from a block | A commit compresses many delegations together, and its signature covers all of them. | Redacting parts |
| Models are for administrators while any record is private | A model's samples come from every delegation that its executor has had. | Training on public records only, which would compress private ones badly |
| A guard needs the right to read | It needs no `write` permission and ignores locks, so it was an oracle for any principal. | |

**Cost to public reads.** A node verifies a token once per connection, and for queries only while some record is private. Until then a read adds one test of a map's length.

**Test.** `crates/cli/tests/system/private_records.rs` plants a secret in values and in keys, and searches every read interface as an anonymous reader, a player and another principal.
It also requires that the owner or an administrator finds the secret on each of them, so the search cannot pass by being blind.

## Listings over withheld records

One page scanned any number of withheld records.

| Option | Verdict |
|---|---|
| End the page, with the last scanned key as its cursor | That key is private. |
| An encrypted cursor | The nodes share no secret, and existing clients pass the last listed key. |
| Skip the whole private prefix | It also has public records: those of ended matches. |
| Fail after a fixed number | A binary search over `after` for the point at which the error stops would reveal a key. |
| Fail after 65,536 to 131,071, by a hash of the withheld keys | Built first. A public record behind the hands of 2,000 matches could not be listed, and locks of absent keys were not counted. |
| **Continue on the node, in slices of 16,384 keys** | Chosen. No cursor leaves the node. A connection has one such scan, which keeps the state of its first slice, and its other reads pass it. |

## Leaks beside the records

The rule for blocks had one arm per kind of transaction, and a default that showed the rest. A review of every field found these, each with a test in `state_machine/privacy.rs` that failed first.

| Leak | Fix |
|---|---|
| A credit's target is in its operation and not in `keys`, so a block showed a private key and the amount. So did refunds, remainders, a finish's credits, and the `keys` of a failed `Delegate` or `AddKeys`. | One list of all keys that a transaction names, from a match without a default |
| The receipt of an `Extend` named a key that its owner could no longer write. | It is withheld, as is a `Resume`, which has the same check. |
| A refused prefix named the first private key under it. | The error names the prefix. |
| A writer of a resumable match's keys read a private balance from `insufficient_balance`. Its request had been tried again on a copy in which the match was abandoned. | The right to read is checked before any trial. |

## Keys that join later

The check of `readable` used the keys at the handle's last open. It now uses the last snapshot, and `add_keys` checks the latest token of each slot.
Requiring that each owned prefix be wholly private or wholly readable would also cover keys that transactions create, but would refuse every match that owns one prefix with a private part inside it.

The handles of one client now share their tokens and additions. Only the executor sees the keys of other clients and of programs. It could refuse the token at each open, but a key that appears during
the match would then lock a player out at the next reload or failover, and the key would still be public. So those cases [remain open](bugs/bug-42-hidden-key-is-public.md).
