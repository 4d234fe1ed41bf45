# Bug 80: in C, one poll took gigabytes, and a timed-out write could not be resolved

- **Found by** the independent test of the SDKs.
- **Symptom.** One `leasehold_poll_event` after 36,000 unread patches took 2.3 GiB. A `write` whose `leasehold_call` timed out had no `transaction_id`, and took effect later.
- **Cause.** A poll translated all unread updates, each to whole values. The call's timeout only dropped the future, while the client kept retrying.
- **Fix.** A poll translates one event. The call's timeout ends the submission as the client's own timeout would, and returns that error.
- **Tests.** The cases `sdks/c-poll-exhausts-memory` and `sdks/c-write-timeout-cannot-be-resolved`; the expiry in `client-core/tests/core/slow_links.rs`.
