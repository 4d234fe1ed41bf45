# The peak on about 1,000 machines

Three valid runs of `scenarios/distributed/fleet.toml`. None had a violation or a healthy revert. The last meets the limits on commit lag
and recovery, and all three **miss the ack target**.

| Run | Reads/s | p99 lag | Writes/s | Blocks of 225 | Leader's commit, p50 and p90 | Writable after the kill | p99 ack; echo |
|---|---|---|---|---|---|---|---|
| 1. 988 machines | 10,000 | 9.4 s | 1,715 | 216 | not recorded | 7.5 s | 80; 19 ms |
| 2. 991 machines, with `late-commits.md`, coalescing and fewer ReadIndex messages | 50,000 | 6.91 s | 1,758 | 206 | 161, 475 ms | 8.0 s | 106; 33 ms |
| 3. The same machines, with no reads on the leader | 50,000 | 4.01 s | 1,991 | 225 | 75, 98 ms | 5.9 s | 91; 30 ms |

Run 3 also overcommits at least the last block's late writes. Few commits were late in it, so that hardly acted. Run 1's echo is a
median over pairs of machines. The later ones pool all requests, and have the load's shape: 82 peers per generator, with 5 connections each.

## Bottlenecks

1. **Late commits halved the checkpoint rate** whenever the leader's round trip exceeded the credit's time. See `late-commits.md`.
2. **The leader's link was saturated.** In run 2 its transmit queue had dropped 43,000 packets and held a backlog, while its CPU was 45% busy.
   It sent 97,000 TCP segments/s, the tunnel's included, against about 58,000 on a follower: 32 MB/s of blocks, and a fifth of the reads. A
   commit took up to 712 ms, so blocks came late, which no credit can make up for, and leases took longer to expire. The SDK now sends reads
   to the leader last. The leader then sent 53,000 segments/s, the followers 64,000 to 72,000, and the slowest commit took 156 ms.
   The p99 read fell from 715 to 206 ms, although four nodes now serve what five did. Read replicas were not tried: each adds a copy of
   every block to the same link. The load generator had named a node for each read, and now leaves the choice to the SDK on separate machines.
3. **ReadIndex sent a round every millisecond,** however slow the answers were. Each unanswered request or round now adds a millisecond to the
   interval. With a leader delayed by 150 ms, it received 31,000 segments/s instead of 44,000, in the run that also had overcommitted credits.
   With a round trip of a few milliseconds, no gain was visible.
4. **The one-core generators exhaust their CPU quota, and the ack misses its target.** Inside them, the median steal is 17%, the tunnel uses
   0.26 cores, and the generator with its checker 0.19. Their p99 scheduling delay is 31 ms before a request even reaches the SDK. A player's
   connection has one transaction per 100 ms, so nothing can share a packet, and heartbeats and `committed` notices already accompany the acks.
   Nothing was changed for this. Generators with more cores would need about 1,500 cores in all, and even they are near the limit:

   | Generators in run 3 | p50 ack | p99 ack | p99 scheduling delay | p99 echo |
   |---|---|---|---|---|
   | 1 core (every 16th of 474) | 6.0 ms | 103 ms | 31 ms | 35 ms |
   | 2 cores (8) | 3.2 ms | 26 ms | 2.1 ms | 11 ms |
   | 4 cores (4) | 3.6 ms | 26 ms | 3.7 ms | 15 ms |

5. **Recovery is batched per client.** With 486 clients, 8,400 resumes cost 3,214 writes, where 16 clients resume 9,500 with 257. In run 2, revokes
   took 1,564 more. The p99 lag rose to 4.5 s for a few seconds after each fault.
6. **Setup time.** The initial 3.5 million records take about 80 s with this many processes. A run between the second and the third allowed
   less, so that 344 generators missed the start time, and it was discarded.

The guess that the number of connections was the cause was wrong: the same number on 30 machines gave a p99 lag of 3.57 s. The delay of a
tunnel that has been idle was not examined, since run 3 showed no stall to explain.

After a partition, a generator that is not told of faults first notices the revert, because the executor acknowledges almost until then.
Run 1 therefore probed nothing. Sampling generators now hold each resume back until they have seen the revert, and probe from then on.

## At ten times this size

These are estimates. The write budget breaks first: 40,000 matches already take a round of checkpoints of about 4 s, so 400,000 take
about 40 s, and a failure loses that much. With the same matches on 5,000 executors, `max_leases` (1,200) refuses them. With that raised,
each executor holds 8 matches, and one renewal per executor every few seconds approaches the whole budget, mostly as partly filled writes.
Next is the leader's link, which was already the limit here: each executor adds a feed block, a report and a credit per block, and each
replica another 8 MB/s. Blocks would have to pass from follower to follower. Then come the voters' connections: 10,000 machines exceed the default of 8,192 per listener.
A voter would also need over 20 GB for ten times the records. Executors, at 0.08 cores each, are far from a limit.

## The first run

### Set-up

| Role | Machines | Cores each |
|---|---|---|
| Ledger voters | 5 | 8 |
| Executors, one process each | 500 and 8 | 1 and 2 |
| Generators, one shard each | 459 and 16 | 1 and 4 |

Virtual machines with 4 GiB per core, and TLS on every connection. Their traffic passes through userspace tunnels that use their own
cores, and their processors differ by up to 2x. 40,000 `per_player` matches make 200,000 connections and 2 million transactions/s,
about 3,900 per executor. Unlike `peak-hot`, there are 10,000 reads/s instead of 50,000, and no executor skew.

The window is 90 s. At 40 s, 50 executors got SIGKILL within 50 ms. At 65 s, 50 others were cut from the voters by blackhole routes on
both sides, and clients still reached them. Each fault lasted 15 s.

### Results

| | Measured | Limit |
|---|---|---|
| Violations (1.8 million reads and 17.5 million final values compared) | 0 | 0 |
| Healthy reverts | 0 | 0 |
| Updates/s | 19.95 million before the faults, 19.74 million overall | |
| Commit lag | p50 2.5 s, **p99 9.4 s**, worst 12.4 s | p99 6 s |
| Commit lag before the faults, p99 of each second | median 4.1 s, worst 6.5 s | |
| Kill: 3,937 reverts | writable in 7.5 s (50 probes), resumed in 8.7 s | writable in 10 s |
| Partition: 4,320 reverts | resumed in 8.5 s; **writable not measured** | writable in 10 s |
| Ack | p50 5.8 ms, **p99 80 ms** (about 62 ms before the faults) | twice the echo |
| Bare echo, median over 475 pairs | p50 2.4 ms, p99 19 ms (pairs from 3.1 to 77 ms) | |
| p99 of a read, a direct write, a handback | 638 ms, 1.3 s, 2.4 s | |
| Commit overhead | 4.3% of the budget | 10% |

The echo ran for 8 s just before the warm-up, on all pairs at once: 400 connections and 4,000 requests/s of 220 bytes from each generator
to one executor machine. It is the easier load, with no TLS and one peer where a generator has about 80.

No match was probed after the partition, probably because a generator that is not told of a fault samples only a match that stalls while
its delegation is open. A resume follows the revert that frees the records, so 8.5 s suggests that the limit held, but no direct write showed it.

### CPU

Measured from outside, just before the kill, the median machine was at **96%**, which includes the host's work for it. From inside,
as medians over 30 s without faults:

| Machine | Busy, with steal | Steal | Leasehold, cores | Tunnel daemon, cores | Leasehold's memory |
|---|---|---|---|---|---|
| Executor, 1 core | 58% | 2% | 0.08 | 0.25 | 22 MB |
| Generator, 1 core | 78% | 19% | 0.18 | 0.27 | 90 MB |
| Voter, 8 cores | 27% (busiest 47%) | 6% | 0.61 (busiest 1.12) | 0.40 | 2.4 GB |

### Bottlenecks, as understood then

1. **The ledger slowed down twice, and the budget has no slack to hide it.** The p99 lag held at 4.1 s for 30 s, rose to 7.6 s between
   32 and 50 s, recovered, and rose from 81 s to 11.4 s in the drain. The first rise began before any fault, and the second just after
   the partition healed. Both times the read p99 rose from about 0.15 s to 0.9 s. During the first, a follower lost contact with the leader
   twice, without an election. The window had 216 blocks instead of 225, at intervals of up to 0.82 s, and used 1,715 of 2,000 writes/s.
   Snapshots took 2 to 3 s instead of under 1 s without load, but the leader's fell outside both rises. Reads do not depend on the
   budget, so the suspects are the voters' tunnels, with about 1,000 peers each, and steal on their hosts. The backlog handling of the
   commit path is not ruled out. The next step is a run without faults that records the leader's queues and threads each second.
2. **Packets cost more than the work.** On an executor machine the tunnel used three times the executor's CPU.
3. **The generators were short of CPU.** Their scheduling delay had a p99 of 28 ms, which counts toward the ack. The one four-core
   generator that was inspected had a delay of 0.6 ms and an ack p99 of 10 to 34 ms against the same executors.
4. **Setup time.** A second run, with 50,000 reads/s, was abandoned: it allowed 45 s for the initial records, and at least 165
   generators finished after the start time. The first run allowed 65 s. So the full read rate is untested at this size.
