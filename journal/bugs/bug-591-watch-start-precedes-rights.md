# Bug 591: a slow watch refused a valid token just after its slot's reset

- **Found by** the independent test of the clients' fixes. At a round trip of 110 ms, 24 of 24 watches without a height got `unauthorized`. The fix of bug 402 had caused it.
- **Cause.** A late answer's height is lowered, here to before the token had its rights.
- **Fix.** Until its first block, a watch from a lowered height that gets `unauthorized` tries the next height, up to that of the answer. Any other watch fails as before.
- **What does not work.** Going straight to the answer's height would miss writes after the call again.
- **Test.** `sdks/slow-watch-start-precedes-slot-reset`, `only_a_lowered_start_is_raised_after_unauthorized`.
- **Cost.** One round trip for each refused height.
