# Bug 101: another principal's write published private records

- **Found by** a review of the documents, which listed it as a limit.
- **Symptom.** A principal that may write only `wallet/` wrote a reverted match's wallet. That abandoned the match, and made its hands public.
- **Cause.** A reverted match's records must be writable, such a write is the name's outcome, and privacy ended with the outcome.
- **Fix.** From block version 5, an abandonment by a principal that may not read the records leaves them private until the resume deadline, or until the owner closes the delegation. An unresumed match publishes them at that deadline anyway, so another principal can no longer make them public any earlier. Refunds and credits that change such a record, and absent keys under its prefixes, are covered too (`privacy/withholding.rs`).
- **Rejected.** Refusing the write would keep the wallet unwritable beyond 15 s.
- **Cost.** Other principals cannot guard, patch, add to or lock those records for up to 10 minutes. The match still cannot be resumed: to keep its secrets, the owner must delegate or delete them in that time.
- **Tests.** `withholding.rs` of the state machine; the case `privacy/foreign-write-publishes-private-records`.
