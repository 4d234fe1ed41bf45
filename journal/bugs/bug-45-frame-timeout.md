# Bug 45: a large block never crossed a slow link

- **Found by** the independent tests of consensus and of clients' histories.
- **Symptom.** One full block on a lossless 17 Mbit/s link stopped the chain. A voter or a replica on a slow link never caught up.
- **Cause.** A peer connection's timeout covered a whole frame, so the same append started again for ever.
- **Fix.** Only silence times out. A repetition of an append that is still unsent is dropped, because copies would otherwise fill the link. A snapshot's sender allows 4 KiB/s.
- **Cost.** A sender keeps a snapshot for 266 s instead of 10 s after its receiver has vanished.
- **Tests.** `idle_timeout_ends_silence_but_not_a_slow_frame` and `repeats_an_append_only_after_it_has_been_written`; the cases `consensus/slow-leader-link-halts-chain`, `consensus/voter-on-slow-link-never-catches-up`, `consensus/slow-leader-link-stalls-chain` and `consensus/slow-replica-link-never-catches-up`.
