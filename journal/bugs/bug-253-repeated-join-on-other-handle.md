# Bug 253: a repeated join on another handle got `outcome_unknown`

- **Found by** the independent test of clients. It is the rest of bug 175.
- **Symptom.** A join was repeated on a second handle, after the release of its key was applied and before it committed. It got `outcome_unknown` instead of `already_added`. Nothing was charged twice.
- **Cause.** The receipt does not say whether the request had run before. The SDK compared with the additions that the handle had seen, and a handle that had not read since saw none.
- **Fix.** A call that has no state to return asks the ledger for the height of the last checkpoint. A checkpoint covers only additions of earlier blocks, so if that height is not above the receipt's, the call was a repetition.
- **What failed.** A node answers only listings at an earlier height, so it cannot say what the addition's status was at the receipt.
- **Cost.** One more read, only on that error path.
- **Tests.** `repeated_join_on_an_outdated_handle_gets_already_added`, and the case `payments/repeated-join-on-other-handle-is-unknown`.

## What remains

If another checkpoint commits between the receipt and that read, as on a slow link, the call cannot be told from a first one and gets `outcome_unknown`.
A further repetition gets `already_added`. The case is `payments/repeated-join-on-slow-link-is-unknown`. A complete fix needs a receipt that marks a repetition, which changes the ledger's results and every interface.
