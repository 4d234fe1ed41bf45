# Bug 40: errors told a player which hidden keys exist

- **Found by** the independent test of guards.
- **Symptom:** a player named each card twice in a transaction, and read another player's hand from the error texts.
- **Cause:** only an absent key was refused as "named twice". Named absent keys also counted toward the token's limit on records, and `too_large` reported totals that include hidden records.
- **Fix:** any key under an owned prefix that is named twice is refused, only created records count, and a token with `readable` gets the limit plus one as the size. No SDK names a key twice.
- **Test:** `answers_alike_for_a_present_and_an_absent_hidden_key` in `protocol/tests/scopes.rs`.
- **Open:** a token that may `put` a hidden record still learns whether its records would exceed `max_bytes`. That limit is on their total, so any exact enforcement of it tells the holder as much. Counting only readable records would let a holder fill the delegation through hidden ones. The case `guards/size-limit-reveals-hidden-record` shows it.
