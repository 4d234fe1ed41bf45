# Bug 152: the wait for the sync mark broke P4 on slow disks

- **Found by** the independent review of the fixes.
- **Symptom.** With syncs of 500 ms, and an executor killed together with the leader, 11 of 15 runs took over 15 s, up to 24.5 s.
- **Cause.** The fix of bug 111 added a wait of 50 ms to every write of a slow disk, where it could not succeed. Two such writes had to fit one election timeout.
- **Fix.** An acknowledgement does not wait while the mark's last sync took longer than that. With the fix of bug 55, three runs took 9.7 to 10.3 s.
  The [final fix of bug 111](bug-111-stale-sync-mark-hides-corruption.md#slow-disks) replaced this with a sync in parallel.
- **Not covered.** At a round trip of 400 ms between voters, the second round of the fix of bug 96 makes a block take 835 ms, and the same faults 15.6 s (`ROUND_TRIP_MS=400 SYNC_MS=0`). That is bug 61: a lease expires by height.
- **Tests.** The case `leases/slow-syncs-and-election-delay-revert`.
