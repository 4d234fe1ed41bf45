# Further sites of the SDKs' handle lifecycle

Bugs 395 to 398 and 406 have the sites that were fixed. These are the others.

| Site | Result |
|---|---|
| Python's `get_text` raised on invalid UTF-8 | Fixed: it substitutes, as TypeScript and C# do. `test_a_nested_call_leaves_the_event_that_is_being_read` reads such a value. |
| A cancelled `abandon()` stops after its revoke | Ruled out. Its caller is told that the outcome is open, and C promises that nothing more is sent after a timeout. The match stays resumable, a repetition closes it, and otherwise the ledger abandons and refunds it after 10 minutes. |
| `number`, `connection_state` and `connected_slots` after `acknowledge_rollback` | They follow the notices, so they can lag by one dispatch. No move is computed from them, and a refused transaction now follows the notices. |
| A Rust subscriber's own copy during a replay | `Replayed` announces that the next `Opened` precedes the replay. The copy is the application's, so the events are unchanged. |
| A C# client that is never disposed | Only a closed client delays the exit. Disposing it in `ProcessExit` would break a host whose shutdown runs in a later handler. |
