# Bug 34: a principal still paid into a withdrawn prefix

- **Found by** the independent test of permissions.
- **Symptom.** After `write:wallet/` was withdrawn, a principal paid 1,005,000 into `wallet/house` through a remainder that it had declared before.
- **Cause.** The permission for a remainder's target was checked only by `delegate`.
- **Fix.** From block version 5, every payment through a remainder checks it. A direct credit is refused, and any other amount stays at its source's key. Revoking the match would not suffice, since its outcome pays the remainder. Refunds still run: their amounts were declared with the permission.
- **Cost.** Such a balance outlasts its temporary prefix as an ordinary record.
- **Tests.** `remainder_stays_in_its_source_after_the_withdrawal_of_its_target`; the case `access/withdrawn-prefix-is-still-credited`.
- **Second path.** The independent review of the fixes showed that a join's refund still reached a withdrawn prefix through a remainder: `decode_refunds` checked only the named target. It now checks the resolved one too. The tests are `refund_through_a_remainder_needs_the_permission_for_its_target_when_it_is_declared` and the case `payments/refund-reaches-withdrawn-remainder-target`.
