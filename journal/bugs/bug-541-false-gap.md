# Bug 541: a feed reported `gap` for a height that a paused archive retained

- **Found by** the independent test of the clients. The consumer started again, and lost retained changes.
- **Cause.** The client counted refusals instead of archives, so the shorter history answered for the silent one.
- **Fix.** A gap needs that answer from every archive of the chain. Otherwise the request ends with `unavailable`. Listings and watches keep their count: the nodes retain the same few blocks, and their `gap` loses nothing that is stored.
- **Test.** `reports_no_gap_while_another_archive_is_silent`, `history/feed-reports-gap-of-retained-height`.
- **Cost.** While a listed archive is down, a real gap shows as `unavailable`.
