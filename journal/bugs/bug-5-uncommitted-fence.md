# Bug 5: a fenced holder wrote on the successor

- **Found by** the independent test of clients.
- **Symptom.** Server B attached, which fenced A, and sent nothing. The executor died. A reached the successor first, and finished the match.
- **Cause.** Only a transaction caused a checkpoint, so the ledger never had B's rank.
- **Fix.** A fencing open displaces the old holder at once, requests an explicit checkpoint, and completes when that has committed. Block version 5 accepts a checkpoint whose only change is a slot epoch. On a successor every new holder waits, because an earlier one may be in no checkpoint.
- **Cost.** Such an open takes a block or two, at most one per second and delegation after a burst of four, and waits through a ledger outage. A later open waits for it (bug 137).
- **Tests.** `crates/executor/tests/engine/fences.rs`; the case `handles/fenced-holder-writes-on-successor`.
