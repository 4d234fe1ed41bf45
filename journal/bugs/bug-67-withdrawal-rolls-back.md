# Bug 67: a withdrawal, or the removal of an executor host, rolls matches back

- **Found by** the independent test of the operator's tools.

## The withdrawal of a prefix

- **Symptom.** After `principal withdraw`, many of 250 matches with 300 kB of uncommitted changes each were reverted.
- **Cause.** All delegations got the deadline of one revoke, 15 blocks, and their final checkpoints needed more blocks than that.
- **Fix.** From block version 5 the ledger marks the delegations that a withdrawal revokes, and an expiry reverts those only if no other is overdue. The leader
  includes that expiry once no such delegation has ended for one lease TTL. A later revert is always safe, and the wait ends because their number falls.
  An earlier revoke by the owner, and any revoke by an administrator, keep their deadline. The mark outlasts a new grant of the permission.
- **Rejected.** Pacing the revokes: the ledger does not know the size of uncommitted changes, and the principal would keep writing meanwhile.
- **Cost.** Withdrawn records stay locked until their checkpoints have committed. Meanwhile those checkpoints compete with the ones of other revokes.
- **Tests.** `withdrawals.rs` (ledger-core), and the case `access/withdrawal-rolls-back-applied-transactions`.

## The order that `init` prints

- **Symptom and cause.** For a removed executor host, `init` printed the withdrawal of its permission before its stop. Its lease could then not be renewed, and its matches reverted.
- **Fix.** `cli/src/init.rs` prints the stop first.
- **Test.** The case `deployment/executor-removal-in-printed-order-rolls-back`.
