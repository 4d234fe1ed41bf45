# Bug 165: restarted voters waited for an election that needed a stalled disk

- **Found by** the independent review of the fixes.
- **Symptom.** One voter's disk stalls while the leader and another voter restart. The election takes 9.8 s, which with a lease's 6 s exceeds P4.
- **Cause.** A restarted voter waits 3 s if three peers have recovered ([bug 95](bug-95-restarted-voter-disturbs-election.md)). The stalled voter counted as one of them, also after its 5 s as a possibly slow one.
- **Fix.** A voter whose disk has stalled no longer answers as recovered. The election takes under 8 s, and under 2 s if the stall is older than 5 s.
- **Remains.** The first 5 s, in which a stalled disk cannot be told from a slow one ([bug 55](bug-55-slow-disks-prevent-elections.md)).
- **Tests.** `restarted_voters_wait_for_no_election_that_needs_a_stalled_disk`.
