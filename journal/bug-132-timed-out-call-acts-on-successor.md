# Bug 132: a timed-out revoke acts on a later successor

**Found by** the independent review of the fixes. A handle's `revoke` that timed out can revoke another server's successor a minute later.

**Cause (read).** A remainder of bug 22. The timeout ends only the wait, and the call stays in `Calls::queue`.

**Open.** Not tried: give each queued call its deadline.

**Test.** `clients/timed-out-call-acts-on-successor`, an expected failure.
