# Bug 84: an `extend` that crossed a move failed

- **Found by** the independent test of executors.
- **Symptom.** During a drain, `extend` failed with `stale_delegation`, and the match continued with its old end.
- **Cause.** The ledger extended only the named delegation, which a move had just ended.
- **Fix.** From block version 5, an extension follows up to 8 moves. It follows no revert.
- **Tests.** `extension_follows_moves_but_no_revert`; the case `standbys/extend-fails-during-move`.
