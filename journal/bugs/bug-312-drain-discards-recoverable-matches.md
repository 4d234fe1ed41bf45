# Bug 312: a drain discarded recoverable matches

- **Symptom.** An executor got one SIGTERM while it was cut off from the ledger. Once it learned that its lease had expired, it exited with 0, and its recoverable matches rolled back.
- **Cause.** A draining executor never registered, and `is_drained` ignored the retained states.
- **Fix.** A drain with retained states or replicas registers a lease with `is_draining`, which receives only offers. It ends once each state is committed or discarded, and the ledger has included each decline.
- **Bounds.** With a lease, a state without an offer is discarded after 40 blocks. Without one, the drain ends 5 minutes after both the signal and the known end of the lease. A ledger that runs has closed the recoveries by then.
  A drain that still has a lease waits through an outage, as since bug 100.
- **Rejected.** Registering as usual and draining with the first commit lets the ledger place matches on the lease in between. The ledger refuses a `capacity` of 0.
- **Cost.** A drain after a lost lease takes up to 16 s longer. A deposed primary discards its states once its feed shows the promotion, so a failover adds no such wait.
- **Tests.** The four `drain_*` tests in `crates/executor/tests/engine/recovery.rs`, and `deployment/drain-discards-recoverable-matches`.
