# Bug 26: the C SDK skips items, stays stale and confuses keys

**Found by** the independent test of the SDKs. A watch skipped blocks after a timed-out `next`, a subscriber kept an old state, and `leasehold_find_record` returned another key's record.

**Cause.** Cancelling a completed `next` discarded its item. The driver announced dropped updates once, although a snapshot had made the subscriber current in between. `strcmp` stops at a zero byte in a key.

**Fix.** A cancelled call's item goes to the stream's next call. Each delivered state resets the announcement. The header compares lengths too.

**Tests.** `sdks/c-stream-skips-items`, `sdks/c-subscriber-stays-stale` and `sdks/c-find-record-confuses-keys`. The first two depend on timing. Their deterministic counterparts are unit tests in `client-ffi/src/session.rs` and `client/src/driver/waiters.rs`.
