# Bug 452: a busy archive deadlocked its flush thread

- **Found by** the independent test of recorded matches: 13 GB of memory after 75 s.
- **Cause.** Each batch for a full memtable queued a request for fjall's only worker, which then blocked on its own full queue.
- **Fix.** The writer seals a full memtable itself before the next batch, so each memtable queues one request. This also covers the history's index.
- **Test.** `a_full_memtable_takes_no_further_batch`, and the case `recordings/busy-archive-keeps-recordings-in-memory`.
