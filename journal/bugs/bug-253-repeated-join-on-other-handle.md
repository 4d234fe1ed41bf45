# Bug 253: a repeated join on another handle got `outcome_unknown`

- **Found by** the independent test of clients. It is the rest of bug 175.
- **Symptom.** A join was repeated on a second handle, after the release of its key was applied and before it committed. It got `outcome_unknown` instead of `already_added`. Nothing was charged twice.
- **Cause.** The receipt does not say whether the request had run before. The SDK compared with the additions that the handle had seen, and a handle that had not read since saw none.
- **Fix.** The ledger answers a repetition with `Effect::KeysAddedBefore`.
- **What failed.** The SDK first compared the height of the last checkpoint with the receipt's. Another checkpoint could commit before that read, as on a slow link. A node answers only listings at an earlier height, so it cannot say what the addition's status was at the receipt.
- **Tests.** `repeated_join_is_refused_once_another_has_taken_its_key`, `repeated_join_on_an_outdated_handle_gets_already_added`, and the cases `payments/repeated-join-on-*`.
