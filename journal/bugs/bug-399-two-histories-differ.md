# Bug 399: a consumer continued on a different history without a `gap`

- **Found by** the independent tests of the operator's tools, of the history, and of their leads.
- **How it showed.** A consumer kept an item twice after it had continued on an empty archive that replayed the chain, or on an old disk.
- **Cause.** A history that starts during a match has that match's latest checkpoint, and an older one has its last settlement. An old or empty disk cannot know that the other history was served, and a position is only a height.
- **Fix.** The voters remember it. Before a later start, an archive records its height, and waits until most voters have polled it (`start_heights.rs`, the file `history-start`). Each archive asks most voters before its first block, and keeps polling. A history whose oldest height is below the recorded one is set aside, is no source for a copy, and is not replayed from the first state. A chain that began at version 6 may have an unrecorded start, so an empty archive replays it only during its first minute.
- **Rejected.** An ID in the position, which installed clients never send. Asking only the other archives, since there may be none. Emitting every key at a settlement, which needs a rule and cannot name the absent keys of a prefix. A field in `ArchiveStatus` or a new message, which 0.2.0 cannot decode: the poll is a history query with a consistency that 0.2.0 refuses.
- **Cost.** A started archive stores no block until three voters have answered on their client addresses. A later start waits up to 5 s for them. Each pair of a voter and an archive exchanges four small requests a second. A start that an archive of 0.2.0 makes is not recorded.
- **Tests.** `no_old_or_empty_disk_continues_the_heights_of_a_later_start`, and the three cases. Two of them corrupted the log, which is now repaired (bug 386), so they remove the index instead.
