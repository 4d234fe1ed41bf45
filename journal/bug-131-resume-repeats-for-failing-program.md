# Bug 131: one resume starts successors without limit

**Found by** the independent review of the fixes. If a program fails within a round trip of each start, one `resume` of a handle starts successors without limit.

**Cause (read).** A regression of the fixes of bugs 22 and 23. A pending resume overrides `has_failed` until a snapshot completes it, and the executor defers that read after the failure.

**Open.** Not tried: complete the resume once its successor exists, or has ended. `Client.resume` is not affected.

**Test.** `clients/resume-repeats-for-failing-program`, an expected failure.
