# Bug 376: with slow disks, a needless election kept records locked for 28 s

- **Found by** `leases/blocked-udp`, which failed 4 of its first 8 runs on a busy host, each time with 28 s, and then none of 32.
- **Symptom.** All syncs take 4.2 s. The leader hands over although the chain commits, and the election takes three more syncs. A dead executor's records stay locked for 28 s (P4).
- **Cause.** A voter syncs its log and then its mark until it has a tail copy, which it creates after its first slow sync of the log. A leader without one was 4.2 s behind followers that had one, and a leader handed over once it was 3 s behind its quorum.
- **Fix.** It now waits those 3 s and as long again as the quorum needed for the last commit. With healthy followers, nothing changes.
- **Not chosen.** Creating every tail copy at the start writes 4 MB that a fast disk never needs, and the first slow entry would still take two syncs.
- **Tests.** `leader_of_slow_disks_hands_over_only_if_its_sync_takes_more_than_twice_as_long`; the case `leases/leader-with-two-slow-syncs-delays-revert`.
