# Bug 449: spectators that did not read exhausted a relay's memory

- **Found by** the independent test of guards: `relays/unread-snapshots-exhaust-relay-memory`.
- **Cause.** Each socket encoded its own copy of the whole snapshot, and an attached connection had no deadline.
- **Fix.** A socket keeps a large payload by reference, and encodes 16 kB at a time. All that open or read at one position share it. A snapshot counts as backlog after a minute, so that its spectator is interrupted, and dropped a minute later. The case's peak fell from 3.6 GiB to 256 MiB.
- **Tests.** `keeps_a_shared_payload_by_reference_and_all_payloads_in_order` and `spectator_that_does_not_read_its_snapshot_is_too_slow`.
- **Cost.** A large opening takes more writes. Stalled spectators still retain one snapshot per distinct position, for two minutes.
