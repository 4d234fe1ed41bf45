# Bug 53, in the SDK: watches stalled without an error

- **Found by** the independent tests under stress and of the SDKs.
- **Symptom.** Beyond 5,120 watches per client, and at a round trip of 1.4 s, a watch delivered neither a block nor an error.
- **Cause.** A node's `overloaded` was retried for ever. A watch moved to another node after 1.2 s, under a new ID, so every block arrived too late.
- **Fix.** A watch fails with `overloaded` after 10 s without room. Its timeout doubles, up to 4.8 s, until a block arrives.
- **Cost.** After an outage, a watch on a node that is cut off moves after up to 4.8 s instead of 1.2 s.
- **Tests.** Two in `client-core/tests/core/slow_links.rs`; the cases `watches/many-watches-stall-silently` and `watches/watch-hangs-on-long-round-trip`.
