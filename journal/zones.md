# Zones

**Problem (bug 291).** Placement knew only hosts. With three zones, about a quarter of the standbys shared their primary's zone, and the loss of a zone reverted 8 of 40 protected matches.

**Design.** `protocol/src/location.rs` has one notion, the *separation* of two executors: process, host or zone. Four places had their own comparison of hosts, and now use it.

| Place | Rule |
|---|---|
| Candidates for a standby, and the primary's search for a better one | Another zone, then another host, then the same host, then another region |
| Rebalancing | A group keeps the greatest separation that its region offers. |
| Admission | The reserve covers the largest zone or host. |
| An executor's guess whether it is isolated itself | It counts lost zones. Counting hosts would make the loss of one of two other zones look like isolation whenever that zone has more of its peers, and add a block to the failover. |

A zone outranks the host, so that `dev` and `bench` can have zones on one machine. An executor without a zone is not assumed to be in another one.

**Rejected.**

- Taking the next 32 leases of another zone, as for hosts. Zones start one after another, so all primaries of a zone would get the same 32 standbys. The window now starts in proportion to the primary's index in its zone. That scans all leases, but only in a query, and not in a block.
- Bounding the search at 256 leases, as for hosts. A zone of 333 executors would never find another.
- Zones in a client's affinity order. With standbys it protects nothing more, and the order is a rule of every released block.
