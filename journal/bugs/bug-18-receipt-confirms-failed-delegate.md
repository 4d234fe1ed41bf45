# Bug 18: a receipt confirms a failed `delegate`

**Found by** the independent test of the SDKs. `resolveTransaction` reported success for requests that had failed inside a batch.

**Cause.** Each request got the transaction ID of its batch, whose receipt is a success.

**Fix.** The timeout of a batched request names no transaction. The caller repeats `delegate`, which is idempotent by name.

**Tests.** `timeout_names_a_transaction_only_if_its_receipt_is_of_one_request` and `handles/receipt-confirms-failed-delegate`.
