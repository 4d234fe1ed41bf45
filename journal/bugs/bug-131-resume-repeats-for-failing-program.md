# Bug 131: one resume starts successors without limit

**Found by** the independent review of the fixes. If a program fails within a round trip of each start, one `resume` of a handle starts successors without limit.

**Cause (read).** A regression of the fixes of bugs 22 and 23. A pending resume overrides `has_failed` until a snapshot completes it, and the executor defers that read after the failure.

**Fix.** A resume records that the handle has followed a successor since its request. If that successor's program fails, the resume ends with `outcome_unknown` and the program's error. It still continues after a successor's revert, until its timeout.

**Tests.** `starts_one_successor_for_a_program_that_fails_before_each_snapshot` in `client-core/tests/core/calls.rs`, and the case `programs/resume-repeats-for-failing-program`.
The simulator again checks the state of each resume as it does a read: its freshness, its server, and its agreement with the updates.
