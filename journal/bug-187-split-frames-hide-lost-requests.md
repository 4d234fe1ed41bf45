# Bug 187: large updates hid that no request arrived

- **Found by** the simulator's P4, once it timed a hand-back from the cut of the clients.
- **Symptom.** While only a subscribed writer's requests were lost, its handle stayed `connected` and reported nothing.
- **Cause.** Any input that ended inside a frame of 1 KiB or more counted as a download, behind which the confirmations wait. A fast link splits such frames too.
- **Fix.** Only a download that has lasted 40 ms counts, as it already did for timeouts.
- **Cost.** On a slow link, the first part of a frame no longer delays a stall.
- **Limit.** A link that is saturated with large frames still hides lost requests, because its heartbeats may be older than they are.
- **Test.** `reports_an_executor_that_receives_no_request_although_its_large_frames_arrive_in_parts`.
