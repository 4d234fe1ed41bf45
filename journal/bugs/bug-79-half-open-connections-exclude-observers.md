# Bug 79: half-open connections closed spectators for good

- **Found by** the independent test of reported failures.
- **Symptom.** A middlebox forgot the connections of 500 spectators with one token. They reconnected, and all beyond the token's 768 channels closed with `too_large`.
- **Cause.** The old channels still counted, because TCP keeps a half-open connection for minutes. The handle took the refusal as final.
- **Fix.** At the limit, an open closes its token's observers that have been silent for 3 s, with an error after which a live one reopens. A handle that has had a channel repeats an open that a limit refuses.
- **Rejected.** A shorter TCP timeout, which would also end the connections of paused clients while there is room.
- **Tests.** `replaces_only_the_silent_observers_of_the_same_token_at_the_limit`, `reopens_a_channel_that_a_limit_refused_after_a_reconnect`, and the case `limits/half-open-connections-lock-out-observers`.
