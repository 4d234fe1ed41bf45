# Bug 96: a node showed a result before its hash was synced

- **Found by** the review of the stated assumptions. `ee55880` had left the gap open for speed.
- **Symptom.** With the syncs of `published-digest` blocked on all voters, a write was confirmed. Voters that then restarted could agree on another result of that block.
- **Cause.** Each node wrote the hash after publishing, on another thread.
- **Fix.** The agreement has a second round. The leader announces the hash that three voters have computed, those voters sync it, and a result is published once three have.
  Any three voters that restart then include one that refuses another hash. The sync runs beside that of the log, and may precede the commit.
  So the file keeps the last committed hash and up to four later ones, in one sector. A recorded hash confirms nothing after a restart, because it may be the only copy.
- **Rejected.** A sync on the publishing node alone binds none of the three voters that may agree on another result. A sync of a voter's own hash before its report saves a round trip,
  but a divergent voter would then refuse the correct result after its restart, which is the documented way to end a dispute. A sync after the commit doubles the time of a block on slow disks.
- **Cost.** One more round trip between voters per block, and a sync where it is slower than the log's. At a round trip of 400 ms a block takes about 0.8 s. `published-digest` has version 2. A failed write of it stops the node.
- **Tests.** `digest_is_agreed_only_when_three_voters_have_synced_it`, `digest_of_an_uncommitted_entry_does_not_replace_that_of_a_committed_one`, a check of every publication in the simulator, and the case `storage/result-precedes-sync-of-its-hash`.
