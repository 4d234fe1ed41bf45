# Bug 137: a later open fenced one that was still waiting

- **Found by** the arena's browser test, which failed in 2 of 6 runs.
- **Symptom.** A `join` displaced a page. The page joined again within 400 ms, and the first `join` failed with `displaced`. Two clients that both reopen could have kept each other from ever opening.
- **Cause.** A regression of the fix of bug 5: an open waits for its fence to commit, and could be fenced meanwhile.
- **Fix.** An open does not fence the slot while another waits there. Each open completes, in turn.
- **Tests.** `completes_a_waiting_open_before_the_next_one_fences_it`; the case `handles/later-open-fences-waiting-open`.
