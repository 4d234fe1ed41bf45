# Rust SDK: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/rust-sdk.md) leaves out. The code takes precedence.

## Handles

`revoke` completes when the records are writable, also if a resume was already on its way. A token's holder cannot resume, so
`join` and its transactions wait while the delegation is resumable. Like every open, `join` fails with `Timeout` at the client's timeout.

A `resume` waits for an earlier `revoke`, and a `revoke` cancels an earlier `resume`. After its `revoke` a handle does not resume
automatically, but continues on a successor that anyone starts. While it waits for a resume, it asks the ledger before it fails a read or
rejects a transaction with `Ended`, so `submit` reports that as a `Rejected` event.

A `revoke` or a `resume` ends when it times out or its future is dropped. A request that it has started can still take effect on the delegation
that it names, but on no later successor. A `resume` fails with `outcome_unknown` if the program of its successor fails before the handle has its state.

### Replay

If the replay fails on a successor, the handle requests a checkpoint of the transactions that were replayed so far, and rolls back the rest once that
commits. The rollback's state is then the last checkpoint of that successor, which `state.delegation` names.

At half of `buffer_bytes` the handle requests a checkpoint. When the buffer is full, new transactions fail with
`BufferFull` until one commits. Nothing that was accepted is dropped, so the replay stays complete.

`BufferFull` also limits the backlog under congestion, with or without replay. Once the executor keeps applying less than is submitted, and a
transaction has waited 2 s, the handle accepts only as many as were applied in 2 s. Skip the tick, or merge it into the next one.
The limit ends when the backlog is empty. A failover or an outage sets none.
