# Bug 233: a standby's lost echoes kept its promoted match from committing

- **Found by** an engine test, during the fix of bug 227, and then reproduced on processes.
- **Symptom.** The path from the ledger to a standby dropped packets above 1,400 bytes, and the match had 200 bytes. After the primary's death and the promotion, an applied transaction had no outcome for the 60 s of the test.
- **Cause.** A standby that suspects its primary asks a voter to echo 1,600 bytes, and repeated that until an answer came, also after the suspicion had ended. Each lost answer blocked the connection of the feed and the write credits. No read timed out, so small packets never started, and no commit left that could count as lost.
- **Fix.** Pings and echoes are sent only while a monitor waits for them (`standby/monitor.rs`). The transaction commits after 1 s.
- **Cost.** None.
- **Tests.** `stops_its_lost_echoes_after_a_promotion_and_commits`, and the case `standbys/lost-echoes-block-commits`.
