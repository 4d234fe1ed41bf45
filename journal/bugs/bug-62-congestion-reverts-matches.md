# Bug 62: automatic revokes reverted matches under congestion

- **Found by** the independent test of histories, and the test of the known limits.
- **Symptom.** With packet loss on an executor's link, over half of its matches reverted, also with standbys, although each had only 8 kB to commit. With a slow link to the ledger, a received `finish` was rolled back.
- **Cause.** Uploads left in order, so a final checkpoint waited behind periodic ones. And the connection to the ledger had one flow's share of the link. The rest went to backlogs for clients, to closed connections that the kernel kept retransmitting, and to the snapshots for the connections that replaced them.
- **Fix.** After 1.7 s of silence a delegation's checkpoint is due at once, gets credit, and overtakes other uploads. While commits are late, backlogged client connections are paced to 3 kB/s, closed ones are reset, and large snapshots are paced. A revoked delegation whose upload is too slow is handed to its standby. The revoke is not postponed.
- **What failed.** Priority on the ledger connection alone was enough at two thirds of the offered rate, and left 20 to 29 of 40 reverts at a tenth of it. Pacing the backlogged connections as well left 15 to 36. The resets and the paced snapshots, added together, removed the rest.
- **With standbys.** That left reverts in 7 of 14 runs with `--standby`, on a busy machine. A trace of the uploads and of `ss` showed three causes:
  - After an expiry, 20 checkpoints of 8 kB shared one commit. Two connections timed out, the second with 140 of its 160 kB sent, and each time the upload started again. The final checkpoints waited for it, and then shared a commit too. Now a commit with several checkpoints has at most 0.2 s of a slow link, and 16 KiB after an expiry.
  - Client connections used the whole link to retransmit snapshots, and were not paced, because only unsent bytes counted as a backlog. Lost ones now count too.
  - Copies to new standbys took up to half of the link. They now wait while a checkpoint with a deadline competes for it.
- **Behind other matches.** In seed 336 of the independent check, a silent match's checkpoint was already queued in a commit with 16 to 196 kB of others, all of which had to arrive first. A commit whose last part has never been sent cannot be included, so the executor now withdraws it, and packs the checkpoints with a deadline apart from all others, in commits that stay valid for a slow link.
- **Cost.** Under such congestion clients wait longer, and a client with a backlog is also slowed when only the path to the ledger is bad. A delegation without a standby stays unprotected for longer.
- **A final checkpoint that needs longer than about 8 s** still misses the deadline, because P4 takes precedence. The executor then [recovers](../recovery.md) it. That of `revokes/received-finish-is-rolled-back` needs 12 s.
- **Runs.** On a busy machine, `scripts/check-congestion` reverted nothing with `QUEUE_MS` of 10, 50 and 300, with and without standbys, in one run each. The case with `--standby`, whose link has under a tenth of the offered rate, then passed 6 of 6 runs.
- **Tests.** `crates/executor/tests/engine/unreachable.rs` and `recovery.rs`; the case `revokes/auto-revoke-under-lossy-congestion`. The independent check no longer excuses a revert under congestion.
