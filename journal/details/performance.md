# Performance: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/performance.md) leaves out. The code takes precedence.

A figure is from `leasehold bench scenarios/NAME.toml --report FILE` on one otherwise idle 32-core AMD EPYC virtual machine, which runs the five
ledger nodes, the executors and the load generator. It is one run, unless a range is given. [Benchmarks](../../docs/reference/benchmarks.md) defines each figure. No
such run had a violation or reverted a healthy match. **Bold** misses the scenario's limit. † marks a figure of release `a5ade5c` that has not been measured again.

The figures in seconds repeat within about 2%. Those in milliseconds depend on the virtual machine's host, and a contended one makes a run invalid.
[Dedicated cores](../../docs/reference/benchmarks.md) lower them. `fleet`, `faults/failover-host`, `per-player`, the rows of both program scenarios and the † figures were measured without those.
‡ marks a run during which the host withheld 2 to 5 cores. Of those, only `peak-rewrite` and `one-core-guarded` are valid.

## Commit lag

40,000 matches of 50 records, 20 million updates/s, and 50,000 reads/s. The floor is the time that the write budget needs for one round of
checkpoints. It depends on what changes, so compare the rows together.

| Scenario | What changes | Floor | p99 lag | Limit | p99 ack | p99 read |
|---|---|---|---|---|---|---|
| `peak-hot` ‡ | 12 random bytes at a fixed offset of each record | 2.9 s | 3.28 s | 4.2 s | **5.9 ms** | 13.6 ms |
| `peak-rewrite` ‡ | Every byte of 64. So do 12 bytes per tick at random offsets. | 15.6 s | 16.8 s | 18.5 s | **5.7 ms** | 14.3 ms |
| `peak-strict` ‡ | One checkpoint per write | 20.0 s | 21.4 s | 23 s | **12.7 ms** | **25 ms** |
| `headroom` ‡ | As `peak-hot`, at 100,000 matches and 100,000 reads/s | 7.3 s | 8.45 s | 11 s | **21 ms** | **33 ms** |
| `fleet` | As `peak-hot`, on 1,000 executors of which 100 die, with 10,000 reads/s | 2.9 s | 3.41 s | 3.8 s | 9.9 ms | 14 ms |
| `peak-joins` | As `peak-hot`, with 500 joins and leaves a second, and a spawned unit per tick | 4.4 s | 6.16 s | | 1.7 ms | |
| `trace-struct` | A recorded game as structs. The host withheld half a core. | | **0.92 s** | 0.8 s | **5.4 ms** | |
| `trace-100k` | That game at 100,000 matches, scaled to a fifth | 1.8 s | **2.42 s** | 2.25 s | 1.7 ms | |
| `trace-json` | The same game as JSON, at a quarter of the matches and of the budget: two valid runs | | 0.61, 0.62 s | 0.8 s | 1.7 ms | 7.0 ms |

On a quiet host, 20 s of `peak-hot` had a p99 ack of 1.9 ms and a p99 read of 8.3 ms. In `peak-joins` a join takes **1.25 s** with its checkpoint, a direct write **0.70 s**, and a leave 0.40 s at p99.
The recorded game is SMAX from JaxMARL, with [checkpoint models](../../docs/internals/models.md), whose page has the bytes on held-out matches.
A direct write takes 0.53 to 0.63 s at p99. At `headroom` a ledger node uses 4.4 GB and at most 1.4 cores.

`live-game` adds standbys, joins and four faults to `trace-struct`. In three runs the p99 lag is 0.86, 0.93 and **1.06 s**, and a join takes 1.04 to 1.20 s. The first of them paused a match for **1.37 s**.
The recorded game's misses are a shortage of processor time on the one machine, and of bytes in `trace-100k` ([runs](../where-the-time-goes.md#with-patterns-and-fewer-threads)).

## Recovery

| Scenario | Fault | Pause of a match: median, worst | Lost |
|---|---|---|---|
| `failover`: 40,000 matches with a [standby](../../docs/reference/standby.md); the worse of two runs. The p99 ack is 3.0 to 4.4 ms through the fault proxies. | Kill | 0.33 s, 0.41 s | Nothing |
| | Pause | 0.38 s, 0.67 s | Nothing |
| | Cut off from everything | 0.56 s, 0.63 s | Nothing |
| | Cut off from the ledger | 0.40 s, 0.50 s | Nothing |
| `faults/failover-host`: the same, but two of the eight executors fail | Kill; pause | 0.34 s, 0.65 s; 0.56 s, 0.73 s | Nothing |
| `faults/failover-one-way`, `-rewrite`, `-strict` | One-way cuts; the payloads of `peak-rewrite` and `peak-strict` | Worst: 0.76, 0.70, 0.68 s | Nothing |
| `faults/failover-ledger` | During a ledger election; during an outage | Worst: 1.13 s; 9.1 s | Nothing |
| `failover-players`: 1,800 matches, a connection per player; the worst of three runs. The p99 ack is 2.2, 2.7 and, while the host withheld a core, **8.6 ms**. | Kill; pause | 0.40 s, 0.58 s; 0.41 s, 0.63 s | Nothing |
| `rebalance`: 12,000 program matches, of whose ticks 99.7% ran; three runs | The drains of a rolling restart | Worst: 39 to 71 ms | Nothing |
| `restart`: 40,000 matches, no standby, replay; the worst of three runs | Kill and restart. Writable after 1.14 s. | 1.13 s, 1.50 s | Nothing |

Without a standby or a restart, a dead executor's records are writable after 6 s. In `faults/recovery-strict`, which charges a write per resume, they
take 8.4 s if the leader also dies, and 11 s if the executor is cut off from its clients only. The last of 21,000 matches resumes there after 24 s.†

For 45 minutes, the load of `distributed/soak` ran on eight executors of one machine that other work kept at a load average of 70. It had no revert, no needless standby change, and 99.96% of its ticks.

`scripts/compare-capacity failover --faults 5` compares the worst pause of 1,000 matches with that of one counter in Valkey Cluster,
whose `cluster-node-timeout` is 500 ms. These are the median and the range of five faults, on a busy machine. Neither lost an acknowledged write.

| Fault | Leasehold | Valkey Cluster |
|---|---|---|
| Kill | 0.24 s (0.09 to 0.39) | 0.80 s (0.74 to 0.98) |
| Pause | 0.50 s (0.36 to 0.67) | 0.80 s (0.68 to 0.92) |

## One executor core

| Scenario | Load per core | Cores per executor | p99 ack (limit 5 ms) |
|---|---|---|---|
| `one-core` † | 40,000 matches, one transaction of 50 updates per tick | 0.72 to 0.73 | 2.1 to 2.2 ms |
| `one-core-guarded` ‡ | The same, with a guard and a transfer in each tick | 0.86 | 4.5 ms |
| `per-player` | 900 matches, with a connection per player | | 2.4 to 2.6 ms |
| `program` | 10,000 matches whose [program](../../docs/guides/programs.md) runs on the executor. **99.61**, 99.97 and 99.98% of the ticks ran. | 1.03 to 1.04 | 2.7 to 3.6 ms |
| `program-players` | 1,300 such matches, with a connection per player. 99.98% of the ticks ran. | 0.92 to 0.94 | 2.4 to 2.5 ms |

The first row has windows of 15 to 20 s. The last three are three full runs each, and the last two must run 99.9% of their ticks.
Three more runs of `program` ran 99.94 to 99.98% of them, with a p99 ack of **7 to 23 ms**.‡

`scripts/compare-capacity` searches for the most matches per core at that limit. These are the median and the range of three searches.
Several ran at once on different cores, and the host withheld 1 to 3 cores, so they are below the table's loads.

| Each tick | Server | Matches per core |
|---|---|---|
| 50 updates, a guard and a transfer, atomically | Leasehold | 33,600 (26,880 to 37,566) |
| | Valkey, as a function on one packed value per match | 6,869 (6,869 to 7,680) |
| The recorded game (`--trace`) | Leasehold, with models | 8,944 (8,944 to 12,500) |
| | Leasehold, with `--no-models` | 10,286 (10,286 to 11,500) |

Without the guard and the transfer, Valkey needs only one `SETRANGE` per tick, and serves about as many matches as an executor does.

One Node process drives 500 matches at 10 ticks/s with a p99 ack of 5.2 ms (`node clients/typescript/bench/matches.js 500 20`, the median of three
runs on a busy machine).†

## Programs

`scripts/compare-programs` measures the benchmark's game of 50 units. The first table is from a machine under other load, whose cores alternate between two speeds.
The second is from one run of `scripts/compare-programs 400` on that machine when idle, which took 73 s after the build.

| Without sockets or checkpoints | Tick | Input | Matches per core, at 10 of each per second |
|---|---|---|---|
| Native and unmetered: the limit | 0.8 to 1.6 µs | 0.04 to 0.06 µs | 60,000 to 115,000 |
| As a program, with its writes applied | 1.6 to 3.0 µs | 0.4 to 1.1 µs | 24,000 to 48,000 |

| With five subscribed players per match | Matches on one core | Ticks | p99 ack |
|---|---|---|---|
| Leasehold, with checkpoints | 1,300 | 99.98% | 2.3 ms |
| Colyseus 0.18, which stores nothing | 400, at 0.65 cores | 97.4% | 34 ms |

The executor's core was nearly full, so a tick reached its last player 55 to 89 ms after it was due at p99. On a slower machine, that took 142 ms.

## Separate machines

These are single runs with TLS, and had no violation and no healthy revert. The machines are virtual, their traffic passes through tunnels that use their own cores,
and their processors differ by up to a factor of 2. [The journal](../separate-machines.md) has the conditions.

| Load | Machines | Ticks | p99 lag | p99 ack | p99 read |
|---|---|---|---|---|---|
| `distributed/headroom`: 100,000 matches on 960 executors. 60 executors lose power, a voter is wiped, and 24 executors are cut off. | 213 | 99.0% | **9.8 s** | 25 ms | 153 ms |
| 40,000 matches of the recorded game on those executors | 213 | 100.0% | 1.63 s | 16 ms | 81 ms |
| `distributed/soak`: 40,000 matches with standbys, programs and changing keys on 32 executors, for 45 minutes | 69 | 100.0% | 3.64 s | 39 ms | 43 ms |

The soak had no revert, 21 needless standby changes and a longest pause of 0.72 s. Its matches were protected for 99.997% of the time.
In the first run, **92,763** of the 100,000 matches started within 75 s, and the records of the failed executors were writable within 10 s.
That run had no [batches of new delegations](../../docs/internals/scheduling.md#batches-of-new-delegations). With them, on one machine and at 1 tick a second, 1,600 matches start per second, and the p99 lag is 8.59 s through the loss of 60 executors.
The leader's link is the first to saturate, because it carries every block to every node.

One more run, of 40,000 matches with standbys on 69 machines, is invalid because half of its reports were lost. A power loss of an executor's host paused matches for at most 0.70 s, and lost nothing.
A minute of congestion with packet loss paused them for up to 23 s, left groups unprotected, and **reverted at least 126** by [automatic revokes](../../docs/guarantees.md#limits). That run predates the [priority of checkpoints](../../docs/reference/connections.md#an-unreachable-executor) on a congested link, and was not repeated.
