# The peak on 29 machines

Five ledger machines of 8 cores, 8 executor machines of 2 cores and 16 generator machines of 4 cores, all virtual, with TLS.
Their traffic passes through tunnels that use their own cores. The binary was that of `8074cb2`. Each row is one run;
`docs/performance.md` has the figures.

## What it showed

- **The executors' network is the bottleneck.** Each takes about 41 MB/s of ticks. Measured from outside, their machines ran at 85 to
  100% of both cores even at 15,000 matches, while the same executors use 0.4 cores each on loopback. A bare echo at the same rate and
  size had a p99 of 13 ms to one of these machines and 385 ms to another, in the same seconds. The p99 ack of 78 ms lies between the two, so
  the target of twice the echo is not decided by this measurement.
- **Commit lag hardly notices.** It was 3.68 s against 3.43 s on one machine, because a credit's deadline is relative.
- **A slow follower costs nothing in lag.** With its disk capped at 4 MiB/s, half of the block rate, the figures equal those without the cap.
- **Three sites leave no margin.** Writable took 7.49 s against a limit of 7.5 s, and resume 8.1 s. The report is marked invalid, because only 110
  of 455 blocks were audited. The likely cause, not confirmed: the auditor fetches 3 MB blocks one at a time, over a 40 ms round trip.
  Every read and outcome was still checked.

## Power loss

15,000 matches that rewrite every byte, which saturates the ledger. In one run the leader lost power, then three voters, then all five,
each for 8 to 11 s and with their unsynced writes dropped. Then one machine was destroyed and replaced by an empty one. There was no
violation and no revert in 2.5 million verified reads and 5 million compared final records. The longest pause of a match was 13 s.

## A failure of the harness

The first 30-minute run of random faults on such a machine lost one executor after another to "address already in use". Local clusters
chose ports up to 30,000, and these machines start their ephemeral ports at 16,384, so an outgoing connection took the port of a node
that was down. Local clusters now stay below 16,384. The run went on for 15 minutes without executors: `bench` reports an unexpected
exit only at the end.
