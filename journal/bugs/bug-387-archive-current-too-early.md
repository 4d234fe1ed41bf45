# Bug 387: an archive counted as current while it replayed the log

- **Found by** the independent test of audiences: two "safe" disk replacements lost all recordings.
- **Cause.** The first round of the copier ran at the first replayed block, found no gap, and set the flag for good. A later lag did not clear it either.
- **Fix.** A round counts only if it began at a height that the voters reported after the start, after a loss of blocks or after 5 s without a block. After that, a recording whose gaps have grown more than 3 blocks ago makes the archive not current until they are filled or every peer has answered (`repairs.rs`). An archive without gaps needs no peer. `status`, `/readyz/current`, `manage` and the dashboard all use that flag.
- **Further sites.** An archive that skipped blocks merged only the catalogs of the peers that it listed then, so the file `catalog-peers` now names those, and a later peer is asked too. `can_stop_archive` now also protects an archive that is not serving. It still ignores `oldest_height` and `oldest_backup_height`: a copy starts at the peer's oldest view, blocks are not copied at all, and nothing fills an older past later, so such a test would block restarts for days. The local cluster's `check_history` only waits for readiness, and permits no stop.
- **Short lags.** Current allows a lag of 3 blocks, and gaps in 3 more. So after a short pause, `status --wait-until-safe` passed while the other archive lacked the newest recordings, and `reconnected-archive-counts-as-current` failed 4 of 8 runs. The command now accepts only an answer from 8 block times after its start, and the case passed 10 of 10. The column of plain `status` still ignores those blocks.
- **Test.** `an_archive_is_not_current_while_it_replays_or_has_not_asked_for_a_gap`, `a_current_archive_has_every_recording_while_archives_are_wiped_replaced_and_added`, and the cases `history/replaying-archive-counts-as-current` and `recordings/reconnected-archive-counts-as-current`.
- **Cost.** One read from a voter per start, and 3.2 s per wait for an archive. While no archive is current, only `manage install` restarts one.
