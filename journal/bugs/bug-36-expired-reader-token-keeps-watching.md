# Bug 36: an expired reader token kept watching

- **Found by** the independent tests of guards and of the clients.
- **Symptom:** an open watch delivered private records long after its token's expiry, also of later matches.
- **Cause:** the expiry of a reader token was checked only when a request arrived.
- **Fix:** `find_viewer` gives no expired token a right. A watch ends with `expired`, over both protocols, since continuing without the private records would leave its copy wrong.
  An SDK that has the key signs another token, and continues without a gap.
- **Test:** `refusals::ends_a_watch_when_its_reader_token_expires` in `ledger-core`.
- **Second path:** the independent review of the fixes showed that a player's watch continued anonymously after its token's expiry, so its copy kept a private item that had moved. A closed slot and a withdrawn key had the same effect.
  For each block, a watch now compares the token's rights before that block with its present ones, and fails if they show different records. That needs no state, so it also holds after a reconnect.
  The tests are `refusals::ends_a_watch_when_its_holder_loses_the_right_to_private_records` and the case `privacy/watch-keeps-private-record-after-token-expiry`.
