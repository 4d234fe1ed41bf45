# Bug 154: a link that slowed to 70 kbit/s made the executor revoke a healthy match

- **Found by** the review of the fix of bug 49, which caused it.
- **Symptom.** The link to the ledger slowed during an upload of 30 kB, and had a queue of 1 s. In half of the trials, the match was reverted 13 s later.
- **Cause.** The upload timed out and started again. The timeout, the handshake behind the queue and the first 8 KiB together used up the 12 blocks that an upload may go without progress.
- **Fix.** One confirmed part above 1,500 bytes is progress, because it needs a full-size packet. A block does not count if it passed during a slow change of the route, or within a round trip of any confirmed part of 1 KiB. The upload continues on a follower's open connection (bug 153), and a return to the leader waits for an upload that a slow link has begun.
- **What failed.** The rule of 1,500 bytes alone: at a round trip of 0.9 s, the window takes nine blocks to allow such a part.
- **Cost.** An executor with a saturated slow link can stay on a follower, where its probes take some of the bandwidth. At 68 kbit/s, a finish of 512 KiB took 79, 80 and 93 s in three runs.
- **Tests.** `revokes_nothing_when_a_link_with_a_queue_slows_to_64_kbit_per_s`; the case `leases/sudden-slow-link-revokes-match`.
