# Bug 413: queued payments published a recorded match's private temporary records

- **Found by** the independent tests of audiences and of history: `privacy/queued-payments-publish-temporary-records`.
- **Cause.** The outcome ends a name's privacy, and the deletion of its temporary records waits with its payments once a block has made 8,192. Only checkpoints and lists of keys knew that such records stay private.
- **Fix.** Reads, listings and watches go through one function, `redact_view`, in which such a record looks deleted already. Guards and the feed of changes must equal those of 0.2.0, so an outcome in a block of version 7 marks its name (`hides_queued_deletions`), and they hide the marked ones. The same rule stops calling a change `cleanup` while the record has a value.
- **Rejected.** Reading them as `private`: the outcome has freed their prefix, so that would tell a present key from an absent one. Gating on the current block's version: the feed would never remove a record that it published just before the finalization.
- **Tests.** `secrets.rs` of the state machine searches every answer, watch, change and visible transaction for marker bytes, with four kinds of end, with and without a queue, and across the finalization.
- **Ruled out.** Locking or writing such a key first runs the deletion, so no error shows the record. A principal that may write it can only notice that this ran the match's payments. The simulator never fills a block's payments, so its checks may assume deletion at the outcome.
- **Cost.** Until `upgrade finalize`, the feed and guards still show these records. What an archive has stored stays for its retention.
