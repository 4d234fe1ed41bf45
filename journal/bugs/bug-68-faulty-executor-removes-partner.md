# Bug 68: a faulty executor removed its healthy partner

- **Found by** the independent test of histories.
- **Symptom.** An executor whose link dropped large packets, or whose connections stalled one after the other, won its groups and then lost its lease.
- **Cause.** One small ping to the ledger was all the evidence of health that it needed.
- **Fix.** A voter must also echo 1,600 bytes, which tests both directions with full-size packets.
- **Intermittent delays** pass that test, and still cost the lease. The executor registers again within 3 s, and [recovers](../recovery.md) its matches.
- **No rule covers a crash instead**, so the guarantees assume that it is a second failure. Let executors A and B of a group lose only each other, while both reach the ledger and the clients.
  1. P4 does not let the group wait for ever. So at some time T one of them, say A, acknowledges a transaction that B lacks, or the delegation ends.
  2. The run in which A dies just after T equals, up to T, the run in which nobody dies. So the rule acts the same in both, whatever evidence it collects and however long it waits.
  3. In that run only A had the transaction, so it is rolled back. The same holds for B, so the choice of the survivor does not matter.

  A longer wait only moves T: it would pass the cases, whose faults are 1 and 2 s apart, and lengthen every failover. To avoid step 3, a transaction needs a second copy before its acknowledgement.
  With two executors only the ledger can have one, which makes `applied` as slow as `committed`; an application that wants this awaits `committed`. The delegation would still revert and get a successor.
  With a third executor, the group is protected again after one copy.
- **Rejected.** To keep the loser's replica for a second promotion would drop the winner's acknowledged transactions silently.
- **Cost.** 3.2 kB per suspicion and 500 ms, which delays a failover by 0.4 s on a link of 64 kbit/s.
- **Tests.** `keeps_the_group_from_an_executor_whose_path_drops_large_packets`; the cases `standbys/faulty-standby-promotes-itself` and `standbys/standby-under-intermittent-delays`.
