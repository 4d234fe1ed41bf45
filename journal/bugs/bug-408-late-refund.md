# Bug 408: a cancelled `delegate` was not refunded after a crash or a long cut

- **Found by** the independent test of the clients and of payments. The fee stayed paid for 10 to 30 minutes.
- **Cause.** The client closed only an orphan that its own report had revoked, and took an expired receipt for a request without effect.
- **Fix.** It closes a reverted orphan that nobody has resumed for 15 s. If the receipt may have expired, it finds the name's first delegation, and adopts it if that started within the request's validity. If the ledger no longer retains that one, the latest delegation's end height minus the requested duration gives the start. An extension changes that height, but shows that the owner uses the match.
- **Test.** `closes_a_reverted_delegation_that_nobody_resumes`, `finds_its_delegation_by_name_after_the_receipt_has_expired`, `reports_a_moved_orphan_whose_first_delegation_is_no_longer_retained`, and the two cases.
