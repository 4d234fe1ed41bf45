# Bug 438: a writer that had just reopened counted as silent

- **Found by** the simulator, in seed 50019646 of `e22e18dc`.
- **Cause.** A client that has reported its executor withholds its first ping until a heartbeat, and the executor revoked in between.
- **Fix.** Once per report, the executor waits for that ping until 1.5 s after the open. It does not wait while blocks are slow, because P4 leaves no time.
- **Test.** `waits_once_for_the_first_ping_of_a_writer_that_has_reopened`.
- **Cost.** A path that passes only opens delays an automatic revoke by up to 1.5 s.
