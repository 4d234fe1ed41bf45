# What the SDKs assume about their host

## Problem

On `a5ade5c`, a C game with TLS died of SIGPIPE when its executor did, freeing a client waited for a slow resolver, and a player in a
hidden tab stopped counting as a writer. Each is an assumption about the host, so we looked for the others.

| Assumption | Effect | Now |
|---|---|---|
| SIGPIPE is ignored, as in a Rust program | TLS writes with `writev`, which has no flags | `sendmsg` with `MSG_NOSIGNAL`. Plain writes would cost a call per TLS record. |
| Any thread may take a signal | A host that blocks SIGTERM for `sigwait` is killed through our thread | Our threads start with signals blocked |
| A runtime shuts down quickly | It joins `getaddrinfo` | Lookups have a pool that is abandoned. Abandoning the whole runtime would lose the slots' releases when the process exits next. |
| Thread-local values exist | They are destroyed before `atexit` handlers run, so a call from one aborted | The result is leaked there |
| Nobody forks | Children share the thread's generator, and so their nonces | The seed comes from the system |
| The core never panics | `panic = "abort"`; in Node, an uncaught exception from a timer | The client fails with `outcome_unknown` |

Cargo cannot set `panic` for one package. A separate profile would leave the documented `--release` build aborting, so the release profile
unwinds. Nodes already aborted in their panic hook.

## Timers

A connection's timers counted ticks of 50 ms, so that a transaction reads no clock. At one tick per heartbeat, a ping took 10 s, and the executor
revokes after 4 s. Every late tick also restarted the silence, to excuse a paused process, so a slow timer excused it forever.

A wait now takes its start from the next tick, which still needs no clock per transaction, and pings depend on input alone. Only the first late
tick of a wait is excused. Excusing none would make every handle of a briefly paused server pace its transactions and poll the ledger. With one tick a
minute the second comes too late, so a wait of over 10 s is never excused. Using the ledger's blocks as a clock would cost a connection per hidden tab.

The TypeScript driver also sets a throttled timer from a message, because Chrome's documented limit of one a minute applies only to chained
timers. That part is not tested in a browser.
