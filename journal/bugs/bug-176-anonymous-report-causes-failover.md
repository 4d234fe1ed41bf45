# Bug 176: a report without a token could cause a failover

- **Found by** a review of the code, and reproduced in the engine's tests.
- **Symptom.** Anyone who reached a standby could send `ReportSilence`. If the group's writers needed over 350 ms to answer the primary's probe, the standby took over, as often as every 10 s, and left the group unprotected each time.
- **Cause.** A standby does not know the owners' keys, so it checked nothing.
- **Fix.** The primary derives a key for each term of a group. It tells the channels that it has admitted and, in its heartbeats, the standby, which ignores a report without it.
- **Cost.** Up to 11 bytes in each heartbeat.
- **Test.** `ignores_reports_of_silence_without_the_report_key`.
