# Placement by load, admission and rebalancing

## Problem

Placement counted delegations and bytes, and nothing ever moved. After a rolling restart and one failure, 3,000 program matches stood at 0, 3,000 and 0 on
three executors. Nothing refused a match that the cluster could not carry, or kept capacity for a failover.

## What is measured

The share of wall time in which the event loop does not wait, in one byte per commit. Processor time would miss a loop that other processes starve.

A loop that handles its input in batches can be over 90% busy and keep up, and some scenarios fill a core on purpose. So the ceiling is 95%, and a loop above 90% reports 100
if it misses ticks or refuses transactions. A ceiling of 100% overshot to 101.6% in the model, since a report of 99 always left some headroom.

With a ceiling of 98%, the estimates below kept `one-core-guarded` and `program` from starting all matches in time on a busy machine. Applying them only to protected
delegations let a burst of others overfill the executors. But checkpoints fill whatever time a loop has left, so their time now counts by 0.3, and the estimates apply to all.
One run each, with both scenarios side by side, before delegations were batched:

| Admission | `program`: utilization, all started | `one-core-guarded` |
|---|---|---|
| Until a loop falls behind; checkpoints count in full | 93%, 28 s | 51%, 28 s |
| By the estimate; checkpoints count by 0.3 | 76%, 34 s | 41%, 35 s |

The 6 to 7 s are lost at the start, while the cost is unknown.

The plain busy share is far from linear, which I had suspected and not measured before the first version. In `failover`, 500 matches per executor kept the loop 28% busy and 3,000 kept it 82% busy,
so admission stopped at 24,000 of the 40,000 matches, with a p99 ack of 5 ms. An idle loop makes a socket call for every few messages, and a busy one batches them.
Time outside the engine now counts by 0.3. Counting it in full for many connections refused half of `program-players`, whose loop is always busy and keeps up. With that, and with the batching of replicating loops that came at the same time,
all 40,000 start within 37 s, and report 21 to 32% at 0.52 cores per executor (one run with a window of 10 s).

## The delay

A report describes the delegations of about 3 s ago, and the ledger can place 6,000 meanwhile.

| Estimate of the delegations that are not measured yet | Result |
|---|---|
| A moving average of the count (time constant 8 blocks), and a prior cost of 0.04% | Passed a model that offered 100 matches per block. On real processes, 12,000 simultaneous requests of about 0.2% each left 4,725 on four executors, which ran 45% of their ticks. An average counts a part of a burst as measured at once, before any of it shows in the report. |
| The least count of the last 8 to 10 blocks, with the latest report | In the model, with ±4% of noise, each low report admitted more, up to 103%. |
| The greatest report and the least count of the last 8 to 10 blocks, a prior of 8 delegations of 0.3% per executor, and a margin of an eighth | Chosen. The same 12,000 requests left 2,513 matches at 94 to 100%, which ran 99.3% and then 99.5% of their ticks. With standbys, 1,464 at 68% ran 99.8% in the 20 s after a kill, on survivors at 85 to 94%. One run each, with compilers paused. A later run beside other work ran 99.6% with standbys, but only 95% without: at 98%, a slower machine has no slack. |

The cost is that an empty executor takes about 200 delegations in its first 4 s, and about 3,000 light ones in its first 8 s.

## The reserve

If a region loses `k` of its `n` executors, each survivor gains `k / (n - k)` of the mean protected load, and at least an eighth, because a primary has at most
eight groups. 10% more is kept for the copies to new standbys. One ceiling per region keeps placement at O(log n). It assumes that groups are spread evenly:
on two hosts of two executors, five groups per primary left the survivors at 104% and 84% in the model, so groups are now opened in pairs.

The reserve first followed the load at the start of the block. Once delegations were batched, one block could fill four executors to a ceiling that was meant for a third of that load:
2,295 matches were admitted, at 72%, and ran 95.8% of their ticks after a kill. The ceiling is now the load whose own reserve still fits.

One group for an executor with few matches would have saved a stream. But a primary with one peer cannot tell who is cut off, and a partition test failed. The minimum is two.

## Rebalancing

A round every 20 blocks adds requests to feeds, and remembers only its requested switches. The tolerance is a seventh of the mean, and a transfer must gain 5%.

A steady `trace-struct` moved matches. Its clients prefer one executor, which stays about 27% above the mean, and single reports of one executor varied from 30 to 40%. A round judged
by one report, so on a slower host the busiest became a donor, and placement refilled it. A run at 43% moved nothing, so the model tests are the evidence for three rules:
a move needs an excess in every report of 8 s; it needs a load above 70%, or a receiver below half of the donor's; and placement ignores a preference for such a donor.

An executor first chose its moves by uncommitted transactions. Beside one delegation with huge transactions, it then moved the small ones away in every round, which
changed nothing. It now weighs them by bytes, and moves none unless they make up a quarter of the request. It does not weigh fuel.

Four executors at about 55% ran programs whose costs differ tenfold, and one was drained and restarted (`system/utilization.rs`). One run each, side by side on a machine with a load average of 30 to 50:

| By | Matches | Utilization after 10 s | Ticks in those 10 s | Moves in the last 55 s |
|---|---|---|---|---|
| Switches | 1,000 | 52 to 59% | 100% | None |
| Moves | 1,200 | 53 to 56% | 87% | None |

Both balance in one round. A switch waits until the receiver has a copy and has compiled the program, while a moved match pauses for all of that. So protected matches are only switched.
The share of compilation in the 13% was not measured.

`rebalance` narrowly failed its one run, at a load average of 19 to 33: 98.0% of the ticks (limit 98.5%) and a p99 lag of 2.08 s (limit 2). Nothing reverted, and the longest pause was 0.39 s.
The executors were within 13% of their mean from 10 s after the rolling restart, and again after the kill. During the rolling restart one held 6,290 of the 12,000 matches, because a drain switches each group to its standby, whatever that one's load.

## Drains and standbys

The block that starts a drain now names a target for each group whose standby would be too busy, and the executor waits for that block. Without the stored requests, a
drain just after a round would fill the same empty executor twice. A round also replaces the standbys that a failover would overload.

Requiring 8 s of excess for switches too was a mistake: the standbys moved a round earlier, and put 6,500 replicas and no primaries on the restarted executor.
That version passed `rebalance` once beside compilers, with 99.0% of the ticks, a lag of 1.43 s, a longest pause of 0.30 s and about 4,800 matches at most on one executor.
`ea526a4` passed too, on a quieter machine, with 99.75%, 1.30 s, 0.19 s and about 5,300.

Ranking candidates by the estimated load made one of eight executors the standby of 11,200 of 40,000 matches, probably because it alone was below the ceiling in the
first burst. They are now ranked by the reported load.

## Regions

`system/regions.rs` puts proxies with a round trip of 80 ms between two regions. Through two drains, a failover and reassignments, no byte crossed between executors, or
between them and the clients, and the median ack took 0.6 ms. After the loss of that region with its two voters, all matches had committed in the other within 7.6 s, and acks took 83 ms.

A saturated region refuses its new matches, while one without capacity sends them elsewhere. Saturation often passes within seconds, and a match would stay where it was sent.
The ledger remembers every region that an executor has had, which tells a mistyped name from a region that is down.
