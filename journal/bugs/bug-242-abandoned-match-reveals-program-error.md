# Bug 242: an abandoned match showed a `program_error` that quoted private records

- **Found by** a review of the fix of bug 180.
- **Symptom.** A program fails with a message that quotes a private record, and the owner delegates that record under a new name. For a day, anyone read the message from the old delegation.
- **Cause.** The outcome made the text public, although the records were never public.
- **Fix.** After an abandonment by a write or a lock, the text stays hidden while a declared private prefix overlaps one of the delegation's. That also holds for its archived summary, which has no keys.
- **Cost.** If matches share a private prefix, others do not read that text while any of them runs. The owner and administrators do.
- **Test.** `program_error_stays_private_while_the_owner_has_delegated_its_private_records_again` (ledger-state).
