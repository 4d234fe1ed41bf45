# Bug 304: ended matches fill the default quota within a day

- **Found by** calculation. An ended match is charged 477 bytes for 24 hours, so 200,000 matches would have got `quota_exceeded` after 21 hours, and 100,000 of five minutes after 14.
- **Cause.** Names, outcomes and the summaries of ended delegations were in memory, under the one limit that sized a node.
- **Fix.** They are [in the record store](../record-store.md#ended-matches), and [the limits](../memory-and-disk-limits.md) count memory apart from disk.
- **Test.** `ended_matches_take_no_memory`, `default_limits_hold_a_day_of_short_matches_beside_500_million_records`, and the benchmark `day`.
