# Bug 373: a client that closed kept the fee of a cancelled `delegate`

- **Cause.** The client abandons such a match after 15 s ([bug 300](bug-300-cancelled-delegate-keeps-fee.md)), and closing it ended that work. A timeout around `async with Client(...)` always does.
- **Fix.** The core's background work now includes a request that is still in flight, and it outlives the client by up to 60 s: as a task in Rust, on a thread in the C library, and on the timer in TypeScript.
  Node stays alive by that timer. Python and C# wait in an exit handler. C and Rust have a function for it, because neither library should install one.
- **Rejected.** Abandoning at once would break a retry loop that opens a client for each attempt. A `close` that waits would turn a timeout of 0.2 s into 20 s.
- **A repetition on a new client.** The closed client would abandon that match if no writer is connected after 15 s. So the clients of a process share which matches their callers have obtained. The ledger has no trace of another process's repetition.
- **Limits.** A process that is killed leaves the match until its time limit. Only a ledger rule for matches that nobody opens would cover that, and it would miss a handle that opened but was never delivered.
- **Tests.** The cases `sdks/python-timeout-then-close-keeps-fee` and `sdks/exit-after-cancellation-keeps-fee`, and `a_dropped_client_returns_the_fee_of_its_cancelled_delegate`.
