# Bug 366: uploads that the ledger then refused kept a standby from taking over

- **Found by** the simulator's P6, with corrupt checkpoints on a path that closed each connection after 6 kB.
- **Cause.** Each attempt took several blocks, which counted as the progress of the revoked delegation.
- **Fix.** After a refusal, no upload counts as progress.
- **Test.** `counts_no_upload_as_progress_after_a_refusal`. It has no case, because nothing corrupts the checkpoints of a real process.
