# The TypeScript SDK

This page is about the first SDK, which had its own protocol logic. [sdk-abi.md](sdk-abi.md) describes what replaced it.

## A native implementation

The Rust SDK's core does no I/O, so it could run as WebAssembly. A native SDK was chosen, without building
the other: it is debuggable in a browser, needs no build step for users, and is a second implementation against which the
protocol's rules are checked. The price is logic that exists twice. Two tests guard it: both sides encode the
vectors of `crates/protocol/tests/vectors.txt`, and the benchmark's checker reads this SDK's history under faults.

## Building a tick

`bench/matches.js` drives 500 matches at 10 ticks/s, with 50 patches per tick. On a machine at a load of about 25:

| Transaction builder | p50 | p99 |
|---|---|---|
| One closure and two copies of the value per operation; one buffer per message | 2.03 ms | 44 ms |
| Operations encoded at once into one buffer, with gaps for the record indexes; one buffer per connection | 1.67 ms | 19 ms |

## A refusal that was not one

`delegate` reported `unavailable` when the ledger had granted the delegation but the executor did not answer in
time. A refusal promises that nothing changed, and here the fee was charged. The independent check found it. It
is now `outcome_unknown`, and repeating the call opens the same delegation.

## Shared buffers

On an idle machine the p99 was 10.5 ms (one run of 30 s), above the target of 10 ms. Each tick allocated three `ArrayBuffer`s. With
small arrays cut from shared 32 KiB buffers it was 6.3, 6.6 and 6.0 ms (20 s each). The collector was the suspect, and was not profiled.

## Where the two SDKs had diverged

Reading the two handles side by side found more than either test suite had. In TypeScript:

- A replay kept version guards that no longer matched, and so became a rollback.
- A replay went ahead after the application had read another writer's lost transaction, so it never learned of that loss.
- A read during a paused replay returned a state without acknowledged transactions.
- `close` discarded the executor's last answers. The ledger never shows a rejection, so such a transaction had no outcome until the
  delegation ended. The same held for a holder that an idle one displaced while it was disconnected.
- `delegate` reported a refused open as a refusal of the whole call, after the fee was paid.
- An overloaded executor's refusal reached the application, while later transactions went ahead.

In Rust, one committed transaction of another slot, such as an operator's `leasehold apply`, disabled replay for the rest of the name.

In both, `join` looked up the token's origin, which the ledger forgets 24 hours after that delegation ends, so no token opened a
long-lived successor. It now falls back to `DelegationByOrigin`.
