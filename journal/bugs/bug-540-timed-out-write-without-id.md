# Bug 540: a timed-out `write` in C had no transaction ID

- **Found by** the independent test of the clients. About 1 in 200 timeouts lacked the ID although the write had committed, so the documented repetition paid twice.
- **Cause.** The background thread delivered the receipt between the call's last poll and its expiry.
- **Fix.** The client takes no input and runs no timer during those two steps.
- **Test.** `no_other_thread_completes_a_submission_between_its_last_poll_and_its_expiry`, `sdks/c-timed-out-write-lacks-id`.
- **Cost.** One uncontended lock per socket read.
