# The runs of release `a4b9bbc`

This was the performance page of that release, with its failed and invalid runs. Two of its claims overstated. "17 times Valkey" rested on one
search of a form that is not Valkey's best, and the figure per core was for ticks without a guard or a transfer.

Unless a section says otherwise, a figure is from `leasehold bench scenarios/NAME.toml --report FILE` on one 32-core AMD EPYC
virtual machine, which runs the five ledger nodes, the executors and the load generator. [Benchmarks](../docs/reference/benchmarks.md) defines each
figure. No run on this page had a violation or reverted a healthy match.

The millisecond figures depend on the virtual machine's host. A "dedicated" machine has the highest CPU weight there. A "shared" one
does not, and a core of it can be a quarter slower for minutes. The figures in seconds hardly differ between the two.

## Commit lag

40,000 matches of 50 records of 64 bytes, 20 million updates/s, and 50,000 reads/s. The floor is the time that the write budget
needs for one round of checkpoints. It depends on what changes, so compare the three together.

| Scenario | What changes | Floor | p99 lag | Limit | p99 ack | p99 read | p99 direct write | Passed |
|---|---|---|---|---|---|---|---|---|
| `peak-hot` | 12 bytes of each record | 2.9 s | 3.28 to 3.29 s | 4.2 s | 1.9 to 4.9 ms | 8.3 to 12.5 ms | 0.57 s | 3 of 3 |
| `peak-rewrite` | Every byte | 15.6 s | 16.81 s | 18.5 s | 1.8 to 2.1 ms | 6.1 to 7.3 ms | 0.55 s | 3 of 3 |
| `peak-strict` | One checkpoint per write | 20.0 s | 21.34 s | 23 s | 1.8 to **5.8 ms** | 6.1 to 12.1 ms | 0.54 s | 2 of 3 |
| `baseline` tag: `peak-hot` | | | 3.41 to 3.46 s | | 2.3 to 4.1 ms | 14.3 to 22.3 ms | 0.47 to 0.49 s | 2 of 3 |
| `baseline` tag: `peak-rewrite` | | | 17.08 s | | 1.9 to 4.6 ms | 9.0 to 19.7 ms | 0.47 s | 2 of 3 |
| `baseline` tag: `peak-strict` | | | 21.41 s | | 1.6 to 2.0 ms | 7.8 to 9.5 ms | 0.46 s | 3 of 3 |

The two builds ran alternately on one dedicated machine, whose host was contended at times. The failed `peak-strict` run was invalid, with a
generator delay of 2.02 ms against 2 ms allowed. The baseline already has deltas and credits. Direct writes pay about 0.08 s for the fuller
blocks and the faster reads.

![p99 commit lag against live matches for the three payloads](../docs/images/commit-lag.svg)

Points below 40,000 are single runs of the same files on 8-core machines, with `count` changed, a 40 s window and 1,000 reads/s.
Under light load the default checkpoint interval of 1 s sets the lag.

| Scenario, one run each on a shared machine | p99 lag | Worst lag |
|---|---|---|
| `few-matches`: a 400 ms interval | 0.44 s | 0.45 s |
| `small-writes`: 1,232-byte writes, floor 5.1 s | 5.47 s | 5.97 s |
| `bursts`: 10,000 starts, 8,000 ends and a flood of writes | 6.64 s | 8.09 s |
| `mixed`: records of 1 B to 64 KiB, idle and 30 Hz matches | 3.21 s | 3.88 s |

## Soak

The `peak-hot` load for 45 minutes, which is longer than any match lives, on the [29 machines](#separate-machines) below.
`scenarios/soak.toml` is the same on one machine. Memory and disk are the greatest samples of each period.

| | First 5 minutes | Minutes 25 to 30 | Last 5 minutes, at 15/16 of the load |
|---|---|---|---|
| p99 commit lag, as the median over the period | 3.38 s | 3.41 s | 3.29 s |
| Memory of a ledger node | 2,157 to 2,227 MiB | 2,157 to 2,277 MiB | 2,157 to 2,277 MiB |
| Disk of a ledger node, which grows with the outcomes retained for 24 hours | 1,852 to 1,870 MiB | 1,881 to 1,893 MiB | 1,898 to 1,908 MiB |
| Memory of an executor | 70 to 104 MiB | 79 to 107 MiB | 79 to 107 MiB |

The run's report is **invalid**, because one of the 16 generator machines was lost, with its samples, at about minute 33. The other 15
had no violation and no revert. Their p99 ack was 27 ms, against an echo of 32 ms, and their p99 read 45 ms.
[The journal](separate-machines.md#two-soaks) compares it with a valid run of earlier code.

## Headroom

`headroom` has 100,000 matches, 20 million records and 100,000 reads/s, and needs about 22 of the 32 cores. It passed three runs of
three on a dedicated machine. The last three rows are from one run of `headroom-restarts`, which adds two restarts, on a shared one.

| | Measured | Limit |
|---|---|---|
| p99 commit lag (floor 7.3 s) | 8.39 to 8.41 s | 11 s |
| p99 ack | 2.7 to 4.8 ms | 5 ms |
| p99 read; p99 direct write | 10.5 to 17.6 ms; 0.62 s | 20 ms; 0.7 s |
| Memory; disk of a ledger node | 4.5 GiB; 4.8 GiB | 8 GiB; 7 GiB |
| Restart; catch-up of a wiped node | 5.7 s; 20.0 s | 15 s for the restart |
| p99 block interval during both | 405 ms | 450 ms |

## Recovery

At 40,000 matches, from the fault:

| Case | Records writable | Matches resumed |
|---|---|---|
| `storm`: an executor dies, and one pauses, on a saturated ledger | 5.7 to 6.3 s | 5.9 to 6.1 s |
| The leader also dies, just before the lease would expire | 8.3 to 8.6 s | 8.5 to 14.0 s |
| Two executors die one after the other | 5.7 to 6.0 s | 5.9 to 19.8 s |
| Half of the executors die | 5.7 to 6.0 s | 6.2 to 18.8 s |
| An executor is cut off from its clients only | 4.3 to 9.8 s | 4.5 to 14.6 s |
| `fleet`: 100 of 1,000 executor processes die | 5.9 s | 6.2 s |

Each file ran once on a shared machine. The middle rows span the three `faults/recovery-*` files, and the strict budget, which charges a
write per resume, sets their upper ends. With replay, `storm` loses no tick, and other signers' direct writes keep a p99 of 0.7 s. Without
replay, its two faults lose 267,000 ticks, about 2 s of play for each affected match. `faults/rolling-restart` rolls nothing back, and
pauses no match for more than 0.57 s. In `fleet` the p99 lag is 3.64 s, and 6.1% of the budget is commit capacity without checkpoint bytes.

## One executor core

Three runs each on a dedicated machine, with the executors pinned by `--executor-cores` except in `executor-tail`.

| Scenario | Load per core | p99 ack (limit 5 ms) | Cores per executor | Passed |
|---|---|---|---|---|
| `one-core` | 40,000 matches | 2.2, 2.9 and **26 ms** | 0.64, 0.66, 0.77 | 2 of 3 |
| `single-update` | 15,000 matches | 2.3, 2.5 and 2.7 ms | 0.66, 0.67, 0.73 | 3 of 3 |
| `per-player` | 900 matches | 2.4, 3.9 and **241 ms** | 0.60, 0.63, 0.77 | 2 of 3 |
| `executor-tail` | 5,000 matches and 1,000 resumes | p99.9: 8.4, 9.7 and **10.2 ms** (limit 10 ms) | 0.26 | 2 of 3 |

The failed `one-core` and `per-player` runs were invalid: the host withheld a tenth of the machine's CPU time, and the generator's own p99
delay was 5 and 12 ms. On a shared machine, `executor-tail` had 15.6 ms. Its worst second came before the resumes, while the generator held
the dead executor's ticks and ran 9.5 ms late itself.

`scripts/compare-capacity` searches for the matches per core at a p99 ack of 5 ms, to within 12%. This is one search per cell, on a dedicated
machine with a quiet host. Leasehold runs with checkpoints, leases and tokens, and its load goes through the SDK. The others have none of those.

| Client shape | Leasehold | Bare TCP server | Valkey, per record | Leasehold / Valkey | Leasehold / bare |
|---|---|---|---|---|---|
| Match server | 62,500 | 100,000 | 3,750 | 16.7 (target 10) | 0.62 |
| One update per transaction | 25,000 | 55,902 | 1,073 | 23.3 (target 10) | 0.45 |
| A connection per player | 1,118 | 1,563 | 800 | 1.40 | **0.72** (target 0.9) |

Valkey reaches 20,000 matches when each tick overwrites one value per match, which is different work. With a connection per player, about
85% of the executor's time is in the kernel. It reaches 5 ms at 1,250 matches and 0.85 cores, where the bare server still has 1.2 ms.

| Situation | Measured |
|---|---|
| Memory per match (limit 16 KiB) | 12.2 KiB at 40,000 matches, and **17.5 to 18.7 KiB** at 5,000. A process takes about 40 MiB and 9 KiB per match, so the limit holds from about 6,000 matches. |
| Memory during 30 minutes at 40,000 matches | 466 MiB in the first minute, and 476 MiB from the seventh to the last |
| p99 ack of a quiet match (`scripts/compare-capacity isolation`) | 0.23 ms alone, 0.36 ms beside a match with 55 million updates/s, 0.47 ms beside the largest transactions, 0.34 ms beside a subscriber that stops reading |
| 22 million transactions/s, which is 1.8 times the capacity at 5 ms (`executor-overload`) | Transactions are refused as `overloaded`, and the lease holds. The SDK retries all of them, so the p99 ack reaches 3.3 s, and is normal 6 s after the extra matches are told to end. On a shared machine those were 8.5 s and **15 s**. |

One Node process drives 500 matches at 10 ticks/s with a p99 ack of 6.0 to 6.6 ms (`node clients/typescript/bench/matches.js 500 20`, 3 runs).

## TLS

`peak-hot --tls` passed two runs of three on a dedicated machine, with a p99 lag of 3.28 to 3.30 s, a p99 ack of 2.0 and 2.2 ms and a p99 read
of 8.9 and 12.9 ms. The third, and two runs on a shared machine, were invalid: the generator's delay was 2.0 to 2.5 ms, and the p99 ack
**5.6 to 8.8 ms**. The executors use 3.2 to 3.3 cores with TLS, and 2.8 to 2.9 without.

## Separate machines

Virtual machines with TLS, running `scenarios/distributed/` in the [distributed mode](../docs/reference/benchmarks.md#existing-clusters-and-several-machines).
Their traffic passes through tunnels that use their own cores, and their processors differ by up to 2x. No run had a violation or a healthy
revert. Just before each run, a bare TCP echo ran between all generators and executors, with the same connections and request rates. Its
percentile is over all requests, like the ack's. The target for the ack is twice the echo.

**29 machines:** 5 voters of 8 cores, 8 executors of 2 cores and 16 generators of 4 cores, at the `peak-hot` load. The faults are a killed
executor, a paused one, and a power loss on the leader. Each figure is one run.

| Run | p99 lag | Writable (limit 7.5 s) | Resumed | p99 ack | p99 echo | p99 read |
|---|---|---|---|---|---|---|
| No faults, two runs (lag limit 4.2 s) | 3.40, 3.43 s | | | 29, 32 ms | 34, 34 ms | 57, 66 ms |
| Faults, two runs | 4.00, 3.67 s | 6.17, 6.17 s | 6.58, 6.43 s | 30, 27 ms | 34, 30 ms | 258, 129 ms |
| Faults, 1% packet loss | 4.03 s | 6.09 s | 6.56 s | 34 ms | 35 ms | 204 ms |
| Faults, one follower's disk capped at 4 MiB/s | 3.73 s | 6.05 s | 6.33 s | 33 ms | 34 ms | 178 ms |
| Faults, voters on three sites 40 ms apart, the leader remote from the clients; two runs | 4.30, 4.33 s | 6.09, 6.30 s | 6.81, 7.28 s | 29, 36 ms | 35, 35 ms | 327, 347 ms |

Measured from outside, the median machine ran at 65% CPU, and the busiest executor machines at 100%. The executor itself uses 0.26 of their
two cores. The rest goes to the tunnel, the kernel and the host.

**991 machines:** 5 voters of 8 cores, 500 executors of 1 core, and 486 generators, of which 12 have 2 or 4 cores for the most-read matches and
the others 1. The load is 40,000 matches on 200,000 player connections, with 50,000 reads/s and no executor skew. 50 executors are killed at
once, and 50 more are cut from the ledger. Measured from outside, the median machine ran at 97% CPU.

| | One run | An earlier run, with a fifth of the reads on the leader | Limit |
|---|---|---|---|
| Updates/s | 19.8 million | 19.7 million | |
| p99 commit lag | 4.01 s | **6.91 s** | 6 s |
| Writable after the kill; after the partition | 5.9 s; 6.1 s | 8.0 s; 6.2 s | 10 s |
| Resumed after the kill; after the partition | 7.5 s; 8.5 s | 9.5 s; 9.1 s | |
| Writes/s used, of 2,000 | 1,991 | 1,758 | |
| Commit overhead | 4.6% | 4.3% | 10% |
| p99 read | 206 ms | 715 ms | |
| p99 ack; p99 echo | **91 ms**; 30 ms | **106 ms**; 33 ms | twice the echo |

The ack misses its target. The one-core generators exhaust their CPU quota, and their own scheduling delay has a p99 of 28 ms. From the
generators with 2 or 4 cores, the p99 ack to the same executors is 26 ms, against an echo of 11 to 15 ms.

The leader's link is the first to saturate, because it carries every block to every node. Keep other traffic off it: the Rust SDK
reads from the other nodes by default.

