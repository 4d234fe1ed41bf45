# Bug 338: under slow blocks, a revoke reverted a match that had a healthy standby

- **Found by** an independent test, with syncs of 2.2 s and a primary's uplink of 64 kbit/s.
- **Cause.** The deadline was a time, and the handover counted blocks. The primary saw the revoke one block before its deadline.
- **Fix.** The leader announces the revoke, advances the credit and requests the handover [by the same clock](../revoke-budget.md).
- **Tests.** `sim/tests/revokes.rs`, `ledger-core/tests/node/hand_backs.rs`, and the case `revokes/slow-blocks-revert-protected-match`.
