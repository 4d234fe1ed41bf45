# Expiry by the voters' connected clock

## Problem

Only the leader measured an executor's silence, and only between blocks. It could not tell a slow block from an outage, so it counted a part of each gap by
heuristics, and a new leader started from zero. That left bugs [61](bugs/bug-61-slow-disks-delay-revert.md), [95](bugs/bug-95-restarted-voter-disturbs-election.md) and [205](bugs/bug-205-repeated-pauses-expire-leases.md).

## Design

| Value | Meaning | Needed for |
|---|---|---|
| Connected clock | Runs on a recovered voter that is not paused, and exchanges gossip both ways with two others | P5: an outage is no silence |
| Contact | That clock at a lease's last commit, demand, upload, status request or echoed probe | P4 and P5 |
| Elapsed height | The greatest height that some voter has had published for a TTL, on its monotonic clock and on the connected one | P2 |

The voters keep the maximum of each. A lease expires early if its contact is a TTL old **and** its self-fence has passed:

1. Only an included commit or the registration moves the fence, to less than a TTL after its transmission, at 1% drift on both clocks.
2. Each is in a block up to the lease's `renewal_height`, which the leader reads from the open block. So it was sent before that height was published.
3. So the fence has passed once `renewal_height` has elapsed. It has also passed a TTL after both the term's start and the last commit's arrival, which saves two slow blocks.

An automatic revoke ends once its height has elapsed: the fence moves only in feed order, so an executor has seen the revoke or is past its fence.
That argument holds for an owner's revoke too ([bug 61](bugs/bug-61-slow-disks-delay-revert.md#revokes)).

## Options

| Option | Result |
|---|---|
| Gossip by UDP, as first designed | Not built. Voters have no keys but their certificates. With UDP blocked for one follower, an executor that reaches only that follower would look silent during any long block. And datagrams can flow where Raft's connections do not. Gossip therefore uses the peers' control connection, and bypasses the queue of entries. With 20% loss its worst round was 13.0 s in 30, against 10.0 s in the UDP prototype's 5. |
| A clock that runs on a voter that hears two others | A voter that only hears runs its clock through an outage, and reaches no executor. When it returns, the maximum makes every lease silent. So gossip says whom its sender hears. |
| Every contact in every message | 2 to 5 kB with 1,200 leases, 40 times a second, on the connection of the heartbeats. A message now has 128 contacts. So a clock can arrive before its contacts, and a voter whose clock has jumped by over 500 ms judges no lease for 2 s. |
| A contact for every lease from its first sight | A restarted voter would reset a dead lease's silence for all. It now first waits those 2 s. |
| Signed echoes | 1,000 verifications a second, and one for each forged datagram. The executor instead gives each voter a MAC key over its connection. |
| An echo in each status request | The request already proves a round trip, so its arrival is the contact. It counts also while a renewal is overdue, because that executor is healthy by P5's definition. |
| No echo while the renewal is overdue | The voter would stop probing just when bug 205 needs it. The echo omits the clock instead. |
| The executor's listening port for UDP | An ephemeral port needs no rule in a stateful firewall or a NAT. The executor sends to its connection's remote address, so no datagram bypasses a proxy. |
| An elapsed height by the monotonic clock alone | An outage would end every automatic revoke in the first block after it. |

A first version let the state accept an expiry only after the block of the last commit. That refused the expiry by height of a lease whose stale renewal was in the same block, which an engine test showed.

## Measured

Five runs of each case, on a host with a load average above 100 on 32 cores. The earlier figures are those of the bug reports and of the prototype's baseline.

| Case in `tests/cases/leases` | Before | Now |
|---|---|---|
| `blocks-above-4-s-delay-revert` | 26.6 s | 13.8 s |
| `uneven-blocks-delay-revert` | 16.5 s | 6.4 to 6.5 s |
| `repeated-elections-delay-revert`, five rounds per run | Up to 17.1 s | 6.5 to 13.0 s |
| `repeated-ledger-freezes-expire-leases` | A revert in 1 of 8 runs, pauses of up to 43 s | None, up to 7.3 s |
| `blocked-udp`, with syncs of 4.2 s | | 12.8 to 13.0 s, and no healthy revert |

## What remains

- The bound is the TTL and two blocks, so blocks above 4.5 s exceed it. A new leader knows no arrival times, so it waits for the elapsed height, which adds up to two more blocks.
- A restart of all voters loses up to 2 s of silence, once ([bug 311](bugs/bug-311-repeated-outages-delay-revert.md)).
- With slow blocks, an executor that gets status answers but no commit through expires only by height.
- With UDP blocked, [TCP probes](bugs/bug-205-repeated-pauses-expire-leases.md#without-udp) detect the end of a pause. `LeaseholdProbesBlocked` fires only if no voter's probes arrive.
- A restarted voter probes an executor only once that has reconnected, which it does when its feed stalls.
- The simulator's connections have no retransmission backoff, so only scripted tests and the case cover the replacement of a connection after a pause.
