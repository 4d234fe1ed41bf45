# Bug 101: another principal's write publishes private records (open)

- **Found by** a review of the documents, which listed it as a limit.
- **Symptom.** A principal that may write only `wallet/` wrote a reverted match's wallet. That abandoned the match, and made its hands public.
- **Cause.** A reverted match's records must be writable, such a write is the name's outcome, and privacy ends with the outcome.
- **Considered, and not built.** Refusing the write would keep the wallet unwritable beyond 15 s. Withholding the records until the row is archived would only delay their publication by 10 minutes, although the owner could delegate them again meanwhile. Lasting privacy needs an owner in each stored record.
- **Tests.** The case `known/foreign-write-publishes-private-records` is an expected failure.
