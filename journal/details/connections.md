# Connections: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/connections.md) leaves out. The code takes precedence.

## Connections that a client holds

| To | When |
|---|---|
| An executor | Two, shared by all handles on it, until 10 s after the last one left. A handle can ask for its own. |
| Ledger nodes, for requests | Until 10 s after the application's last read or transaction, or 0.5 s after a handle's own lookup. A player holds none while it plays. |
| Ledger nodes, for watches | From the first watch until the last one ends. |

On a connection whose round trip exceeds 3 ms, writes are a third of the round trip apart, and at most 3 to 4 ms, so that
transactions share packets. A transaction on an otherwise idle connection leaves at once.

## Slow links

Only silence times out. While a large response is arriving, the timeouts of the opens, reads, watches and replays behind it do not run,
and no read is repeated on another node. Of the copies of a read that were already sent, only the most advanced download continues.
Executors and ledger nodes report the bytes that they read, so an upload counts too. A ledger request whose transfer is interrupted loses that extra time, and so ends with an error if every attempt is.

A request must arrive at 4 KiB/s or more, and a ledger transaction within 40 s, after which it has expired. One that takes over 10 s is uploaded twice.
Unanswered transactions of 16 KiB or more let their node be silent for 1 s longer per 16 KiB, before the client reconnects or [relays](#an-unreachable-leader).
Together they add at most 5 s. One transaction alone, or transactions that are sent again, add up to 15 s, because a proxy that forwards only whole WebSocket frames hides the progress of an upload.
A ledger node closes a connection whose client accepts no byte for 10 s.

| Without | The client waits | Then it |
|---|---|---|
| Any byte from a ledger node after a probe | 3 s; up to 12 s if established connections keep falling silent | Reconnects |
| A block of a watch | 1.2 s, doubling to 4.8 s | Moves the watch to another node. At the second timeout in a row it also probes the others, and at the third it takes one that answered. In an outage the watch waits. |
| Room for a watch: a node serves 1,024 per connection | 10 s | Fails the watch with `overloaded`. Use more clients for over 4,000 watches. |

## Stalled connections

A connection to an executor is stalled after 1.25 s without progress in one direction. The client then holds its transactions, or all requests if it receives nothing,
and opens one more connection. Whichever of the two works first is used, so a connection that a middlebox dropped silently
is replaced after about 1.5 s, and a congested one is kept.

After a stall, a reconnect, a resume or an `overloaded` answer, each handle sends its backlog with a window of 512 bytes. The window
doubles at most every 200 ms, and only while the executor acknowledges.

A browser delays the timers of a hidden page, but not its input. A client pings in answer to input, so its match stays alive at any timer
rate. With one timer a second, it notices a stall after about 3 s. With timers over 10 s apart, it does so at the next timer or call.

| Retry | Shared by | Delay, plus up to 50% of jitter |
|---|---|---|
| A connection to a ledger node | All requests, or all watches | 0.1 s, doubling to 1.2 s |
| A connection to an executor | All handles on it | None, then 0.05 s, doubling to 0.8 s |
| A new connection beside a stalled one | All handles on that executor | 0.8 s, doubling to 3.2 s |
| A resume that was refused with `overloaded` | All handles with the same placement | The ledger's retry time, and at least 0.2 s, doubling to 1.6 s |

Browsers delay new WebSockets after failed ones. So after two failures the TypeScript SDK retries with HTTP requests to the same URL, until one gets a response. If the next
WebSocket fails too, only a node's own response counts. A page whose `connect-src` forbids them retries with WebSockets, which Firefox can delay by up to a minute.

## A failover

The primary tells each handle which executor is its standby. When an answer is 150 ms late, a heartbeat is missing or the connection ends,
the client connects to that standby, which announces its promotion as soon as the ledger has committed it. The handle then opens there, and
sends only what the standby lacks. It needs no connection to the ledger, and asks the ledger only if a second passes without an announcement.
Once the standby serves it, the handle reports `failed_over`, which neither a reconnect nor a rollback causes.

## An unreachable leader

Transactions go to the ledger's leader. If that has not answered a client for 1 s, while the other nodes show that it commits blocks,
the client sends them through another voter until the leader answers again. If that voter has lost the leader too, the client takes the next. A relayed refusal is as final as a direct one.

## An unreachable executor

A dead executor loses its lease. One that keeps its lease, but that no writer can reach, hands the records back instead:

1. An owner's handle that no connection has served for 3 s reports that to the ledger, and repeats it every 8 s. A player's handle, and an owner's
   while blocks are slow, does so every 2 s and without a write. The report ends nothing. Turning `auto_revoke` off stops the reports of that handle, and
   the ledger ignores those of the holders of every token that the handle issues.
2. The executor revokes a reported delegation once it has heard from none of its writers for 4 s. An idle writer pings about once a
   second, so one client's broken path does not end a match that others are in. Observers do not count.
3. The executor sends a final checkpoint. The delegation is then `returned` with the reason `revoked`, and resumable, and nothing is
   rolled back. If the checkpoint does not commit within a lease's TTL, or sooner while blocks are slow, the delegation reverts, and the executor [recovers](../../docs/reference/delegations.md#recovery) it.
4. If a writer returns before either, the executor withdraws its revoke, and the match continues. An owner's or administrator's revoke is final.

A delegation with a [standby](../../docs/reference/standby.md) or `reassign` moves to another executor instead, and is revoked only if that takes over 1.6 s, blocks are slow, or
no writer reaches the successor either. A connection that opens a delegation but carries none of its transactions does not count as served.
From 1.7 s of silence on, a delegation's checkpoint precedes all others on the executor's link to the ledger, and leaves any unsent commit that it shares with them.

While commits are late, or such a checkpoint waits for a slow link, an executor on Linux slows each client connection that has 4 KiB of unsent or lost bytes to 3 kB/s.
As long as it slows any, it also resets closed connections, and admits snapshots above 2 KiB at 32 kB/s in total. All this ends 2 s after the cause.

For 60 s, the client places its new delegations and its resumes on other executors.

A report names only the client's own delegations, with one exception. If `writes_per_s` or `max_delegations_per_write` is so low that
the ledger takes fewer delegations per second than by default, a list could take too long. When more than 64 handles then lose one
executor, the report covers all of the owner's delegations on that lease, also those that have no writer.
Revokes and their withdrawals then name ranges of delegation numbers, and may wait a few seconds until a range needs few exceptions.
