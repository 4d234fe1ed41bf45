# Bug 132: a timed-out revoke acts on a later successor

**Found by** the independent review of the fixes. A handle's `revoke` that timed out can revoke another server's successor a minute later.

**Cause (read).** A remainder of bug 22. The timeout ends only the wait, and the call stays in `Calls::queue`.

**Fix.** A call ends with its future, so a timeout and a cancellation in any SDK remove it from the queue. A request in flight names one delegation, and cannot reach a later successor.
A cancelled revoke whose request may still take effect suppresses the automatic resume, as a completed one does.

**What failed.** At first a resume completed while a cancelled revoke was in flight. The test below found that, and the resume now waits.

**Tests.** `client-core/tests/core/calls.rs` has the timeout as a ninth step of its interleavings; the case `handles/timed-out-call-acts-on-successor`.
