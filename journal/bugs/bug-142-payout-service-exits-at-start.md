# Bug 142: the payout example exited if it started in an outage

- **Found by** the independent test of clients.
- **Symptom.** It exited with `Unavailable` after 30 s.
- **Cause.** Its look-up of its own principal preceded the retry loop.
- **Fix.** Each round makes that look-up, and so also follows changed permissions.
- **Tests.** The case `outcomes/payout-service-exits-at-start-in-outage`.
