# Bug 511: SIGTERM aborted a node with HTTP watches

- **Found by** the independent test of the storage fixes, also on 0.2.0. A planned stop ended with SIGABRT in hyper's timer. No data was lost.
- **Cause,** from the code. A watch's task moves to the runtime `watch`, but keeps timers of the HTTP runtime, which was dropped first.
- **Fix.** The node drops `watch` first.
- **Test.** `history/stop-during-watches-aborts-archive`, which failed 3 of 3 runs for its finder. The fix is unconfirmed: on a busier host the case also passed 4 runs without it, and 3 on 0.2.0. There is no deterministic test.
- **Cost.** None.
