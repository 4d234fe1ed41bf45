# Bug 48: matches moved for ever between two executors

- **Found by** the independent test of executors and checkpoints.
- **Symptom.** With two executors that no client reached, or that could not load a program, a match with `reassign` or a standby alternated between them, and its records stayed locked.
- **Cause.** Each executor moved it without knowing that it had just been moved. Placement only preferred the executors on which a program had not failed.
- **Fix.** A successor whose writers fall silent within its first 4 s is revoked, not moved. From block version 5, a move after a host's failure excludes every lease on which the match has failed, and ends after 16.
- **Cost.** After two unreachable executors, a match is resumable even if a third would have served it. `auto_resume` then avoids both.
- **Tests.** `revokes_the_successor_of_a_move_if_no_writer_reaches_that_either`, `leaves_a_match_resumable_once_no_host_can_run_its_program`; the cases `standbys/unreachable-matches-move-for-ever` and `programs/unloadable-program-moves-for-ever`.
