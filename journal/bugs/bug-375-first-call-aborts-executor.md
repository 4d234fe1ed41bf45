# Bug 375: under `ulimit -v`, the first program call aborted the executor

- **Cause.** Wasmtime maps a signal stack of 256 KiB at a thread's first call, and panics if that fails (`lazy_per_thread_init`). Loading a program could leave less.
- **Fix.** The event loop and the compiler's thread, which runs start functions, allocate it when they start.
- **Test.** The case `programs/first-call-aborts-without-address-space` lowers the limit of a running executor.
