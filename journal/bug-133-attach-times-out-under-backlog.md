# Bug 133: attaches time out under a commit backlog

**Found by** the independent review of the fixes. Under a commit backlog, an `attach` that fences a holder waits for the match's whole checkpoint, and can time out.

**Cause (read).** A regression of the fix of bug 5, which stays because that bug gave a match two writers. `poll_fence` waits for a checkpoint with all of the match's data.

**Open.** Not tried: commit the fence alone.

**Test.** `clients/attach-times-out-under-backlog`, an expected failure.
