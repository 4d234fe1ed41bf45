# Bug 129: one C# subscriber that uses only State holds 808 MiB

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A handle with `Subscribe` whose application reads `State` and no events. 50 records of 4 KiB, 8 bytes of each changed per tick: the live heap is 808 MiB after 4,200 ticks (7 minutes at 10 Hz), per handle.
- **Cause.** clients/csharp/src/EventQueue.cs:21 limits only the count, and each `UpdateEvent` retains a whole `State`. The SDK's thread drains the native queue, so the native byte limit never applies. A fix of bug 80 does not reach this.
- **Fix.** The queue also drops updates beyond 64 MiB, counting what each state does not share with its predecessor.
- **Test.** The case `sdks/csharp-unread-updates-exhaust-memory`, which does not depend on timing.
