# Bug 398: a call in a Python finalizer freed the event that was being read

- **Found by** the independent test of the clients. A `close()` in `__del__` or a signal handler crashed the client, or corrupted an acknowledgement.
- **Cause.** The nested call replaced the thread's last event or last error.
- **Fix.** Python owns what it reads outside a dispatch: `leasehold_call_reentrant` and `leasehold_take_last_error` are new. A `dispose()` inside a dispatch runs after it.
- **Test.** `sdks/python-handle-call-in-finalizer-crashes`, `test_a_nested_call_leaves_the_event_that_is_being_read`.
