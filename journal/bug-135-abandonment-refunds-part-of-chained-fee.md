# Bug 135: an abandonment refunds part of a chained fee

**Found by** the independent review of the fixes. If one fee pays from the target of another, an abandonment returns only part of the first.

**Cause (read).** `run_refunds` chains only the refunds of uncovered additions.

**Open.** Not tried: chain the refunds of an outcome too.

**Test.** `economy/abandonment-refunds-part-of-chained-fee`, an expected failure.
