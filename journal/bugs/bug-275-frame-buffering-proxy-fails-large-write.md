# Bug 275: a large write failed behind a proxy that buffers WebSocket frames

- **Found by** a review of the fix of bug 251.
- **Symptom.** A write whose upload took 9 s ended with `outcome_unknown` after 30 s, if a proxy forwarded only whole frames.
- **Cause.** A regression of that fix. The node sees no bytes and reports no progress, and the client allowed only 5 s of extra silence, on every attempt.
- **Fix.** The limit is the upload time of the largest single transaction if that exceeds 5 s. For transactions that are sent again it is that of all, since one frame can hold several. It never exceeds 15 s: a longer upload expires, is repeated, and so exceeds the default timeout.
- **Cost.** A client with an unanswered transaction of 96 KiB or more leaves a dead connection up to 10 s later than with the fix of bug 251 alone. So does one with many large writes whose second connection is dead too.
- **Not changed.** Behind such a proxy, an upload of over 15 s can fail even with a longer timeout.
- **Tests.** `keeps_a_silent_leader_for_the_upload_time_of_one_transaction_up_to_15_s`, `keeps_a_silent_relay_for_the_upload_time_of_all_repeated_transactions`, and the case `connections/frame-buffering-proxy-fails-large-write`.
