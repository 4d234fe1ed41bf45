# Bug 13: a key that was named twice passed the overlap check

- **Found by** the independent test of data and programs.
- **Symptom.** A transfer of 1 between offsets 0 and 4 of one record turned 100 into 4,294,967,395.
- **Cause.** The check compared record IDs, and a preamble can give one record several.
- **Fix.** It compares the resolved indexes.
- **Cost.** None.
- **Tests.** `transfer_between_two_ids_of_one_record_may_not_overlap`; the case `payments/aliased-transfer-overlaps`.
