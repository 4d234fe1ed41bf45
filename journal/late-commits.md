# Commits that miss their seal

## The problem

The first run on 988 machines had a p99 commit lag of 9.4 s against a limit of 6 s, and used 1,715 of 2,000 writes/s.

The first guess was the number of connections. It was wrong: on 30 machines, 500 executor processes, 475 generator threads and
50,000 reads/s gave a lag of 3.57 s. The old run's histograms held the answer. In each second in which the checkpoint rate fell to about half,
even the 10th percentile of the reads was above 70 ms, instead of 10 to 30 ms. So everything that passed the leader was slow.

A credit goes out 160 ms before the seal, or 50 ms after a slow commit. With a longer round trip, its commits miss the block, which stays
empty. They fill the next block, which leaves no room for credits, so the block after that is empty again. Half of the budget is lost.

## Options

The test: the 30 machines above, 40,000 matches at 2 ticks/s, 10,000 reads/s, and 150 ms added to all that the leader sends. One run
of 30 s each, on shared hosts.

| Change | p99 lag | Writes/s | Block interval, p50 |
|---|---|---|---|
| None | 7.97 s | 1,177 | 0.40 s |
| Credits beyond the block's room while commits are late, and a late executor finishes its credit | 5.65 s | 1,800 | 0.43 s |
| Also: a late executor reports its demand again after its commits | 5.28 s | 1,651 | 0.48 s |

The second row also has the longer ReadIndex interval of `thousand-machines.md`. In the third, the leader's host took 19% of its CPU instead of
8%, which explains the slower blocks. Commit overhead fell from 5.5% to 3.7% of the budget.

- **Overcommitted credits.** The leader keeps a moving average of the late writes, and grants twice that beyond the room, at least the last
  block's late writes, and at most one block. Commits that then arrive in time and do not fit are deducted from the next credits, so the queue
  never exceeds a block, and it drains within about 20 blocks. Overcommitted writes have no reserved room, so they take none from a guaranteed share.
- **The second report.** The report that follows a block reached the leader after the next credit had left. The leader took it as current,
  and granted the same work again, ahead of older work elsewhere.
- **No wait after a slow commit.** The third row's blocks were the commit's 353 ms, the opening's 47 ms, and 70 ms of waiting for answers
  that could not arrive in time. The leader now skips that wait while most commits are late. Its gain was not measured by itself.

Two options were not built. Credits that always run a block ahead would add 0.4 s to every lag. An earlier opening cannot help, because a
block opens only after the previous one has committed.

## Cost

A checkpoint that is late or displaced waits a block. On 29 machines whose executors were short of CPU, a median of 52 writes waited at each
seal, and the p99 hand-back was 1.02 s. Once the executors had headroom, none waited in the median block, and the hand-back was 0.66 s.

With three sites 40 ms apart and faults, the p99 lag fell from 5.49 s to 4.33 s, together with the coalescing of `separate-machines.md`.
