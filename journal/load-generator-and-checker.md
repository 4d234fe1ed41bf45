# The load generator and the checker

## Problem

Every figure of the project comes from `leasehold bench`. It must send 20 to 50 million updates a second with a p99 scheduling delay
under 2 ms, verify up to 100,000 reads a second against an independent model, share 32 cores with the cluster, and later run on
hundreds of machines that cannot be told about faults.

## Decisions

**Ticks are a pure function of (seed, match, tick).** The history then holds only numbers, and the checker regenerates the bytes.
On one thread, with 5,000 matches of 50 records and a checkpoint every 33 ticks, generating a tick took 0.28 µs, and checking it
(submit, ack, commit, and advancing the model) 1.43 µs.

**The checker has its own thread per shard.** Its work comes in bursts, because a block commits thousands of checkpoints at once:
the longest single step in the same measurement was 4.6 ms, which alone is over the limit on the scheduling delay.

**A result that the model cannot explain is checked again later.** Answers arrive on different connections, so a read can show a
delegation before its grant, or a checkpoint before its acks. The alternative, delaying every check until all earlier requests have
been answered, would hold 30 s of reads in memory during a ledger outage. Stale reads are never deferred: nothing later can excuse them.

**Players update disjoint records.** With five writers the executor chooses the order, and a fault can lose the acks that reveal it.
With disjoint records a checkpoint depends only on how many transactions of each writer it holds.

**Exclusions are applied at the merge, in local runs too.** A generator sets aside the samples of each interruption, keyed by executor
and start time, and the merge drops only those that a fault explains. Local and distributed runs then differ in one thing: whether an
interruption begins at an announced fault or after 1 s without an ack.

**All matches are handed back before the final comparison.** Every record is then free and has one expected value, on each node.
