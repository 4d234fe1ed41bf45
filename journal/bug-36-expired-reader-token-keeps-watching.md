# Bug 36: an expired reader token kept watching

- **Found by** the independent tests of guards and of the clients.
- **Symptom:** an open watch delivered private records long after its token's expiry, also of later matches.
- **Cause:** the expiry of a reader token was checked only when a request arrived.
- **Fix:** `find_viewer` gives no expired token a right. A watch ends with `expired`, over both protocols, since continuing without the private records would leave its copy wrong.
  An SDK that has the key signs another token, and continues without a gap.
- **Test:** `refusals::ends_a_watch_when_its_reader_token_expires` in `ledger-core`.
- **Open.** When a player's token expires, its watch continues anonymously, so its copy can show a private item twice. The independent review of the fixes showed it with `guards/watch-keeps-private-record-after-token-expiry`.
