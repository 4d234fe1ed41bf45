# Keeping one match's updates from delaying another's

A game server subscribes to many matches on one connection. One player who submitted 700,000 patches a second delayed another match on that
connection by up to 3.9 s. The updates filled the connection's output, which paused its requests, and every acknowledgement then
waited behind the megabytes in the two sockets' buffers. A token's rate limit removes that example, but an owner's busy match does the same.

These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A queue per channel on the executor, served in turn | The delay is in the socket buffers, behind that queue. They grow to megabytes, which are seconds of small updates. |
| `TCP_NOTSENT_LOWAT` as well | It bounds only the sender's buffer, and the client also reads ahead of the application. |
| Merge the updates of a subscriber that is behind | It needs no limit, but the documented promise is one update per transaction. |
| **A window per channel that the client replenishes, as in HTTP/2** | |

The window is 128 KiB, and an update counts 128 bytes more than its write set. So at most about 1,000 small updates of one match are ahead of another's
acknowledgement. A channel's other messages queue behind its updates, which keeps their order. When the queues overflow, only the longest channel
is closed, where the whole connection was before.

The cost is one small request per 64 KiB, and a limit of one window per round trip for a subscription: 1.3 MB/s at 100 ms.
