# Bugs 350 to 352: three in the Python SDK

All were found by an independent test. Their cases are `sdks/python-*`.

| Bug | Cause | Fix |
|---|---|---|
| 350: updates were dropped without an event | One `UpdatesDroppedEvent` stood for all drops until the next delivered update, even after it had been read. | Reading it ends that. C# had the same code, and has the same fix without a test. Rust is not affected, since its subscriber needs a new snapshot anyway. |
| 351: a timeout truncated `read_history` | A cancellation finishes an asynchronous generator. | It is an iterator class, as the other streams are. |
| 352: `close` in a signal handler crashed | It freed the native client under the call that the signal had interrupted. | A callback of the loop frees it. |
