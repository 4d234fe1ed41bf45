# Bug 309: the output throttle silences clients on short paths

- **Symptom.** A throttled socket on a path of under a few milliseconds sends nothing for 11 to 22 s, also after the throttle has ended.
- **Cause.** The rate of 3 kB/s assumed bursts of two segments. Linux sizes a burst by the least round trip, up to 64 KiB, and fixes the next departure when it sends one.
- **Fix.** The rate is one such burst a second. With plain sockets the longest silence fell from over 8 s to 1.0 s. From about 2.5 ms on, the rate is still about 3 kB/s.
- **Cost.** A client within 0.5 ms gets 64 KiB/s. That showed no effect in one run each of `revokes/auto-revoke-under-lossy-congestion`, also with `--standby`, and of `scripts/check-congestion` with a queue of 10 ms: nothing reverted.
  With `--kbit 300` that case fails either way, with 15 and 14 of 40 reverts. These runs preceded recovery.
- **Tried.** Bounding the burst by the congestion window too keeps the throttle stronger under loss. It left a silence of 4.3 s, probably because the window grows between two scans.
- **Test.** `keeps_sending_to_a_throttled_client_on_a_short_path`.
