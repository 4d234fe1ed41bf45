# Bug 388: `manage wait` accepted an archive that was still copying

- **Found by** the independent test of the operator's tools: the documented replacement of both machines lost all recordings.
- **Cause.** `wait` polled `/readyz`, and `remove` checked nothing.
- **Fix.** `wait` polls an archive's `/readyz/current`. `remove` stops a running archive only once another is current, and one of the two lists the other.
- **Test.** The cases `history/wait-precedes-copy-of-recordings` and `deployment/remove-precedes-copy-of-recordings`.
- **Cost.** `wait` fails after 10 minutes while the copy lasts, or while the archive has gaps and its peer is down.
