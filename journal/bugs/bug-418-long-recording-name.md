# Bug 418: a recording with a long name aborted every archive

- **Found by** the independent test of reported failures. One `readRecording` with a name of 70,000 bytes ended both archives, because the SDK retried on the second.
- **Cause.** The name reached the database unchecked, which asserts that a key has at most 65,535 bytes.
- **Fix.** `Query::check_fields` has no wildcard arm, and runs before a query waits. A name above 256 bytes is `too_large`.
- **Test.** `recordings/long-name-aborts-archive`.
- **Cost.** Such a name was `not_found`.
