# The drivers, read against their libraries

The simulator runs the protocol logic, but not the threads, files and sockets around it. This is a reading of
those drivers. Nothing was measured, and only the two fixes were run, as unit tests.

## What was read against what

| Code | Against | Checked |
|---|---|---|
| `consensus` | raft 0.7.0 source: `become_leader`, `hup`, `restore`, `load_state`, `maybe_send_append`, `maybe_commit_by_vote`, `slice`, `maybe_persist`, `maybe_persist_snap` | Their assertions hold with asynchronous writes. Votes and append responses wait for the sync. `Log::entries` may answer the scan for membership changes with no entries. |
| `replication` | The semantics of `fdatasync`, `rename`, `unlink` and `ftruncate` | A new segment, a renamed snapshot and each unlink have a directory sync. The log is synced before its snapshot is installed. A failed write or sync is never retried or acknowledged. Short writes are continued. |
| `executor/src/server` | rustls 0.23.49 source (`read_tls`), tungstenite 0.29.0 source (`read_frame`), edge-triggered epoll | The self-fence's clock is `CLOCK_BOOTTIME`, read after the socket. Plaintext is drained before each `read_tls`. |
| `net`, `ledger`, `client/src/driver` | The cancellation, flush and waker rules of tokio, without its source | `read_frame` is cancel-safe. TLS output is flushed. A request is never served from an older view. No panic was found that a client's input reaches. |

Of `ledger/src/http`, the connection, WebSocket, stream, record and transaction code was read, and the other handlers were not.

A second reading used the source of raft 0.7.0 (`step`, `handle_append_entries`, `handle_append_response`, `handle_heartbeat`,
`handle_transfer_leader`, `tick_heartbeat`, `maybe_append`), of tokio (`read_buf`, `split`) and of tokio-rustls (`poll_write_vectored`), and found
no mismatch with them. It did find that a voter could campaign while its application loaded a snapshot: see `restart-rules.md`. After a failed
`fdatasync`, Linux may keep the pages and mark them clean, so the restarted node can read entries that its disk lacks. That is an old disk.

A third reading covered TLS, with the source of rustls 0.23.49, tokio-rustls 0.26.6, rustls-webpki 0.103.17 and rcgen. It found two mismatches, the last two below.

| Topic | Source | Result |
|---|---|---|
| Buffer limits | `read_tls`, `prepare_read`, `send_appdata_encrypt` | The executor lifts only the limit on output, and drains it after each write. Input is one record, or 64 KiB of an incomplete handshake message. That is bounded per connection, but outside the executor's memory count and frame timeout. |
| close_notify | `process_alert`, `check_no_bytes_state` | The executor sends none. `FrameReader` takes the resulting `UnexpectedEof` as the end, and lengths reveal truncation. |
| Output after an error | `process_new_packets`, `send_fatal_alert`, `PlaintextSink::write`, `read_io` | The error is permanent, and the executor flushes the alert. Later writes fail and send nothing. |
| Client certificates | `check_eku`, `KeyUsage::client_auth` | An executor's certificate lists only server authentication, so it is refused. One with no usage list would pass, but `init` issues none. No certificate is bound to a node index. |
| Validity | rcgen's `CertificateParams::default` | The default is 1975 to 4096. rustls does not check the dates of the authority. |
| Resumption | The server's builder, `attempt_tls13_ticket_decryption` | No ticket is issued, so none resumes. Early data and half-RTT data are off. |
| Key updates | `send_plaintext`, `handle_key_update` | After 2^24 records, a write renews its key and continues. The answer to a peer's request precedes the next record. Neither needs a call from the driver. |

## Fixed

1. **Clients could take every file descriptor.** A node raises its soft `RLIMIT_NOFILE`, but nothing compared the hard
   limit with `max_connections` (2 x 8,192 on a ledger node). Under a hard limit of 4,096, idle anonymous connections
   would make the next log segment or snapshot fail with `EMFILE`, which stops the node, and would keep an executor from
   reconnecting to a voter. The public listeners now leave 512 descriptors.
2. **A WebSocket ping reset the executor's count of an incomplete message.** tungstenite returns control frames between
   fragments. The fragments, up to 1 MiB per connection, then had no timeout and did not count toward the 512 MiB limit.
3. **tungstenite's buffers kept the capacity of the largest message in each direction,** and no limit counted it: see
   `listener-limits.md`.
4. **The reserve was not a strict bound.** The peer listener accepted 1,024 connections, and each HTTP submission on a follower
   opens one to the leader. The first now takes half of the reserve, and the second is counted with the public listeners.
5. **A frame's header alone took its share of the `FrameBudget`:** see `listener-limits.md`.
6. **Frequent restarts kept old log segments forever:** see `raft-log.md`.
7. **The executor ignored close_notify.** rustls then discards all input, so a client that waited for the server to close kept its
   connection and channels, and received heartbeats. The executor now answers the earlier requests and closes.
8. **Certificates were not valid before 1975,** so a node whose wall clock was reset to the Unix epoch refused every peer. New ones start in 1970.

## Two changes of the simulator after failing seeds

Both diffs were read, and the seeds were not run again. Neither changes a check or a limit.

- `43ca794` keeps a voter down until its last pending restart, and lets a power loss include a voter that is already down.
  It removes one accidental fault: a running leader that its peers reach and the executors do not. That fault then expired
  the leases of running executors. Followers now forward commits, and the simulator has a fault of its own for it.
- `f110b27` limits the workload's `Close` to the writes of one transaction, and the rest follow in later ones. The liveness
  check still applies. The limit also shortens these batches under the default budget, where a write holds 64 delegations.
