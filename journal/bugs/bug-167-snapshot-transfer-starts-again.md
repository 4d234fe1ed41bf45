# Bug 167: a snapshot's transfer started again on each connection

- **Found by** a reading of the code.
- **Symptom.** A node whose connections break more often than a transfer takes never catches up.
- **Cause.** A failed fetch deleted its file.
- **Fix.** The receiver keeps the file, and names its position, size and next chunk on the next connection. The same sender continues there if that is still its restart point. The loaded state's hash is checked as before.
- **Not covered.** A transfer starts again with another leader or restart point, or after the receiver's restart. So does that of an agreed state, which has no file.
- **Tests.** `snapshot_transfer_continues_on_a_new_connection`.
