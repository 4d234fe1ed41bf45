# Bug 415: the outcome of a recorded match showed its private temporary keys and its program's error

- **Found by** the independent tests of audiences and of guards: `privacy/watch-names-temporary-keys-at-outcome` and `privacy/outcome-publishes-program-error-of-recorded-match`.
- **Cause.** A watch omitted a key only if the new state hid it, and the fixed text of `program_error` ended with the outcome.
- **Fix.** A watch omits an absent key that the previous state hid, and one of a private delegation that the viewer's copy cannot have. The texts of a recorded name with private records stay fixed for all but its owner.
- **Also.** The cause `program_failed` of an outcome quoted the same text, in a delegation's end and in the feed of outcomes. Both are filtered.
- **What failed.** Omitting every key that is absent before and after the block also dropped the public keys of a match that starts and ends in one block, which the model test expects.
- **Tests.** The marker search of `secrets.rs`. The watch check of every state machine test now refuses a report of a key that was private and is absent.
- **Cost.** None.
