# Bug 407: a Python client broke when its loop ran in another thread

- **Found by** the independent test of the clients. Listings and timeouts raised RuntimeError, and a cancelled `delegate` kept its fee.
- **Cause.** `release` and `close` accepted only the constructor's thread.
- **Fix.** They also accept the thread that runs the loop.
- **Test.** `sdks/python-loop-in-second-thread-keeps-fee`.
