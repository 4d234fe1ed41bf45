# Bug 323: a listing with a prefix of 65,536 bytes aborted each node that it reached

- **Found by** reading which bytes of a request reach fjall, and shown on real processes of `d5705c3a`. The client needs no key, and its retries aborted three voters within a second.
- **Cause.** The bounds of a listing have no limit, and `lsm-tree`'s range iterator asserts that a key's length fits 16 bits.
- **Fix.** `b872c841` had replaced that iterator for another reason, by one over the tables, which only compares the bounds. The tests keep it so. Lookups never had the limit, and an archive checks the length of its queries.
- **Tests.** `accepts_bounds_and_lookups_that_are_longer_than_any_key`; the case `storage/long-prefix-aborts-node`.
