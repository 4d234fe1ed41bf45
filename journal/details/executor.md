# The executor: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/executor.md) leaves out. The code takes precedence.

## The client port

One port serves length-prefixed frames and WebSocket binary messages, told apart by the first bytes.
With a `[tls]` section, both need TLS. The client sends its `Hello` first. It then opens *channels* on the connection, each for one
delegation, as the holder of a [writer slot](../../docs/reference/delegations.md#writer-slots) or as an observer.

| Situation | The client gets |
|---|---|
| The lease was not renewed in time | `suspended` for each transaction, and reads wait. The state is kept, and work continues after a renewal. |
| A connection's input has queued for 1 s, and a transaction waited over 100 ms | `overloaded`, with a retry time. Other connections are not affected. |
| The delegation is finishing, timed out, revoked, or moving | `stale_delegation` for each transaction, then the final `committed` and the delegation's end. A read of a revoked or moving delegation waits for that end, and the SDKs repeat it on a successor. |
| A transaction was rejected | `out_of_order` for the rest of that slot's pipeline. The SDKs send it again. |
| A token's holder exceeds its rate | Its transactions get `overloaded`. For too many snapshots, its channel closes with `overloaded`, and the SDKs open it again. |
| A token expires, its key is withdrawn, or its slot is closed | The channel closes with `unauthorized`, as soon as the executor has that block. |
| The ledger refuses three consecutive checkpoints of a delegation, which is a bug or a hardware fault | The executor revokes that delegation, which reverts at the revoke's deadline. The others continue. |
| A delegation reverts | The executor freezes its state or replica for a [recovery](../../docs/reference/delegations.md#recovery), and discards it after 40 blocks without an offer. |
| A delegation's checkpoints make no progress while renewals commit | After 12 blocks its standby takes over. After 150 the executor revokes that delegation. The others continue. |
| An upload or a read on the link to the ledger times out | The executor tries another voter, smaller requests, and packets of at most 576 bytes, a size that only Linux guarantees. |
| A read fails three times, and gets no answer for 12 blocks (a module or a grant) or 20 (an addition) | The executor moves the matches of that module, or revokes that delegation. A promoted delegation, which is served meanwhile, gets 36 blocks. |
| The lease expired | Every channel closes with `lease_ended`. The executor registers a new lease. |
| A malformed or oversized frame | The cause, and the connection closes. Earlier requests stay applied. |

## Limits

| Limit | Value | Beyond it |
|---|---|---|
| Input of one connection in one turn | 64 KiB, or less if its requests take more work, such as signature checks or updates for many subscribers | The other connections get their turns first. |
| The size of one update times its subscribers | 96 MiB | The latest subscribers' channels close with `slow_consumer`. |
| Unread responses of one connection | 256 KiB | Its requests wait. |
| Unconsumed updates of one channel | 128 KiB, counting 128 bytes more for each | Its later messages queue on the executor, and the connection's other channels pass them. |
| Those queues, on one connection | 8 MiB | The channel with the longest closes with `slow_consumer`. The SDKs open it again, and get the current state. |
| Unread updates and notices of one connection | 16 MiB | It is disconnected with `slow_consumer`. |
| Record values of all delegations | `capacity_bytes`, 1 GiB by default | The ledger places nothing more here. A transaction that grows a delegation by more than 4 KiB beyond its initial size gets `quota_exceeded`. Delegations that the executor has taken over as a standby raise that limit by their size, up to twice its value. |
| Buffers of all connections | 512 MiB | The connection with the largest is dropped. |
| Handshake; rest of a frame | 5 s; 10 s, unless it arrives at 4 KiB/s or more | The connection closes. |
| Open channels of one delegation | 1,024 | An observer's open fails with `too_large`. Writers are bounded by their slots. |
| Explicit checkpoints of one delegation | 1 per second, after a burst of 4 | The checkpoint is delayed. |

## Order of work

Transactions and [programs' ticks](../../docs/guides/programs.md#timers) go first. Checkpoint encoding, the lease's feed and notices run in short slices between them, each after a renewal.
A checkpoint is due in the last block within the delegation's interval, counted from its oldest uncommitted
transaction. With more than 128 connections, a `committed` notice waits up to about 0.2 s for a response to accompany.

## Shutdown

SIGTERM or SIGINT starts a drain. Delegations with a standby [switch](../../docs/reference/standby.md#planned-switches) to it. Each of the others keeps applying until its last snapshot, and continues on
another executor. The process exits when the ledger knows of the drain, none is left and no primary has it as a standby. So it waits through a ledger outage, also if it is idle, and up to 10 s for an archive to store its [recordings](../../docs/reference/recordings.md).
After its lease has expired, it registers a draining one to [recover](../../docs/reference/delegations.md#recovery) its delegations, and exits without them if that takes 5 minutes. A second signal exits
at once, and the rest reverts. One signal to every process of `--per-core` is one drain. The systemd unit has no stop timeout: `manage kill` ends an executor whose ledger will not return.

With `stop_timeout`, all remaining delegations move at once after a third of that time. Only a ledger that then commits no round of checkpoints makes the executor exit at the timeout, with an error and a rollback.

## Measuring

| Command | Result |
|---|---|
| `scripts/compare-capacity` | Matches per core at a p99 acknowledgement of 5 ms, for Leasehold, Valkey and a bare TCP server, in four client shapes. Leasehold runs as a whole cluster under `leasehold bench`. |
| `scripts/compare-capacity operations` | The latency of every operation through the SDK, the command line and HTTP, for a small and a maximum-size delegation. |
| `scripts/compare-capacity isolation` | The latency of a quiet match beside a hot one, and beside a subscriber that stops reading. |
| `leasehold bench scenarios/executor-overload.toml --executor-cores 1 --report FILE` | The latency per second during and after a load above a core's capacity. |
| `cargo run --release -p leasehold-executor --example measure_engine 40000 50` | The engine's CPU time per update and per checkpoint, without sockets. `--guarded` adds guards and transfers, and `--recorded` recordings. A third number adds subscribers, and `--messages` sends them messages. |
