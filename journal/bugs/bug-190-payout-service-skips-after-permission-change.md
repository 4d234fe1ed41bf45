# Bug 190: the payout example skipped matches when its permissions changed

- **Found by** the independent test of clients.
- **Symptom.** The first match under a prefix that was granted while the service waited was never paid. Neither was a match that it handled while a prefix was withdrawn.
- **Cause.** It filtered pools and wallets by a copy of its permissions, and advanced the cursor past what the filter removed.
- **Fix.** It filters only invalid keys and those outside the wallet prefix. The ledger checks the permissions in the payment's own block, and the service reports `unauthorized` and repeats the round. Reading the principal again would have left the withdrawal.
- **Cost.** One match that it may not pay delays all later ones until the permission is granted.
- **Tests.** The cases `outcomes/payout-service-skips-match-after-grant` and `outcomes/payout-service-skips-match-during-withdrawal`.
