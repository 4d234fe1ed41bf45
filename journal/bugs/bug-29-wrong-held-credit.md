# Bug 29: reads misreported held credits

- **Found by** a review of the ledger, and then reproduced.
- **Symptom.** A late fee for a pool that its match had just released was shown as `queued`, although it returned to its payer. Two held credits of 10^19 were shown as 2^64 − 1.
- **Cause.** The reason came from the target's holder, not from the match that the fee joins. The ledger sums held credits in 128 bits, and every interface reports 64.
- **Fix.** From block version 5, pending deposits are indexed by target, and are reported as `joining` with their own match. A direct credit or a late fee that would take a held amount beyond 64 bits is refused.
- **Cost.** One index entry per pending deposit, and one more lookup per credit.
- **Tests.** `late_fee_for_a_released_key_is_reported_as_joining`, `payment_that_a_read_could_not_report_is_refused`; the cases `payments/late-fee-shown-queued-for-released-key` and `payments/read-caps-held-credit`.
- **Beyond 64 bits.** The credits of finishes, refunds and remainders cannot be refused, so a sum can still exceed 64 bits. Reads now carry the rest as `held_credit_excess`, which leaves the types of the Rust, C and C# fields as they were. HTTP and TypeScript report the whole sum. The tests are `read_reports_final_credits_beyond_64_bits` and the case `payments/read-caps-final-credits`.
