# Fuzzing

`fuzz/` has these libFuzzer targets, and `model`, which `checkpoint-models.md` covers. A checksum or a signature stops random input before the decoder behind it, so
`state_files` wraps its input in a frame with a valid checksum, and `transactions` applies bodies without signatures,
on a state that has a lease and a delegation. `data_directory` does not pass the log's checksums: it covers the repair.

One run of 50 s each, with debug assertions and overflow checks and without a sanitizer, found no failure:

| Target | Inputs |
|---|---|
| `messages` | 7,258,113 |
| `operations` | 6,603,027 |
| `delta` | 4,865,113 |
| `state_files` | 1,424,083 |
| `transactions` | 308,739 |
| `data_directory` | 8,294 |

`recordings` ran 88,000 inputs without a failure. Each that reaches the archive opens a database, so it is slow.

HTTP, WebSocket and TLS are parsed by libraries. schemathesis covers the HTTP handlers.

It gives the two reads of keys ASCII only, because JSON Schema cannot state a limit in bytes. The system test `key_encoding.rs` covers the
rest with 405 keys: characters of 1 to 4 bytes, lengths on both sides of the limit, percent and JSON escapes, and each key again with an
invalid UTF-8 sequence inserted. It checks the returned key and value, or the error. It found no defect.

## The decoders of 0.2.0

`scripts/run-fuzzers` runs every target. Those in bold are new. They reuse the scripted tests' fixtures, so a message reaches the logic behind its decoder.

| New since `cc5a119c` | Target | Inputs | Edges |
|---|---|---|---|
| Change files with valid checksums, and the rows of their index | **`change_files`** | 22,231 | 4,968 |
| Corrupt segments, history queries, the stream of a past backup | `history` | 7,097 | 4,743 |
| Store rows, transfers, read sets | `state_files` | 87,624 | 6,028 |
| Recordings: chunks, catalogs, queries, pages | `recordings` | 34,083 | 8,788 |
| Liveness datagrams, gossip, and now the clock's record | `liveness` | 316,359 | 2,007 |
| Uploads from an executor, and all other requests to a leader | **`ledger_requests`** | 16,329 | 10,752 |
| Uploads between voters, previews | **`ledger_peers`** | 34,104 | 7,313 |
| Update deltas | `operations` | 2,374,923 | 1,956 |
| Messages, renewals and the other requests to an executor | **`executor_requests`** | 9,216 | 12,077 |
| Requests to a relay | **`relay_requests`** | 389,725 | 1,036 |
| Responses of relays, executors and voters in the SDK; watch parts | **`sdk`** | 80,400 | 8,114 |
| Wire 5, token 5, blocks 6 | `messages` | 916,825 | 10,208 |
| Transactions 5 | `transactions` | 21,054 | 10,544 |
| Model format 2 | `model` | 43,159 | 7,310 |
| Proxy headers, URLs, a client's WebSocket frames | `websocket` | 1,164,056 | 1,584 |
| HTTP input, on an archive that runs in the fuzzer's process | **`http`** | 82,659 | 33,861 |
| None | `delta`; `data_directory` | 3,395,401; 86,586 | 1,023; 831 |

Each target ran twice on the code of `87d9b86c`, for 5 minutes and then for 5 or 8, and found no failure. The table has the second runs.
The host's mean load was 245 to 466, so a target had well under one core, and the slow ones are far from exhausted.
The first runs showed that libFuzzer keeps a slow target's inputs at a few bytes for minutes, so the script turns that control off.

No target reaches the records of a standby's stream, an executor's grants, the rows of the recordings' database other than its own, or a relay's hub.
All come from authenticated nodes or from behind a checksum.
