# Bug 288: a short outage of the clients reverted most matches under overload

- **Symptom.** The clients lost the executors for 6 s while a round of checkpoints took 16 s. Two thirds of the matches reverted, 4 s after their clients had returned.
- **Cause.** The executors revoked every match at once, and all final checkpoints had to fit into one TTL of the budget.
- **Fix.** The [withdrawn revoke](../withdrawn-revoke.md).
- **Tests.** `executor/tests/engine/withdrawals.rs`, `ledger-state/tests/state_machine/revoke_authors.rs`, the simulator's fault `client_outage_under_overload`, and the case `revokes/client-outage-reverts-overloaded-matches`.
