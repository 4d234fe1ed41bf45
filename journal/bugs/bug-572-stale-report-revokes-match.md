# Bug 572: an old report revoked a match whose writers had closed their handles

- **Found by** the independent test of the core: `revokes/stale-report-revokes-released-match`.
- **Cause.** A report lasts 12 s, and the executor took the silence after a release for a broken path.
- **Fix.** It drops a report if a writer has released its slot since, and no writer has a channel. One that is still cut off repeats its report.
- **Tests.** `drops_a_report_when_the_last_writer_releases_its_slot`, and the case.
