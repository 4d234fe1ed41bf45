# Bug 84: the delayed bytes of an `attach` fenced its repetition

- **Found by** the reading of documented limits, and reproduced with a proxy.
- **Symptom.** An `attach` timed out, and its repetition opened. The first one's `Open` then arrived, and the repetition got `displaced`.
- **Cause.** A new holder's open fenced whoever had the slot when it arrived.
- **Fix.** Fencing is a compare-and-swap. The executor answers a new holder's open with `SlotHeld` and a tag of the present holder, and the handle repeats it with that tag. A handle that has timed out repeats nothing.
- **Rejected.** An order of one client's calls would not cover a repetition by another process, and an expiry would need the client's clock.
- **Cost.** One more round trip for an open that fences, which waits for a block anyway.
- **Tests.** `delayed_open_fences_no_holder_that_opened_after_it_was_sent`; the case `handles/delayed-open-fences-repetition`.
