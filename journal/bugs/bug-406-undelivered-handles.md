# Bug 406: a cancelled `delegate` kept its fee when its client or process ended

- **Found by** the independent test of the clients. Fees stayed paid after `async with`, after `asyncio.run`, and in a forked worker.
- **Cause.** Freeing a client disowned no completed call. Python's exit handler ran before its thread had freed the client, and a forked worker skips it.
- **Fix.** The C session disowns its undelivered handles when it is dropped, and Python and C# those that they have polled. Python frees a client in one place, and `close_all_clients` runs at exit and at the end of a worker.
- **Test.** `sdks/python-close-keeps-undelivered-fees`, `sdks/python-loop-exit-keeps-fee`, `sdks/python-worker-process-keeps-fee`.
- **Cost.** Such a process exits about 20 s later, as one with a closed client does.
