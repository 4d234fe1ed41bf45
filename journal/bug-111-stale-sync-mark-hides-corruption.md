# Bug 111: a stale sync-mark, or a bad last sector, turns corruption of synced entries into a silent loss

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** A write commits on three voters. Power loss returns the unsynced `sync-mark` to its state of 2 s earlier (the script checks by strace that it was not synced), and one bit of the entry is inverted. The voters cut their logs as torn, and the chain continues: a linearizable read gives the older value, and all five stay healthy. `--last-sector` gives the same without a stale mark: the log's last 4 KiB are zeroed, so the marked record is unreadable too.
- **Cause.** replication/src/storage/open.rs:159 reports corruption only if the marked record is valid and follows; the mark is rarely synced (sync_mark.rs). The synced `published-digest` names a later index than the log has, but ledger/src/node.rs:61 never compares them.
- **Open.** Fix idea, untried: a log that ends before the published position, or before the mark, counts as corrupt.
- **Test.** The case `consensus/stale-sync-mark-hides-corruption`.
