# Bug 199: a full heap on the C# event thread could end the process

- **Found by** the independent test of clients.
- **Symptom.** Under a heap limit, the process aborted although the application handled its own `OutOfMemoryException`.
- **Cause.** The thread's exception handler allocated, and its own exception left the thread.
- **Fix.** The handler releases a reserve and the unread updates, formats no stack trace for that exception, and repeats until it has failed the pending work.
- **What failed.** With only the reserve, 3 of 36 trials did not end within 20 s. With the updates released too, all of 72 did.
- **Cost.** 64 KiB per client.
- **Test.** The case `sdks/csharp-event-thread-failure-ends-process`, which tries 12 heap limits.
