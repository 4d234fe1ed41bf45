# Watches on their own threads

## Problem

Every block wakes every watch of a node at once. They ran on the threads that serve reads, and each built and encoded its own event, so a
read waited behind all of them. Unread events also counted toward the memory for large responses, so watchers could make a read fail.

## Options

| Option | Verdict |
|---|---|
| A semaphore around each watch's turn | Not built. The socket write happens after the permit is released, and one large event still blocks a thread that may own the I/O driver. |
| Encode on a worker pool, and write from the reads' threads | Not built. With 4,000 small events the writes are the cost. |
| Move the connection's task to another pool | Chosen. One mechanism serves TCP, WebSocket and event streams, and replaces the move of executors' connections. |

A connection that both reads and watches is served by the watch threads, so the SDK gives watches a connection of their own. HTTP watches
with one filter also share each encoded event, which bounds the memory of 200 stalled watches at one copy instead of 200.

## Result

Local reads over HTTP at 500 a second, open loop, for 6 s, on a follower of a `dev` cluster. The machine was busy, and the new build was a debug
build. Two alternating runs each. The two changes were measured only together.

| p99 read | `a4b9bbc` | New |
|---|---|---|
| 4,000 watches that read one prefix | 32 and 61 ms | 4.5 and 7.4 ms |
| 200 watches that never read, during 3 MB of writes per block | 819 and 759 ms | 22 and 29 ms |

The first attempt to reproduce this showed nothing: its closed loop sent one read per stall, and its writes were above the size limit and failed.
