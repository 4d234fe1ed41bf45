# Bug 315: an idle TypeScript client keeps an orphaned match

**Cause.** The driver stops its timer without calls, handles and connections, which is before the first poll of an orphan.

**Fix.** `leasehold_has_background_work` keeps the timer, and with it a Node process that has not closed its client, until the orphan is resolved.

**Tests.** `sdks/idle-client-keeps-orphaned-match`.
