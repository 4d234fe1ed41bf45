# Bug 409: a spectator got a message again from a relay that was behind

- **Found by** the independent test of audiences: `relays/change-of-relay-repeats-message`.
- **Cause.** A spectator's position counts only updates, so the next relay attached it before a message that it had already got.
- **Fix.** A relay attaches a spectator that comes from elsewhere only once the executor has answered a request that was sent after its arrival. A channel keeps its order, so every earlier message has then passed. The request renews the relay's token with itself, and serves all waiting spectators.
- **Rejected.** Numbering messages changes the protocol. A read as the request costs a snapshot, from a budget that the token's other holders can use up.
- **Test.** `spectator_gets_no_message_again_from_a_relay_that_is_behind`.
- **Cost.** A change of relay takes one more round trip from the relay to the executor.
