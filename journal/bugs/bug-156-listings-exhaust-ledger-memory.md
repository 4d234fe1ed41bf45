# Bug 156: completed listings kept up to 8 old copies of the state

- **Found by** the independent review of the fix of bug 113, which caused it.
- **Symptom.** With 104 MB of changing records and a limit of 384 MiB, 7 listings took four voters from 500 to 1,070 MiB. Completed listings also took all 8 slots, so a listing that paused for 20 s failed with `gap`.
- **Cause.** Every page with `has_more` retained a whole state for 10 minutes. Only the number of states was bounded.
- **Fix.** When a state leaves the retained blocks, the node measures the pages and delegation rows that its successor replaced and that a listed state still has (`retention.rs`). It counts each once, and evicts states while the total exceeds an eighth of `max_state_bytes`. The count limit is 256. Only the first page's node keeps the state of a short listing.
- **What failed.** The first fix kept as many states as the chain's free bytes could hold, from 1 to 16. One state of a full chain still doubled its memory, states from before a mass deletion were larger than estimated, and on a chain over a third full any newer listing evicted a paused one.
- **Rejected.** Releasing a state at the last page: other nodes serve the other pages, a client may stop early, and a lost last page is requested again. The running total of copied bytes: it counts a hot record in every block, and would evict a listing that retains little.
- **Cost.** A listing that takes over 16 s fails with `gap` if more than that eighth changes meanwhile, also outside its prefix. While a listed state is older than 16 s, each block takes time in proportion to its changed pages.
- **Tests.** `listings_retain_at_most_an_eighth_of_max_state_bytes` and the three tests after it in `ledger-core`; the case `limits/listings-exhaust-ledger-memory`.
