# Bug 402: a watch without a height missed a write after the call

- **Found by** the independent test of the clients. With one paused follower, 2 to 13% of new clients' watches missed their own next write.
- **Cause.** The start was a read of the height, which a later write could overtake.
- **Fix.** The client's later submissions wait for that read, for up to 200 ms. A later answer is lowered by the blocks that were due since the call, which also covers other clients' writes. Rust awaits the start, and is unchanged.
- **What does not work.** Always lowering the height would give most watches a block from before the call. So another client's write can still overtake a read that takes under 200 ms; passing an awaited `getHeight()` excludes that.
- **Test.** `watch_starts.rs` of the core's tests, `sdks/watch-misses-write-after-call`.
- **Cost.** A write directly after `watch` waits for one read. After a slow start, a watch can begin before the call.
- **Open.** `prompt_answer_excludes_a_block_that_followed_the_call` is expected to fail.
