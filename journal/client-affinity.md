# One client's matches on few executors

**Problem.** With the least loaded executor for each match, a client with 250 matches on 941 executors has about 220 connections, each with one transaction per
packet. An attempt at 100,000 matches congested its network that way.

| Option | Verdict |
|---|---|
| The SDK chooses executors by name | Not built. Each client would need the loads, and moves and reassignments have no client. |
| The ledger stores a set per client | Not built. It is state that nobody deletes. |
| Neighbours on a hash ring | Not built. Arcs differ in length, so executors would be in very different numbers of sets. |
| Rendezvous hashing with bounded loads | Chosen. A delegation stores 4 bytes, and the order is computed once per client and block. |

The set has 8 executors, so a cluster of up to 8 is balanced exactly as before. A bound relative to the mean alone would scatter the first matches of
a starting cluster, whose mean is 0, so it also allows 32 delegations.

The state machine's test places 20,000 matches of 80 clients on 200 executors of 20 hosts, and requires at most 16 executors per client, all on different
hosts. The effect on a real network has not been measured.
