# Bug 299: a queued refund waited for as long as an overload lasted

- **Symptom.** Matches with 128 refunds each timed out at 200 a second. One refund waited 97 s, while 13,596 later matches were refunded.
- **Cause.** New outcomes spent the block's payments first, and the queue got the rest, which was nothing. Long waiting lists of credits came after that queue, and starved in the same way.
- **Fix.** A block that begins with queued settlements gives its transactions no payments, so new outcomes queue behind them. They are still paid in that block if the queue empties. Waiting lists keep an eighth of the quota.
- **Rejected.** Half of the quota for each: later refunds would still overtake, and the oldest would wait twice as long.
- **Cost.** During such an overload every new refund waits for the backlog.
- **Tests.** `queued_refunds_and_waiting_lists_advance_while_new_outcomes_fill_each_block`; the case `payments/queued-refund-starves`.
