# Bug 334: a message to a player without a subscription waited for a heartbeat

- **Symptom.** With over 128 connections on the executor, the messages of a ticking match took a median of 193 ms instead of 1 ms.
- **Cause.** A message had the priority of an input's update, which accompanies the next tick. Only subscribers get ticks.
- **Fix.** Any other recipient gets it as a response.
- **Tests.** `does_not_hold_a_message_for_a_tick_that_its_recipient_does_not_get`, and the case `presence/message-waits-for-heartbeat`.
