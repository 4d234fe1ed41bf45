# Bug 178: a stopped compiler process stalled its matches for 300 s

- **Found by** a review of the code.
- **Symptom.** A compiler that got SIGSTOP held its owner's compilation slot, and its matches did not start.
- **Cause.** It uses no processor time, so only the timeout of 300 s ended it. That timeout must stay long, because a compiler runs at the lowest priority.
- **Fix.** The executor checks each second whether the child is stopped. After 60 such checks in a row it kills it, and tries again as after any fault of the host. A shorter limit would end the compilers that the system tests stop to occupy every slot.
- **Test.** `fails_for_a_stopped_child_but_waits_for_a_slow_one`.
