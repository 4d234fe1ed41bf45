# Bug 43: a token exceeded its `max_bytes`

- **Found by** the independent test of guards.
- **Symptom:** a token with `max_bytes` 100 put 60,000 bytes, in a transaction that also deleted a large record.
- **Cause:** the limit was checked only if the whole delegation grew.
- **Fix:** it is also checked if the token's own records grow.
- **Test:** `deleting_another_record_does_not_raise_max_bytes` in `protocol/tests/scopes.rs`.
