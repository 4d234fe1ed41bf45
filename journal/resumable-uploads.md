# Stalled uploads, and resumable ones

## The problem

Four bugs had two causes. An executor revoked a match after 12 blocks of stalled uploads, and the final checkpoint then needed the same link
([277](bugs/bug-277-slow-link-between-voters-reverts.md), [286](bugs/bug-286-slow-shared-link-reverts.md), [289](bugs/bug-289-large-packet-loss-at-leader.md)).
And an upload belonged to one connection and one leader ([171](bugs/bug-171-elections-restart-slow-upload.md)).

The simulator showed none of them, so it first got bandwidth limits between voters, bounded queues and packets dropped by size.
`crates/sim/tests/links.rs` holds each fault for 40 s. The table has the large checkpoints that commit meanwhile, in 8 seeds.

| Fault | Revoke after 12 blocks | After 150 | And resumable uploads |
|---|---|---|---|
| 8 kB/s, an election every 6 s (171) | 0 | 0 | 3 to 12 |
| 40 kB/s into the leader, through one follower (277) | 7 seeds revoke | 1 to 13 | 12 to 16 |
| The same at 125 kB/s | 3 seeds revoke | 25 to 45 | 39 to 64 |
| 50 kB/s with a queue of 3,200 bytes, through followers (286) | 3 seeds revoke | 10 to 300 | 20 to 197 |
| The same, directly | 3 seeds revoke | 14 to 182 | 20 to 209 |
| No large packet into the leader, through followers (289) | 8 seeds revoke | 0 | 31 to 294 |
| The same, directly | 8 seeds revoke | 34 to 178 | 44 to 303 |

The later revoke alone removes every revert, and the uploads supply the progress. The counts under a short queue vary widely, probably because an election can move the leader off the faulty link.

## The design

- A part names its transaction and an offset, and its answer names the received offset. Parts are stored per lease, not per connection.
- **Confirmations stay end to end.** A follower that confirmed by itself would hide the slow hop from the executor, which sizes its commits, its credit and their validity by the measured rate.
- **The follower's window is 64 KiB plus 24 MB/s for one round trip.** It need not shrink with the rate, because the executors' own windows do. It only bounds what a sudden slowdown strands in the socket. The rest is dropped when its executor leaves.
- **Copies use the same protocol as forwarding.** Copies without answers would leave a restarted voter without the first parts, and it can be the next leader. Only an upload that needs over 2 s is copied.
- **Small packets on the second hop** start at the executor's request, or after 2 s without an answer. The timeout alone would cost each follower the 5 s after which its blocked connection is replaced.
- No second connection was needed.

## What went wrong

- The first follower dropped expired commits from its queue, which released their confirmations. A small commit expires after 1.6 s, before the executor's timeout of 2.4 s, so the executor never left a blocked route. Seed 245 of the first sweep found that.
- The first model of a link gave each message between voters a turn of its own, and blocks stopped. The driver joins queued messages, so now the model does too.
- Any confirmed part counted as progress ([320](bugs/bug-320-partial-uploads-delay-revoke.md)).
- A restarted follower numbered its transfers from 0 again, and took four answers to its previous process as the confirmation of two lost commits. An answer now names its transaction, and whether the part carried the request to submit it.
  An old answer that matches is still true, so this needs no random number in the sequencer, as with the IDs of relayed requests.
- A follower kept up to 8 MiB per connection for an unreachable leader. It now discards all uploads for a receiver that has answered no part for 15 s, also while it knows no leader, and confirms none of them.
- At 20 kB/s into the leader, only 0 to 3 checkpoints commit. The uploads got about 3 kB/s of it, beside the messages of consensus.

## What remains

Finding a route past a dropped packet takes 2 to 3 s, and the deadline of a revoke is 6 s. In 2 of 1,000 seeds an owner's revoke reverted under that fault: once with an election,
and once because the standby monitor's large echo blocked each new route. The second became [bug 321](bugs/bug-321-revoke-reverts-protected-match.md).

## What it replaced

The go-back-N stream, both reassemblies of parts, the limit of 8 partial commits and their `Cancel`, the preference for a follower during a slow upload, and two rules about which confirmed parts count as progress.
The renewals' bypasses and the backlog timeouts stay: they exist because TCP cannot overtake sent bytes, which no offset changes.

## Cost

Three alternating runs each, on a busy host. The differences are within the spread.

| | Before | After |
|---|---|---|
| `peak-rewrite` with 4,000 matches on 2 executors: p99 commit lag | 1.73, 1.67, 1.87 s | 1.77, 1.78, 1.92 s |
| Its processor time, of all processes | 166, 171, 156 s | 162, 169, 141 s |
| 6 MB/s of checkpoints through one follower: median time to `committed` | 752, 712, 699 ms | 729, 744, 735 ms |
| Its p99 | 1.30, 1.18, 1.25 s | 1.35, 1.26, 1.25 s |
