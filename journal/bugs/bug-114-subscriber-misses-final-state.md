# Bug 114: a subscriber that is reconnecting when the match finishes keeps an old state for good

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A spectator loses its executor connection for 1 s, and the match finishes meanwhile. Its events are `connection, ended, closed`, and its `state` stays "ann leads" while the ledger has "bob wins". Only comparing `ended`'s committed sequence reveals it, and `read()` on the closed handle cannot repair it. Run in TypeScript; the core is shared.
- **Cause.** Only `Opened` repairs a mirror. crates/client-core/src/handle/outcomes.rs:170 (`end_delegation`) overwrites `seen_sequence` with the final sequence, and emits neither `UpdatesDropped` nor a state. Note that client-ffi/src/handle.rs turns `UpdatesDropped` into a read with no notice, and TypeScript's `state_replaced` emits no event.
- **Fix.** `UpdatesDropped` follows `Ended` unless the subscriber got the end on an open channel after the last sequence, or a rollback or a successor gives it a state. C and TypeScript report it as `updates_dropped`, and TypeScript also reports `state_replaced`. The final state itself cannot be delivered: the ledger keeps no checkpoint of a finished delegation, and its records may have changed since.
- **Cost.** An addition of keys has no sequence, so a subscriber without a connection gets the notice even if it missed nothing.
- **Tests.** `client-core/tests/core/subscribers.rs`, and the case `handles/subscriber-misses-final-state`.
