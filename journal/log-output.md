# Logs that cannot stop a node

Closing the reader of the nodes' standard error aborted all five voters: the subscriber reports a failed write with `eprintln!`, which panics.
Turning that report off fixes only the closed pipe. With a full one, whichever thread logs next blocks, and that may be the one that renews a lease.

| Option | Result |
|---|---|
| `O_NONBLOCK` on the descriptor | Rejected: the flag is shared with the shell and the other processes, cuts lines in half, and does nothing for a slow disk. |
| `tracing-appender` | Rejected: it bounds lines and not bytes, and when its queue is full at the exit, its guard calls `println!`, which can block or panic in turn. |
| A queue of 1 MiB and a thread | Chosen: 120 lines. |

The same kind of fault had four more instances. A node that failed printed its error directly, and so never exited, and was never restarted, behind
a full pipe. `dev` ended its cluster if its banner could not be written. Operator commands panicked halfway under `| head`. And each request to an
executor's `/metrics` made the event loop visit every delegation, so requests now share a sample.
