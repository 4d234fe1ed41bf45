# Bug 198: a slow C# reader held 950 MiB per handle

- **Found by** the independent test of clients.
- **Symptom.** A subscriber that read 2 of 60 events per tick held 950 MiB for a match of 480 kB.
- **Cause.** A gap in the fix of bug 129. An update was charged for its own changes, but after dropped updates its state also retains theirs.
- **Fix.** An update that does not directly follow another in the queue is charged for its whole state.
- **Test.** The case `sdks/csharp-slow-reader-exhausts-memory`.
