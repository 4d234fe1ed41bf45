# Bug 68: a faulty executor removed its healthy partner

- **Found by** the independent test of histories.
- **Symptom.** An executor whose link dropped large packets, or whose connections stalled one after the other, won its groups and then lost its lease.
- **Cause.** One small ping to the ledger was all the evidence of health that it needed.
- **Fix.** A voter must also echo 1,600 bytes, which tests both directions with full-size packets.
- **Still open.** Two executors lose only each other, both reach the ledger and the clients, and the winner fails later. Until that failure both are equally healthy, so no rule can choose the survivor. The winner must acknowledge alone or not at all, and `docs/standby.md` promises that it continues within a second. A later failure then rolls back what it has acknowledged. With a third executor, the group is protected again after one copy.
- **Rejected.** To keep the loser's replica for a second promotion would drop the winner's acknowledged transactions silently.
- **Cost.** 3.2 kB per suspicion and 500 ms, which delays a failover by 0.4 s on a link of 64 kbit/s.
- **Tests.** `keeps_the_group_from_an_executor_whose_path_drops_large_packets`; the case `history/faulty-standby-promotes-itself`. `history/standby-under-intermittent-delays` shows the rest.
