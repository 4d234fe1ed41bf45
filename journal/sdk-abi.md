# One ABI for every SDK

The TypeScript SDK had its own protocol logic, and had drifted from the Rust SDK: a revoke could leave records locked, a
token could be born expired, and five behaviours were documented as different. C and C# would have made four copies.

## What the ABI wraps

| Option | Result |
|---|---|
| The sans-IO `Core` | Not built. `attach`, `join`, watches with backpressure, the outcome feed, `resolve_transaction` and token issue are loops above `Core`, so each would have been written a second time as a state machine. |
| The Rust SDK's async API, polled from a `FuturesUnordered` | Chosen. It needs only tokio's `sync` feature, and a `Host` for the clock and the sockets. A new request is one match arm. |

The same choice lets the shared library keep the Rust SDK's sockets and TLS on a background thread, so C and C# have no network code.

## How values cross it

JSON has no bytes and no 64-bit integers, C has no parser for it, and neither has netstandard2.1. MessagePack needs a codec in each
language. A function per request needs code in each language for every field. Instead, requests and results are trees that the
host builds and walks through 18 functions. The trees are written out field by field in `views`, not derived with serde, so a change of
the wire format does not change a public name.

The hot path has no tree. A transaction is one byte string with its keys as text, which the ABI resolves through a table per handle,
and an acknowledgement is a fixed struct.

## The size of the module

The prototype with `Core` alone was 355 kB. With the async API and the views it was 606 kB, so the guess that the layer above `Core` is small was wrong.

| Step | Module | Bundle with brotli |
|---|---|---|
| `opt-level = "z"`, inlined as a string with `\x` escapes | 606 kB | 235 kB |
| Without ed25519's precomputed tables, which do not compress | 579 kB | 201 kB |
| `--compress-relocations`; bytes mapped to ASCII by frequency | about 540 kB | 187 kB |
| The core's connection handling grew | 594 kB | 201 kB |
| Operands in five streams of their own; SHA-512 without unrolling | 583 kB | 185 kB |
| Standbys, changing keys and programs | not recorded | 206 kB |
| Ten types of `BTreeMap` replaced by hash maps, which share most of their code | 615 kB | 197 kB |
| Read filters, and the handling of panics | not recorded | 202 kB |
| Boxed values in the remaining ordered maps, and a heapsort in place of the library's sorts | not recorded | 196 kB |
| Private and temporary records; the data section as plain text, and two more streams of operands | 620 kB | 200 kB |
| Batches of new delegations | not recorded | 202 kB |
| Natural alignments omitted (1.4 kB); call targets (0.9 kB) and 64-bit constants (0.5 kB) back among the opcodes; offsets of loads and stores apart (0.7 kB) | not recorded | 199 kB |
| One boxed future for all queries and one for all submissions, and no clone of a B-tree (1.2 kB, included above); no inlining of stack frames above 96 bytes (5.4 kB) | not recorded | 194 kB |

For the 579 kB module, which brotli alone reduces to 178 kB, base64 gave 236 kB and the frequency mapping 183 kB. Raw UTF-8 gave 180 kB, but
bundlers escape it. Separating the operands is worth 14 kB with brotli and 33 kB with gzip, and the indexes of locals are half of that. SIMD copies would
save 4 kB, but need Safari 16.4. What did not pay: `wasm-opt -Oz` (2 kB with brotli, for a 104 MB build dependency), a lower inlining threshold (2 to 19 kB
worse), and xz with a decoder in the bundle (171 kB before base64 and the decoder). Nor did LLVM's hoisting and sinking, or turning off its jump threading and two loop passes.

The lengths of the 2,463 functions did not compress. A mark at each function's end replaces them, which saved 4.4 kB. A second alphabet for the operands, and a stream for the labels of `br_if`, saved over 1 kB more. A stream for the indexes of called functions, and merged streams of offsets or locals, were 0.2 to 1.8 kB worse.

LLVM inlines every function that has one caller, even at `opt-level = "z"`, which made functions of 25 kB. Their large frames give equal code different offsets and locals.
Limits of 32, 96 and 256 bytes on an inlined frame saved 3.7, 5.6 and 4.2 kB of the compressed module, while the uncompressed bundle grew by 8 kB at 96.

### The limit is 230 kB

Seats took the bundle from 199 to 204 kB, and history, presence, deltas and relays each need as much. These did not make that room, so the documented limit rose from 200 kB. One build each, against a module of 191.8 kB:

| Option | Change | Why not |
|---|---|---|
| `-max-store-memcpy=1`, which copies structs with `memory.copy` | -4.3 kB | A call into the engine for each small copy, on the hot path. Its cost was not measured. |
| No strength reduction, partial redundancy elimination or hoisting | -2 kB | Too little for slower loops |
| The IR outliner, merged functions, other inlining costs, SIMD | 0 to +4 kB | |
| Context mixing and an arithmetic coder in place of the five streams | -10 kB | Its model took 760 ms on a busy host, against 35 ms. |

The largest parts of the code are the decoders (73 kB uncompressed), the asynchronous API (54 kB) and its C calls (44 kB). An entry point for players, without signing and the owner's calls, was not tried.

## Progress on a slow link

A browser shows nothing of a WebSocket message until all of it has arrived, so a 448 KiB snapshot at 768 kbit/s looked like 5 s of silence.
Servers now send the length-prefixed stream in messages of at most 8 KiB. The core already handled partial frames, so no protocol message was added.

## The cost of the hot path

`bench/matches.js 500 8`, each SDK against its own release build, alternately, on a shared machine whose load fell from 70 to 36 meanwhile:

| SDK | p50, ms | p99, ms | CPU per tick, µs |
|---|---|---|---|
| With its own protocol logic | 1.45, 1.09, 1.00 | 15.8, 5.8, 4.7 | 77, 89, 85 |
| On the core | 1.43, 1.07, 1.03 | 19.6, 5.2, 4.6 | 83, 86, 78 |

The medians do not differ beyond the noise, although every key now crosses the ABI as text.
