# Fuzzing

`fuzz/` has six libFuzzer targets. A checksum or a signature stops random input before the decoder behind it, so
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

HTTP, WebSocket and TLS are parsed by libraries. schemathesis covers the HTTP handlers.
