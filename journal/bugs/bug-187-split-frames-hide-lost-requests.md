# Bug 187: large updates hid that no request arrived

- **Found by** the simulator's P4, once it timed a hand-back from the cut of the clients.
- **Symptom.** While only a subscribed writer's requests were lost, its handle stayed `connected` and reported nothing.
- **Cause.** Any input that ended inside a frame of 1 KiB or more counted as a download, behind which the confirmations wait. A fast link splits such frames too.
- **Fix.** Only a download that has lasted 40 ms counts, as it already did for timeouts.
- **Cost.** On a slow link, the first part of a frame no longer delays a stall.
- **What remained.** Large frames that each take over 40 ms, and are under 1.25 s apart, still hid lost requests, for more than 15 s with 24 handles at 50 kB/s in total.
  A heartbeat without progress proves nothing there, because it may be older than the requests, and the executor also stops reading a connection that has 64 KiB unsent.
- **Second fix.** A heartbeat says for how long the socket has had nothing to read. The executor asks the kernel, so neither its own pause nor backpressure counts.
  The client is stalled once that exceeds its own longest recent interval between requests by 1.5 s, which is normally from 2.5 s on.
- **Rejected.** Comparing the sent bytes with `received_bytes`. That count includes the framing of TLS and WebSocket, which a browser cannot see. And after a pause of the client, old heartbeats arrive behind its next ping, and would look like a loss.
- **Tests.** `reports_an_executor_that_receives_no_request_although_its_large_frames_arrive_in_parts`, `reports_an_executor_that_receives_no_request_during_a_slow_download`, `takes_no_idle_time_for_a_loss_that_its_own_pause_explains`, and the case `revokes/slow-updates-hide-lost-requests`.
