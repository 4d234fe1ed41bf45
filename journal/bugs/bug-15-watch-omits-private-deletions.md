# Bug 15: a watch omitted deletions under a private prefix

- **Found by** the independent test of guards.
- **Symptom:** a copy kept deleted records for good, also public ones that no delegation had held.
- **Cause:** a watch dropped every key that was withheld after the block, and an absent key under a private prefix is withheld.
- **Fix:** a block's effects have the parent state. A key that the viewer could see there is reported once more: as private if a delegation holds it, and otherwise as deleted.
  Announcing deletions at the outcome cannot work, because the state does not remember them, and another match may still declare the prefix.
- **Cost:** a watch can now contain a record with `private`. Its name was public before.
- **Test:** `watches::previous_read_and_watch_block_equal_the_next_read` in `ledger-state`, for every kind of viewer.
