# Bug 433: a lost permission for one credit's target rolled back a whole recovery

- **Found by** the independent test of payments: `payments/withdrawn-credit-target-prevents-recovery`.
- **Cause.** `check_recovery` refused a finish with a credit that its owner may no longer pay, although `pay_final_credits` returns such a credit to its source.
- **Fix.** From block version 7 (`recovers_forbidden_credits`), only the delegation's own keys need the permission.
- **Test.** `recovered_credit_returns_to_its_source_after_the_withdrawal_of_its_target`, for both versions.
- **Cost.** None.
