# Bug 57: a cut or unreadable snapshot was never set aside

- **Found by** the independent tests of consensus and of reported failures. A reading of the code added the wrong state hash.
- **Symptom.** A voter exited at every start or transfer. On the leader, an unreadable or deleted snapshot silently blocked a voter's replacement. So did an inverted bit in the version of `first-state-hash`.
- **Cause.** Only a failed checksum counted as corruption, and a start did not read the snapshot's last chunk.
- **Fix.** A start reads the whole file. `EIO`, `EBADMSG` and `EUCLEAN` count as corruption in every file of the data directory, and so do a restart point that has vanished, and a state with another hash than it names.
  A node that has just set a snapshot aside fetches the agreed state of a random voter, because the rejected one may be a copy of the leader's. A `first-state-hash` that differs from a valid one only in its version is corrupt.
  A snapshot of an unknown version, or that does not decode, still stops the node and stays in place: it may be that of a later release.
- **Cost.** A transient read error at a start makes the node copy the state again.
- **Tests.** `refetches_a_snapshot_with_a_cut_end_or_a_wrong_state_hash`, `unreadable_snapshot_is_moved_to_the_quarantine`, `snapshot_that_a_running_node_has_lost_is_corruption`, `ignores_a_file_with_any_inverted_bit`, and the three cases of this bug.
