# Bug 327: a promoted standby discarded the updates that its subscribers had missed

- **Symptom.** In a match that had written over 24 kB, a subscriber got `updates_dropped` at a failover if any transaction preceded its open.
- **Cause.** A tail ends after three segments without a subscriber. A standby has none, so its count was at the limit when it was promoted. The tests failed over after a few bytes.
- **Fix.** A change of role resets the count.
- **Tests.** `continues_a_subscription_on_a_standby_that_has_replayed_more_than_its_tail`, and the case `handles/promoted-standby-discards-missed-updates`.
