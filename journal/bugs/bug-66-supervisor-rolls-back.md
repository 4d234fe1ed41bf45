# Bug 66: the supervisor of `--per-core` rolled matches back

- **Found by** the test of other systems' incident reports.
- **Symptom.** One SIGTERM to every process ended the drain at once. One failed fork ended the supervisor, and with it the healthy executors.
- **Cause.** An executor counted the direct and the forwarded signal as two. The supervisor returned the error of a restart.
- **Fix.** The supervisor forwards SIGUSR1, which an executor counts separately. A failed start is logged, and repeated after 500 ms. The systemd unit also sets `OOMPolicy=continue`, so that one process that is killed for memory does not stop the others; that was not run under systemd.
- **Tests.** The cases `deployment/one-sigterm-to-all-processes-rolls-back` and `deployment/failed-restart-kills-other-executors`.
