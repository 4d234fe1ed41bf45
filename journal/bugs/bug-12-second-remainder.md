# Bug 12: a credit followed only one remainder

- **Found by** the independent test of payments.
- **Symptom.** With remainders from a match to a tournament to a treasury, a credit to the match ended in an ordinary record under the tournament's temporary prefix.
- **Cause.** `pay_credit` resolved its target once.
- **Fix.** From block version 5, it follows up to 8 remainders, since they can form a cycle. A credit that stops there is held, and continues at that delegation's outcome.
- **Cost.** Up to 8 prefix lookups per credit.
- **Tests.** `remainders.rs`; the case `payments/credit-skips-second-remainder`.
