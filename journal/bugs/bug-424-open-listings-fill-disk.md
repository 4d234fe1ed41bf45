# Bug 424: open listings filled a quiet chain's disk

- **Found by** the independent test of the record store.
- **Cause.** The files that old states retain were estimated as 16 times the changes, but four tiny batches rewrite a whole level. The limit was also a quarter of the quota, and not of the state's size.
- **Fix.** Each version of the store counts the bytes of the tables replaced so far. A listing's state is dropped once the count has grown by half the state's size, or by 1 GiB if that is more.
- **Cost.** A long listing on a small, busy chain gets `gap` sooner, and so does one during which a major compaction ends.
- **Tests.** `an_old_state_retains_too_many_files_once_small_batches_have_replaced_a_gibibyte`, and the case `storage/open-listings-fill-disk`.
