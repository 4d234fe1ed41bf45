# Bug 335: a new history continued the consumers of a lost one

- **Found by** an independent test of the sink, which then had one item under two keys.
- **Cause.** After every archive had lost its history, the new one started at a snapshot below the consumers' heights, so they got no `gap`. Its first view has the checkpoints of locked records, so a deletion inside a running match was in no change.
- **Fix.** A history that does not begin with the chain starts above the height of a linearizable read, made once all archives lack history.
- **Cost.** The blocks between the snapshot and that read are not in the history, and the start needs a quorum.
- **Rejected.** A history's ID in the consumer's position would change every consumer's API. The archive's own height can be arbitrarily old.
- **Tests.** `a_new_history_continues_no_height_that_a_lost_one_may_have_served`, and the case `history/new-history-continues-old-consumers`.
