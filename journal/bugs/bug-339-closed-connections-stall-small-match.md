# Bug 339: a path that closed each connection after 16 kB stopped all checkpoints

- **Found by** an independent test. A small match beside a large one committed nothing for 70 s.
- **Cause.** Only a timeout shrank the window. Each new connection began with a part of 16 kB, and closed before its demand had earned a credit.
- **Fix.** From the second interruption within 20 s, a connection starts with the least window, the voters copy the parts, and shared commits stay small.
  From the third, uploads with 8 kB or more left pause for two blocks, half of the time. 240 kB then took 20 s, and the small match waited up to 0.8 s.
- **What failed.** Counting the interruptions of a slow link too cut one seed of bug 277's scenario to 5 checkpoints, of the required 7. A pause on every connection was too slow for a limit of 4 kB.
- **Tests.** `executor/tests/engine/partial_uploads.rs`, `sim/tests/links.rs`, the simulator's fault `executor_connection_limit`, and the case `checkpoints/closed-connections-stall-small-match`.
