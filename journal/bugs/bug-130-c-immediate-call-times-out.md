# Bug 130: a C method without I/O fails, rarely, with outcome_unknown at a timeout of 0

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** While other calls complete on the same client, `acknowledge_rollback` returns "timed out: waited 0 ms". It is rare: 4 in 55 million calls, on a busy machine.
- **Cause (read, not confirmed).** crates/client-ffi/src/session.rs, `start_call`, runs a new call through `FuturesUnordered`, which returns Pending without polling it while the background thread is in the middle of a wake. That also breaks "calls and transactions take effect in order".
- **Fix.** `start_call` polls a new call directly, and only a pending one enters `FuturesUnordered`.
- **Tests.** `completes_a_call_without_io_while_other_calls_keep_waking` in `client-ffi/src/session.rs`, which makes `FuturesUnordered` return early with futures that wake themselves; the case `sdks/c-immediate-call-times-out`.
