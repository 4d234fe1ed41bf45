# Bug 50: an automatic revoke never happened

- **Found by** the review of the design.
- **Symptom.** With blocks over 1 s apart, or a round trip of 1.7 s to the ledger, a reported delegation stayed locked for as long as the fault lasted.
- **Cause.** The executor took each gap of over 1 s between blocks for a pause of its own. A revoke was valid for only four blocks, and a new delegation's grace period was counted in blocks.
- **Fix.** Writers are checked every 200 ms, and a pause is a gap between those checks. A revoke is valid for 25 blocks, is repeated every four, and bypasses bulk data. The grace period is a time.
- **Cost.** A delayed revoke can end a match whose writers have returned meanwhile, normally without a rollback. The simulator's check therefore compares with the height that the revoke names, and no longer with its block.
- **Tests.** `crates/executor/tests/engine/unreachable.rs`; the case `revokes/automatic-revoke-never-happens`.
