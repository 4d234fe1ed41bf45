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
