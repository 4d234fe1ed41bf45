# Bug 400: a store without its empty journal file served old values

- **Found by** the independent test of the record store.
- **How it showed.** After its next merge, the voter listed overwritten and deleted records.
- **Cause.** fjall restores its sequence counter from the tables only if a journal exists. New batches then sorted below old ones.
- **Fix.** `recover_database` creates a missing journal or lock file before the open. Treating that as corruption would discard the state of every voter after a copy that omits empty files. An archive's journals hold data, so there the loss is logged as an error. The history's index gets the lost blocks from the change log.
- **Test.** `later_batches_hide_earlier_ones_after_the_loss_of_the_empty_files`, and the case `storage/missing-journal-revives-old-values`.
