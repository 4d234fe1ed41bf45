# Bug 349: a restarted relay got no spectators back

- **Found by** an independent test of the relays.
- **Cause.** A handle stayed on the relay that it had failed over to.
- **Fix.** It [probes its first relay](../relays.md#freshness), and returns.
- **Tests.** `spectators_return_to_a_restarted_relay_without_a_gap`, and the case `relays/restarted-relay-gets-no-spectators-back`.
