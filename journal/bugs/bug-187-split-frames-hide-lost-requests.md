# Bug 187: large updates hid that no request arrived

- **Found by** the simulator's P4, once it timed a hand-back from the cut of the clients.
- **Symptom.** While only a subscribed writer's requests were lost, its handle stayed `connected` and reported nothing.
- **Cause.** Any input that ended inside a frame of 1 KiB or more counted as a download, behind which the confirmations wait. A fast link splits such frames too.
- **Fix.** Only a download that has lasted 40 ms counts, as it already did for timeouts.
- **Cost.** On a slow link, the first part of a frame no longer delays a stall.
- **Remains.** Large frames that each take over 40 ms, and are under 1.25 s apart, still hide lost requests, also if they do not saturate the link. That ends when each subscribed handle has received its window of 128 KiB, because the window's acknowledgements are lost too: after 4.3 s with one handle at 40 kB/s, and after more than 15 s with 24 handles at 50 kB/s in total.
  A heartbeat without progress proves nothing there, because it may be older than the requests. Several in a row would, except after a pause of the client, or while the executor defers a connection's requests. A false stall on a slow link causes a report, so that rule was not added.
  A second analysis found no safe variant. Gaps in the input can excuse a pause or a cut, but the executor also stops reading a connection that has 64 KiB unsent, which is the normal state of a saturated downlink.
  A count of heartbeats that covers the client's intervals between pings needs about 7 s, and more if frames are larger. A span of their heights would take that backpressure for a loss. A fix needs a heartbeat that says for how long the executor was reading without receiving a byte.
- **Test.** `reports_an_executor_that_receives_no_request_although_its_large_frames_arrive_in_parts`. The case `revokes/slow-updates-hide-lost-requests` shows what remains.
