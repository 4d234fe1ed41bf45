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
