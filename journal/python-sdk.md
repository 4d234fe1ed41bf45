# The Python SDK

A Python backend could read over HTTP, but not sign a write. The SDK uses ctypes on the C library. PyO3 was not tried: it needs a second binding and a second native build for each platform.

## Where events are dispatched

The library offers only a blocking poll, so some thread has to wait in it.

| Option | Result |
|---|---|
| The thread decodes each event and queues it on the loop | The prototype. A blocked loop lets that queue grow without limit, past the library's own bound on unread updates. |
| The thread dispatches under a lock, as in C# | Not built. Futures may only be completed on the loop, so each event would cross threads anyway. |
| A descriptor that signals readiness | Not built. It needs a new function for each system, and the default loop on Windows cannot watch one. |
| The thread passes one event, and pauses while the loop dispatches it and up to 64 more | Chosen. The tables need no lock, and unread events stay in the library. |

## Cancellation

asyncio can cancel a task after its future has a result, which then gets lost.

- A stream keeps its pending call across cancelled waits. The first version awaited even a completed call, so a reader that always cancelled after one step never advanced.
- A cancelled `delegate` whose result had been polled looked like a disposed handle, and kept its fees (bug 300). The ABI's `disown` reports it.

## Cost

Three runs on 32 cores with a load of 28 to 55, alternately, with 300 matches at 10 ticks a second and without LTO:

| | Processor time | Median latency |
|---|---|---|
| An update of 51 records | 108 µs (C#: 34 to 37, TypeScript: 52 to 65) | |
| A transaction of 1 record | 14 to 17 µs | 129 to 201 µs |
| A transaction of 51 records | 60 to 75 µs | 170 to 282 µs |
