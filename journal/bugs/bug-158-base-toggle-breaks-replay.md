# Bug 158: a version 4 block with an empty periodic checkpoint would not replay

- **Found by** a review of the fixes, by reading. It was never released.
- **Cause.** Version 5 marked its checkpoints' bases with the byte 1. In version 4 that byte starts a sole writer's checkpoint without a transaction. The ledger refuses that checkpoint, but its commit can be in a block, which then decoded differently.
- **Fix.** The marker is now a sequence that version 4 could not decode.
- **Cost.** 5 more bytes per commit.
- **Test.** `decodes_a_version_4_short_form_without_a_transaction` in `protocol`.
