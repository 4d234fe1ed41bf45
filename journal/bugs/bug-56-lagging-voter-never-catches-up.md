# Bug 56: a lagging voter never caught up over a slow link

- **Found by** the independent test of consensus.
- **Symptom.** At 20 Mbit/s under load, a restarted voter received mostly duplicates. A replaced one fetched one snapshot after another.
- **Cause.** A probe of 4 MiB was repeated every 300 ms. Each heartbeat response also freed a slot of the window, until the send queue dropped an append and the voter rejected all later ones.
  During a snapshot's transfer the leader compacted the entries after it, and then offered its next snapshot.
- **Fix.** A large probe is sent without its entries. A full window stays full, and an empty append behind it detects a loss. Nothing is repeated while the voter reports that it is receiving.
  While a peer is behind the restart point, the leader's log may grow by the snapshot's size. An offer names the start of that log, and a peer that has reached it answers with its commit index.
- **Cost.** One round trip before a catch-up, and that much disk on the leader.
- **Remains.** A snapshot's transfer starts again if its connection breaks, and a new leader has not kept the entries after it.
- **Tests.** `lagging_voter_receives_each_entry_once_over_a_slow_link`, `leader_keeps_the_entries_after_a_snapshot_that_a_voter_is_fetching`, and the two cases of this bug.
