# Bug 245: a sudden slowdown with a deep queue costs the lease

- **Found by** a comparison of `docs/guarantees.md` with the promises of `310bec8`, whose exception needs a pause as well.
- **Symptom.** An executor's uplink slows to 80 kbit/s, with a queue of 20 s and no loss. Its lease expires and all 8 matches revert. With a queue of 1 s none does.
- **Cause.** The last checkpoints, 240 kB, left at the earlier rate. Every renewal waits behind them in the network's queue, for longer than the lease. The fix of bug 69 covers only queues below about 5 s.
- **Fix.** A `recovery_timeout` of 60 s keeps the data: see [recovery](../recovery.md).
- **The revert is an assumption of the guarantees.** Bytes that have left cannot be overtaken, and the ledger must treat an executor from which no renewal arrives as dead (P4).

| Design | Why it was not built |
|---|---|
| At most 40 kB in flight, which is 5 s at 64 kbit/s | It would work, but limits every executor to 400 kB/s at a round trip of 100 ms, so busy matches would stop committing. |
| Any arriving byte of a commit renews the lease | Unsigned, old bytes would keep a dead executor's lease for as long as its queue drains, against P4. |

- **Test.** The case `leases/slowdown-with-deep-queue-costs-lease`.

## The case's later failures

One run ended with `overloaded` after 202 s, although all matches were recovered. Of four more runs, two of them traced, two failed. None rolled a transaction back.

- **`overloaded` was the case's error.** A handle refuses new transactions beyond a backlog of 2 s, as documented, and one still had 1.5 MB to send. The case submitted its last transaction only once. It now repeats it, within the same 60 s.
- **The wait.** A recovery of 30 kB takes 3.6 s of the link until the first match resumes, and then about 15 s. Each resumed match gets a snapshot of 30 kB, which is 3 s of queue, and its writes need TCP's acknowledgements.
  The feed then times out, and the executor probes all voters and changes its route. The output throttle does nothing here, because on so short a path its rate is above the link's ([bug 309](bug-309-throttle-silences-nearby-clients.md)).
- **A second expiry.** That queue can cost the new lease too. Successors had then started but were not loaded yet, so the executor declined their recoveries, and their handles closed: 3 of 6 runs of the corrected case failed so.
  Now it recovers such a delegation from its base. The proof that it applied nothing is that the number exceeds all that the process has served, and that the delegation has no group.
  The case then passed 6 of 6 runs, none of which had a second expiry. `continues_a_match_that_it_had_not_loaded` has one.

| Design | Why it was not built |
|---|---|
| Opens wait while recoveries upload on a slow link | The executor would not respond to its clients for minutes, which breaks P4, and they would have it revoked. |
| Snapshots at half of the measured rate to the ledger | If only that path is slow, 1,000 opens of 3 kB would take 12 minutes. |
