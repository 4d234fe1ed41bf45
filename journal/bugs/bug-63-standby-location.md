# Bug 63: standbys stayed on their primary's host, or in another region

- **Found by** the independent tests of executors and of leads from reading the code.
- **Symptom.** After one rolling restart, even new matches had their standby on the primary's host, and the loss of that host rolled them back. A copy that exceeded one executor's `capacity_bytes` drove every other group from it in the same way.
- **Cause.** A group chose its standby once, among the executors that were usable then, and groups outlive their members. An executor whose replicas exceeded its capacity asked all its primaries to leave.
- **Fix.** A primary whose standby is not on another host of its region asks for candidates every 4 s, and replaces it with a better one while it still protects the group. Each attempt doubles the interval, up to 64 s. An executor above its capacity gives up only enough replicas: candidates first, then the largest.
- **Cost.** One query per group and 4 s in a cluster on a single host.
- **Tests.** `crates/executor/tests/engine/standby_placement.rs`; the cases `standbys/standby-stays-on-primary-host`, `standbys/standby-stays-in-other-region` and `standbys/oversized-copy-detaches-other-groups`.
