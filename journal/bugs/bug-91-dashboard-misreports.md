# Bug 91: the dashboard says false things

**Found by** the independent test of the pages.

| It showed | Cause | Fix |
|---|---|---|
| "Had no standby for 28 s" named matches that were 4 s old, and dropped those that had ended. | The period was the group's, with the members of its latest block. | Each member has its own start. A period lists those above 3 s, with the shortest and the longest time. |
| A drain "failed over". | A switch and a promotion are one feed event. | The block's effects tell them apart. |
| A private prefix had "no record", and a private held credit was "–". | The page took omitted for absent. | It says "no public record" and "private". |
| Wrong ages | The viewer's clock | `/v1/blocks` has the node's `now_unix_ms`. |
| A resumable match's record was "free". | A record names a resumable match only with a held credit. | The page says that no lock exists, and that a write abandons such a match. It does not name the match. |
| A revoked match's lock lasted "30 min". | It ignored `revoke_height`. | The end is at most one lease TTL after the revoke. A reserved match has its own sentence. |
| A quota that refused writes was only "over 80%". | A refused write leaves the usage below the limit. | The banner names the free bytes, and is red from 99%. |

**Cost.** Each block visits every member of the groups without a standby.

**Tests.** `reports_each_member_by_its_own_time_without_a_standby`, `switches_the_roles_and_replaces_a_standby_in_one_epoch_each`, the last tests of
`tests/http/lookup.test.js`, the quota test of `tests/http/dashboard.test.js`, and `pages/dashboard-denies-private-records`.
