# Bug 520: a replaced voter that led ended the history of an archive that had been down

- **Found by** the independent test of the operator's tools.
- **How it showed.** The returning archive got a snapshot and restarted its history, although four voters had the log.
- **Cause.** Only the leader sends the log, and a voter that has fetched a snapshot has no earlier entry.
- **Fix.** While some archive lacks entries that the leader lacks too, the leader hands over to the next voter before it offers a replica its snapshot. Each does so once, so if no voter has the entries the sixth leader sends its snapshot. That needs no new message.
- **Cost.** Up to five planned changes of the leader when such an archive returns.
- **Tests.** `leaders_that_lack_the_next_entry_of_an_archive_hand_over_until_one_has_it`, and the case `history/replaced-leader-ends-only-history`.
