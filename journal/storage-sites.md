# Further sites of the storage bugs

The review of bugs 383, 386, 399 and 440 named these. The checks are `archive/tests/system_calls.rs`, which fails each write, sync, rename, truncation, deletion and `mkdir` of the three databases in two successive runs, `keeps_its_history_or_reports_the_loss_of_any_file`, and `archiver/random_disks.rs`.

| Site | Result |
|---|---|
| The archive's compactor, and `KeyIndex::create`, took write errors for corruption | Fixed with bug 383. |
| `Archiver::run` discarded the history after an error in `history.new` | Fixed with bug 386. |
| A short history overwrote `history.replaced` | Fixed with bug 386. |
| `load_first_state` built a third copy | Fixed with bug 394. |
| fjall kept a store's replaced tables until its next compaction | Fixed: each batch frees them. |
| A reader of the index can see a part of an expiry's batch | Fixed by reading, without a test: the batch now writes the oldest view's entry before it removes the block's. |
| `BlockStore::open` deletes a corrupt run | Ruled out. Only a run without any segment fails to open, and its snapshots have no block with their hash. |
| The stored tables of tasks, outcomes, names and summaries | They are in the record store, so bug 440's fix covers them. |
| Scans over deletions in `ViewScan` and `claim_prefixes` | Bounded by that fix, at 256 MiB and half the live data, but not counted. |
| An archive's index loses all journals | It returns to its last table, and the change log repeats the rest. |
| An archive's index loses only an older, sealed journal | Fixed. That file has the few batches between a memtable's seal and the journal's rotation, so the index silently lacked them. An open now requires that the heights in the journal continue those in the tables: `an_index_that_lacks_its_older_journal_is_corrupt`. |
