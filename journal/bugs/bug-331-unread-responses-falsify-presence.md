# Bug 331: a client that vanished with unread responses stayed connected

- **Symptom.** A player whose link was cut during a download of several snapshots was still connected 20 s later.
- **Cause.** A connection with waiting requests counted as heard, also when they waited for the client to read. That also told the executor that it was reachable.
- **Fix.** Such a connection is heard only when its socket reports new input, which a slow reader's pings cause.
- **Tests.** `hears_a_client_with_unread_responses_only_while_its_input_arrives`, and the case `presence/unread-responses-falsify-presence`.
