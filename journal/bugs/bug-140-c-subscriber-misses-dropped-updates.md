# Bug 140: a lagging C subscriber kept an old state after the finish

- **Found by** the independent test of clients.
- **Symptom.** It ended at sequence 1,119 of 1,501 without a notice.
- **Cause.** That of bug 114: once the match had ended, nothing announced the missed updates.
- **Fix.** That of bug 114.
- **Tests.** The case `sdks/c-subscriber-misses-dropped-updates`.
