# Bug 464: a loading sink never read its profile again

- **Found by** the independent test of history, after the only archive's address had changed.
- **Cause.** The load retried `unavailable` on its first client without a limit.
- **Fix.** It reads the profile after each such error, and starts again if that has changed, or after 600 s.
- **Test.** `history/loading-sink-ignores-new-profile`.
