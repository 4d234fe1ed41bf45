# Bug 133: attaches time out under a commit backlog

**Found by** the independent review of the fixes. Under a commit backlog, an `attach` that fences a holder waits for the match's whole checkpoint, and can time out.

**Cause (read).** A regression of the fix of bug 5, which stays because that bug gave a match two writers. `poll_fence` waits for a checkpoint with all of the match's data.

**Fix.** A successor inherits only a slot's rank, so that is all that a fence needs. From block version 5 a checkpoint may raise ranks and change nothing else. The executor sends one, ahead of explicit and final checkpoints, unless the whole checkpoint is nearly as cheap. The slot's epochs follow with the transactions.

**Remains.** A fence waits for a checkpoint of its delegation that is already uploading.

**Tests.** `commits_a_fence_without_the_transactions_that_wait_for_credit`; the cases `connections/attach-times-out-under-backlog` and `handles/fenced-holder-writes-on-successor`.
