# The cost of an HTTP read

## Problem

A point read over HTTP cost a node 9 times a bare response, and a whole match 14 times. `leasehold-capacity reads` measures both as the processor time of a whole follower.

## What took the time

| Finding | Change | Gain |
|---|---|---|
| `Router::layer` boxes each layer, and a request clones every layer below it. With seven of them, allocation, cloning and dropping were a quarter of the profile. | One function has those steps, and calls the handler of `GET /v1/records` before the router. | Nearly all of the point read's 80 to 44 µs |
| Each record was copied into a `Record` with five allocations, whose field names serde escaped again. The query string was decoded into two strings per key. | `record_json.rs` writes the common form directly, and leaves private records, absent ones and held credits to serde. | A whole match fell from 123 to 76 µs, of which the first change explains 36. |

Those are single runs without link-time optimization, at a load average of 20 to 30 on 32 cores. The rest is flat: the kernel has a third, and the rounds of the read index a fifth.

## Wrong guesses

- **A listing seemed to cost 1.4 ms on one core.** A third of that was the first touch of the heap, for 256 responses in flight. Each measurement now follows a run that is not counted.
- **A watcher's message seemed to cost 3 to 3.6 times a bare `send`.** A third of the node's time was the wake-up of the receiving thread, which loopback charges to the sender. The bare sender kept its one receiver awake.
  Both now have receivers that poll every 10 ms.
- **Splitting a query without escapes directly** would save 5% of a whole match. It was not built, because `URLSearchParams` escapes every `/`.
