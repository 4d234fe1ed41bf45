# Bug 417: by default, a token read every private record

- **Found by** the review of the promises. `privacy/default-token-reads-private-records` shows it.
- **Cause.** A player's token without `readable` and an undelayed observer's token read all records, and nothing warned of that when one was issued for a match with private records.
- **Fix.** Issuing such a token fails with `invalid`, unless the caller passes `may_read_private` (`mayReadPrivate`, `--may-read-private`, or Rust's `issue_private_observer_token`). All SDKs share the check. The tokens' encoding and meaning are unchanged, so issued ones keep working.
- **Rejected.** Making such a token read only public records: that would change issued tokens, and relays read with observers' tokens.
- **Test.** The case, which runs in CI.
- **Cost.** An application that issues such tokens must add the option when it updates its SDK.
