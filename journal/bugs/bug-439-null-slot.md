# Bug 439: `slot=None` fenced the game server

- **Found by** the independent test of the clients. A Python monitor that followed the manual displaced the holder of slot 0.
- **Cause.** Python dropped every None, and null was C#'s default.
- **Fix.** An explicit null slot observes, as in TypeScript. C#'s default is 0.
- **Test.** `sdks/python-null-slot-fences-holder`.
- **Cost.** A program that passed null for slot 0 must omit the option.
