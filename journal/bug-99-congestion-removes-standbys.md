# Bug 99: congestion with loss removes standbys

- **Found by** `scripts/check-congestion` with a short queue.
- **Symptom.** In the case, all 40 matches lose their standby, although no executor fails.
- **Cause.** TCP's retransmission timeouts silence a stream for seconds, which to its two ends looks like a failed peer.
- **Not fixed.** The echo of bug 68 did not change the result. To keep the standby, a group would have to hold its acknowledgements through every such silence. `docs/standby.md` promises a change after at most 1 s of silence or 2 s of lag, and a real failure during congestion would pause as long.
- **Idea.** Before a change, ask the peer through the ledger whether it is alive, and wait longer only if it is and the stream was congested.
- **Test.** The case `history/lossy-congestion-removes-standbys`, which is expected to fail.
