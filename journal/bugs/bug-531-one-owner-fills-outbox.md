# Bug 531: one owner's recordings made holes in the others'

- **Found by** reading, in the independent test of guards.
- **Cause.** Above `max_recording_bytes`, an executor dropped the oldest chunk of any owner.
- **Fix.** It drops the oldest chunk of the owner with the most unarchived bytes.
- **Test.** `only_the_largest_owner_loses_chunks_and_an_added_archive_gets_the_rest`.
- **Cost.** The outbox is a B-tree instead of a queue.
