# Bug 295: `program_error` showed a deleted private record

- **Found by** a review of the fix of bug 242.
- **Symptom.** A program fails with a message that quotes a private record, and its owner deletes that record. Anyone then read the message.
- **Cause.** The text was hidden only while some delegation had an overlapping private prefix. A value that is deleted or overwritten never becomes public, so no such event can end its privacy.
- **Fix.** After an abandonment by a write or a lock, only the owner, administrators and the name's unfiltered tokens read the text. A node therefore verifies the token of every query for a delegation.
- **Cost.** One signature check per connection and token, also on a chain without private records.
- **Tests.** `program_error_stays_private_once_a_private_record_is_taken`; the case `privacy/deleted-private-record-shows-in-program-error`.
