# Bug 374: an upload that was interrupted repeatedly prevented a handover

- **Found by** the simulator's P6, in seed 36000634 of `94f57521`.
- **Symptom.** The primary's slow link carried 4 kB of a 14.5 kB commit, stalled for 9 blocks, and continued after two changes of the route. The revoke's deadline came just before the last part.
- **Cause.** Any progress counted as evidence that the primary would be in time, and the estimate of the upload's duration ignored the interruptions.
- **Fix.** No upload holds a group beyond the TTL, after which the standby has [its own time](../revoke-budget.md#the-standbys-own-time).
  That time alone was not enough: 38 of 144 scripted links still lost the match, all with connections that closed after 2.5 or 4 kB.
- **Test.** `returns_a_revoked_delegation_through_the_standby_if_its_upload_is_interrupted_repeatedly`.
