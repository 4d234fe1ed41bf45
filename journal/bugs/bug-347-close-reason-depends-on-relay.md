# Bug 347: the close reason depended on what the relay had seen

- **Found by** an independent test of the relays.
- **Cause.** Every spectator got the reason of the relay's own handle, which is a conflict only if that handle had opened. The report named no reason, so this is the difference that a comparison with direct subscribers showed.
- **Fix.** A new spectator gets the outcome. For one that has opened, the relay reads the conflict's records, once.
- **Tests.** `close_reason_depends_on_what_the_spectator_saw_and_not_on_what_its_relay_saw`, and the case `relays/close-reason-depends-on-relay`.
