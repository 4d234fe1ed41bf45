# Bug 500: a slot's new holder read the previous player's records at an earlier height

- **Found by** the search for further sites of bug 416. `privacy/new-player-reads-earlier-height` shows it.
- **Cause.** A token is valid from its slot's reset on, and the owner replaces the hand only in a later block. A listing with `height`, or a watch with `after`, showed the states in between.
- **Fix.** In a state in which nobody has opened the slot since its reset, the token may read a private record only if the latest state has the same value. Otherwise the listing or the watch fails with `unauthorized`. It needs the record of unopened slots, and so block version 7.
- **Test.** The case, which runs in CI.
- **Cost.** Until it commits an epoch or a transaction, the holder of a reset slot has to read again if its private records change between a listing's pages, or while its watch is behind.
- **What remains.** As in bug 416, a late checkpoint of the old player counts as the new one's open.
