# Bug 162: slow syncs and a long round trip revert a healthy executor

- **Found by** the independent review of the fixes.
- **Symptom.** At a round trip of 1.4 s and syncs of 1.1 s or more, leases ended by time. The code before the fix of bug 61 fails the same case by height.
- **Cause.** Read: each feed block resets the link's timeout to 1.2 s, whatever its round trip. With slow blocks the link is then replaced, which takes longer than the 6 s that the timed expiry leaves.
- **Open.** Not tried: add the measured round trip to an established link's timeout, and scale `FEED_TIMEOUT` by the block time.
- **Tests.** The case `executor/timed-expiry-reverts-distant-executor`, an expected failure.
