# Threads on a shared machine

## Problem

In `trace-struct`, the five voters use 12 of their 15 cores. Yet their 35 decoding threads are queued for a core in 54% of the time, and run in 9%. Serving 50,000 reads a second takes 2.9 cores
in 44 client threads, with context switches as the largest part, and 1.3 more for Raft and its connections.

## Workers that sleep (not kept)

An idle worker of rayon yields before it sleeps. The guess was that it so stays queued on a busy core, while a sleeping one would be woken on an idle core. The commit "Let idle execution workers sleep instead of yielding" has such a pool.

| `live-game`, one run each | Workers: running, queued | Sequencer: running, queued |
|---|---|---|
| rayon | 10%, 61% | 58%, 16% |
| A condition variable | 11%, 48% | 46%, 26% |

The guess was wrong: a wake-up does not find the idle cores either ([busy cores](busy-cores.md)), and the sequencer waited longer.

## Fewer threads, and fewer wake-ups

- `core_count` sizes a node's client threads and workers. In a heavy run, `bench` gives each voter its share of the cores and one more, which is 2 client threads and 3 workers instead of 8 and 7.
- A node with at least 6 or 12 readers in one request for a read index waits 2 or 3 ms for the next, instead of 1.
