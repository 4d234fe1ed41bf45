# Bug 40: errors told a player which hidden keys exist

- **Found by** the independent test of guards.
- **Symptom:** a player named each card twice in a transaction, and read another player's hand from the error texts.
- **Cause:** only an absent key was refused as "named twice". Named absent keys also counted toward the token's limit on records, and `too_large` reported totals that include hidden records.
- **Fix:** any key under an owned prefix that is named twice is refused, only created records count, and a token with `readable` gets the limit plus one as the size. No SDK names a key twice.
- **Test:** `answers_alike_for_a_present_and_an_absent_hidden_key` in `protocol/tests/scopes.rs`.

## `max_bytes` of a token that may write a hidden record

The holder learned whether its records together exceed `max_bytes`. The case `privacy/size-limit-reveals-hidden-record` shows it.

No fix keeps the meaning of `max_bytes`, which has two parts: (a) a put that keeps the total within it applies, and (b) one that grows the total beyond it fails.
Take a token with a limit of 100 that may put `chat` and the hidden `vote`, and two states in which `vote` has 10 and 99 bytes. The holder sees the same in both.
A put of 5 bytes to `chat` must apply in the first by (a), and fail in the second by (b). So its result tells the states apart.

| Giving up | Design | Its problem |
|---|---|---|
| (a) | Count each hidden record at its maximum, or give each a fixed part of the limit | It refuses puts of released programs. A prefix has no number of records to divide by. |
| (b) | Count only readable records and those of the transaction | Under a hidden prefix, one player fills the delegation. That is bug 43. |
| Both | Count only the bytes that the slot itself wrote | If the count falls when the owner deletes a record, it shows that deletion. If it does not, a token whose orders the owner consumes stops working. A successor has no count. |
| The token | Refuse one that may put a record which it cannot read | It ends sealed bids and votes. |

The fix is the second row without its problem: a token may grow a hidden record only if a rule names its key. Those are finite, so sealed bids work, and each is at most `max_bytes`.
An SDK refuses a `put` rule on a hidden prefix. The executor refuses such a put too, for tokens that exist already, and an `add` or a transfer that could create a hidden record.
Whether the limit is checked at all must not depend on a hidden size either: overwriting a large hidden record first passed as "no growth".
Tests: `max_bytes_does_not_depend_on_the_size_of_a_hidden_record` and `grows_only_the_hidden_records_that_a_rule_names`.
