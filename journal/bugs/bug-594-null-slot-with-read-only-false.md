# Bug 594: Python's `slot=None, read_only=False` fenced slot 0

- **Found by** the independent test of the clients' fixes. A monitor that forwarded its defaults displaced the game server.
- **Cause.** The explicit `read_only` overwrote the value that the fix of bug 439 had set.
- **Fix.** A null slot takes precedence, as in C#.
- **Test.** `sdks/python-null-slot-with-read-only-false-fences-holder`.
