# Bug 298: a read-only configuration directory loses the start marker

**Cause.** A voter tried to write the marker once, after the first block, and only warned.

**Fix.** A voter that lacks the marker writes a probe file before it opens its data, and does not start if that fails. `start_marker_dir` names another directory, and a later failure is retried. Writing the marker at the first start instead would make a chain unstartable if its voters are restarted before its first block.

**Tests.** `starts_no_voter_that_cannot_record_the_start_of_the_chain`.
