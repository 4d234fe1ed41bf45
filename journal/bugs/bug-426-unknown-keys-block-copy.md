# Bug 426: unknown keys kept an archive from copying

- **Found by** the independent test of guards.
- **Cause.** Each request to copy asked every peer for its status, under one mutex.
- **Fix.** Each peer's key is cached. One request, at most every 250 ms, answers all waiters, and the peers are asked concurrently. With TLS, a peer's certificate needs no request (bug 467).
- **Test.** `unknown_keys_share_their_requests_and_do_not_hide_a_new_key`, and the case `recordings/anonymous-copy-requests-block-peer`.
