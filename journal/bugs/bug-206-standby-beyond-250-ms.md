# Bug 206: a standby at a round trip of 300 ms never attached

- **Found by** the independent test of recorded histories, as a remainder of bug 70.
- **Symptom.** The match stayed unprotected, and a kill of its primary rolled it back. An engine test then showed that a switch at 500 ms lost the standby too.
- **Cause.** A live stream started with a silence timeout of 250 ms, although its first acknowledgement takes a round trip. An attachment got there on a repeated acknowledgement of position 0, and a switch at once, on both executors.
- **Fix.** The copy ends only after some of it is acknowledged. Each end of a live stream then starts from the measured round trip: the first one is not counted as silence, and the timeout is twice as long, up to 1 s.
- **Cost.** A distant peer that fails within a round trip of an attachment or a switch is noticed that much later. Below 25 ms nothing changes.
- **Limit.** A stream that lags by 2 s counts as failed, so the round trip must be shorter.
- **Tests.** `attaches_and_keeps_a_standby_at_a_round_trip_beyond_the_silence_timeout`, `switches_without_a_gap_in_the_protection_at_a_round_trip_beyond_the_silence_timeout`; the case `standbys/standby-at-300-ms-never-attaches`.
