# Bug 300: a cancelled `delegate` kept its fee and its lock

- **Symptom.** After a timeout of `leasehold_call`, the records stayed locked and the fee paid until the match's time limit, if the executor was healthy.
  So they did after `leasehold_release`, a C# cancellation, a dropped Rust future, and a timeout of any SDK. TypeScript has no cancellation.
- **Cause.** Nobody held the handle, so nobody reported or revoked the delegation.
- **Fix.** The core follows each delegation that it created for a caller that never got the handle, and reads the receipt if the outcome is unknown (`client-core/src/orphans.rs`).
  After 15 s, in which the call can be repeated, it reports the delegation as unreachable. Once the executor has handed it back, it closes it, which pays the refunds.
- **Rejected.** A revoke would end a match that another process has opened by repeating the call. Only the executor knows that.
- **Limits.** A client that exits first leaves the match running, as it does after a successful call. C# and Python call `disown` when a cancellation follows the poll of the result.
- **Tests.** `client-core/tests/core/orphans.rs`, and the case `sdks/cancelled-delegate-keeps-fee`.
