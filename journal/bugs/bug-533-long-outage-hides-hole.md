# Bug 533: after an archive's outage of over 24 hours, a recording ended early without a hole

- **Found by** the independent test of the operator's tools: 5 of 11 transactions, and no `gap`.
- **Cause.** The ledger had forgotten the delegation, so the archive kept it as active at its old position, and never expired it.
- **Fix.** A lineage that the ledger has forgotten has ended, at a position that is only a lower bound. Its read ends with `gap`, unless a peer knows the end. The live rows of a peer's or a replaced store's catalog are looked up too (`recordings/salvage-truncates-finished-recording`).
- **Test.** `a_recording_whose_end_the_ledger_has_forgotten_is_truncated_unless_a_peer_knows_it`. The script that found it needs up to 15 minutes, which exceeds the limit of a case.
- **Cost.** Its retention counts from the archive's return. Whenever the ledger has only a summary, a complete recording can end with `gap`, because that lacks the addition count.
