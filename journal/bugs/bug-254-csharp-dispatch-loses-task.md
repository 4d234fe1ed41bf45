# Bug 254: a failed dispatch left a C# task pending for ever

- **Found by** a reading of the code.
- **Symptom.** If the event thread ran out of memory while it built a call's exception, the client failed every pending task except that call's.
- **Cause.** `DispatchEvent` removed the call from its table before it allocated the exception.
- **Fix.** It removes the call last, as `MarkFailed` does for transactions. `MarkCommitted` also removes first, but allocates nothing.
- **Test.** The case `sdks/csharp-failed-dispatch-leaves-task-pending`, which injects the exception. No run with a heap limit has shown the bug.
