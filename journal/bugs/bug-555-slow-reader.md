# Bug 555: `leasehold changes` failed with `unavailable` when its reader paused

- **Found by** the independent test of clients. A pager ended the output after 3,068 of 6,000 records.
- **Cause.** The feed requests its next page ahead. That request's timeout passed while printing blocked the runtime.
- **Fix.** `ChangeFeed` repeats a request that timed out if over half of its timeout had passed before a caller waited for it. That covers every application that blocks or is suspended between batches.
- **Test.** `sdks/slow-reader-ends-changes-command`.
