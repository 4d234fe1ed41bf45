# Partitions without proxies

## Problem

In `live-game`, six proxy threads used 4.3 to 5.1 cores, nearly all in the kernel, so that one executor could be isolated for 10 s. Each had a dedicated core, which left
the five ledger nodes 9 of 32 ([where the time goes](where-the-time-goes.md)). The traffic is small packets: the ticks, their copies to the standbys, and both acknowledgements.

## Options

| Option | Result |
|---|---|
| `splice` in the proxies | Not built. It saves copies, but the time goes to a second trip through TCP for each packet. |
| Proxies only for the executors that will be cut | Not built. `executor_busiest` is chosen at the time of the fault. |
| A firewall, network namespaces or a socket map | They need root, or user namespaces. |
| A switch in the executor that drops packets | The released binary would need a way to cut itself off. |
| **Socket filters, attached from outside** | Chosen. Nothing runs until a partition begins. |

The harness duplicates each TCP socket of an executor with `pidfd_getfd`, which a parent may do without privileges, and attaches a classic BPF filter. It does the same for its own
sockets, which are the clients'. A connected socket drops everything. A listener drops by source address, since each executor connects from an address of its own.
The scan repeats every 100 ms during a partition, for connections that were waiting for `accept` and for restarted executors.

The links to the ledger keep their proxies, which also carry the UDP probes. They have few packets, and their threads no longer reach the profile's threshold of 0.25 cores.

## Differences from a proxy

| | Proxy | Filter |
|---|---|---|
| A new connection during the cut | Connects, and is silent | Times out |
| After the cut | Delivers at once | Delivers at TCP's next retransmission. A socket that was closed during the cut keeps its filter. |
| One direction, delays, bandwidth, relays | Yes | No |
| A container with the default seccomp profile | Yes | No |

So `bench` uses filters only with at least four generator threads, symmetric cuts, and a system that allows them. Every other run and test has the proxies, as before.

## Gain

The ledger nodes get 15 cores instead of 9. [Where the time goes](where-the-time-goes.md#giving-the-cores-back) has the runs.
