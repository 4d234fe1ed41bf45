# Bug 143: the payout example exited on a backlog

- **Found by** the independent test of clients.
- **Symptom.** At 25 writes/s and with 200 unpaid matches, it exited with `too_large`.
- **Cause.** It put up to 1,000 outcomes into one transaction, whatever the chain's budget.
- **Fix.** It halves the batch after `TooLarge`.
- **Tests.** The case `outcomes/payout-service-exits-on-large-backlog`.
