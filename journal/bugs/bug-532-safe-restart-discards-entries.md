# Bug 532: a "safe" restart of an executor discarded entries that no archive had

- **Found by** the independent test of the operator's tools: with the only archive stopped, `manage restart` lost a whole recording.
- **Cause.** `status` ignored the archives, and the drain waited only 10 s for one.
- **Fix.** No executor is safe while the profile has archives and none answers. The drain waits 5 minutes, or until `stop_timeout` (bug 389).
- **Rejected.** A drain without a timeout would never end after the last archive was removed.
- **Test.** `no_executor_is_safe_to_restart_while_all_archives_are_down`, and the case `recordings/safe-restart-discards-unarchived-entries`.
- **Cost.** While all archives are down, only `manage install` restarts an executor.
