# Bug 182: an address that failed TLS hid a name's other addresses

- **Found by** a review of the fix of bug 44.
- **Symptom.** If a name's first address accepted TCP and then failed or stalled the handshake, every retry went there again.
- **Cause.** The overlapping attempts ended at the first TCP connection.
- **Fix.** An attempt includes its TLS handshake. An executor's event loop runs the handshake with a standby, so those connections take the addresses in turn. In Node, the first address changes after every three failures.
- **Cost.** A handshake that takes over 250 ms starts a second one on a name with two addresses.
- **Tests.** `tries_the_second_address_after_the_first_has_accepted_a_connection` (net); `a Node client starts with another address after repeated failures`.
