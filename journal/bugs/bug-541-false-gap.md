# Bug 541: a feed reported `gap` for a height that a paused archive retained

- **Found by** the independent test of the clients. The consumer started again, and lost retained changes.
- **Cause.** The client counted refusals instead of archives, so the shorter history answered for the silent one.
- **Fix.** The request waits for every archive of the chain, until its timeout. Listings and watches keep their count: the nodes retain the same few blocks, and their `gap` loses nothing that is stored.
- **What failed.** The first fix ended with `unavailable` at the timeout. A consumer then never started again while an archive was down, which the cases of bug 399 need. A `Gap` does not say whether the history was lost for all archives, so an outage longer than the timeout still gives a false `gap`.
- **Test.** `waits_for_a_silent_archive_before_it_reports_a_gap`, `history/feed-reports-gap-of-retained-height`.
- **Cost.** While a listed archive is down, a real gap is reported after the timeout.
- **Open.** `history/long-archive-outage-causes-false-gap` is expected to fail.
