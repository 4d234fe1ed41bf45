# Starting 100,000 matches

## Problem

On 213 machines, 92,763 of 100,000 matches started within 75 s, and the p99 commit lag was 9.83 s. The aims were about 60 s, and 8.4 s, which is 15% above the floor.
The start now takes about 62 s. The lag is 8.59 s, and misses that aim.

A fifth of everything reproduces the problem on one machine: 20,000 matches at 2 ticks a second, 192 executors of which 12 die, 26 generator threads and 400 writes/s.

## The roofline of the start

Of 2,000 writes/s, periodic checkpoints and renewals keep 600, direct writes use 80, and the final checkpoints of 95 ending matches 14. That leaves 1,306.
At one write each, 100,000 matches take 77 s. At 4 writes for five, they take 61 s. Two things were lost:

- A request with 50 keys paid for 64 items.
- A final checkpoint is 0.15 writes, but on many executors each gets a credit of a whole write. Periodic checkpoints filled the rest, about 80 writes/s beyond their share.

## Options

| Option | Verdict |
|---|---|
| A periodic share of 10% | Not built. By calculation it gives 59 s, and triples the lag during any lasting flood of starts. |
| The leader bundles the requests of owners | Not built. It needs no change in the SDKs, but the budget's rules allow bundles only of executors' parts. |
| One signed transaction with several requests | Chosen. It has at most 8, so that one write cannot start 64 matches. |
| Batch what a client requests within one timer tick | Rejected by calculation. A generator has 19 requests in flight, and a batch of fewer than 5 saves nothing. |
| Wait for a full batch, only while replies show a backlog | Chosen. The last requests of a burst can wait 2 s longer. |
| An open batch for each signing key | Not built. With many keys no batch fills, and every request would wait 2 s. |
| Each request's error in the receipt | Not built. Receipts are retained, and errors can be long. The SDK repeats a failed request alone. |

## Results

One run each at a fifth of the size, on a shared 32-core machine. All are valid.

| | All started after | p99 lag | Worst second's p99 in the round after the resumes | Writes/s of 400 |
|---|---|---|---|---|
| Before (`ea526a4`) | About 80 s | 10.03 s | 10.0 s | 393 |
| Batches, and urgent remainders in the periodic share | About 65 s | 8.78 s | 9.44 s | 398 |
| Also estimated first checkpoints | About 65 s | 8.72 s | 8.85 s | 400 |

The first two changes were not run separately. By calculation, batches add 25% to the start rate, and the remainders 6%.

The lag had two causes. Late starts fell into the measured window. And one round after the resumes, writes went unused: an executor expected a first checkpoint to rewrite
every byte, five times too much here, and the resumed matches all fell due together. It now applies the ratio that its other matches have. An executor without any,
as many are that receive resumes, checkpoints its oldest match at half the usual age. The first version overwrote the lower bound of a delegation that had grown, which a test of capacity caught.

At full size (960 executors of which 60 die, 128 generator threads, 1 tick a second, 2,000 reads/s, a window of 26 s), one valid run on an otherwise nearly idle machine started
1,600 matches a second: 96,141 after 60 s, and all before 65 s. Its p99 lag was 8.59 s.

## The roofline of the lag

That run used 1,999 writes/s.

| Use | Writes/s | One round, with this and the rows above |
|---|---|---|
| 600 changed bytes per checkpoint | 1,713 | 7.32 s, the floor |
| New delegations, direct writes, and the fault's expiries, registrations and resumes | 98, 80 and 9 | 8.08 s |
| 16 bytes of header and delta framing per checkpoint | 46 | 8.30 s |
| About 128 bytes per commit, and empty renewals | 44 and 10 | 8.55 s |

So scheduling has nothing left to gain, and 8.4 s needs commits without half of their fixed bytes, of which the signature is 64. Neither of these was built:

- A commit could omit its signer and chain ID, which its lease implies. That saves 40 bytes, or 0.08 s, and decoding a transaction would then need the state.
- Credits of two writes halve the number of commits, but an executor with 150 matches then checkpoints some of them 4% earlier, which costs as much.

## The leader with 960 executors

In the same run the leader used 1.35 cores, and each follower 0.66. Of 3,400 samples, 54% were in the kernel, most of them switching and waking threads, 8% in signature checks, and 0.6% in the builder's and
the bundler's own code. By thread, the executors' connections had 31%, the peers' control connections 27%, the sequencer 15%, and the clients and Raft 11% each.
So computing bundles is not what slowed the acks and reads of `fleet`. The next step is to count the messages between the voters.

`fleet` at a fifth of its size had a lag of 3.38 s and a `commit_overhead_fraction` of 0.031, in one valid run.
