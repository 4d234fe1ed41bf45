# Bug 437: a primary detached a leaving standby that it had asked to take over

- **Found by** the simulator's P6, in seed 50019928 of 0.2.0.
- **Cause.** A draining standby without a replacement is detached at once. `Group::check_streams` did that also during a handover, 27 ms before the standby requested its promotion, and the revoked match reverted.
- **Fix.** During a handover, only a failure detaches the standby. The wait for a silent standby would not have sufficed, because this one still acknowledged.
- **Cost.** Such a standby's drain lasts until it has taken over and passed the group on, or until the revoke ends.
- **Test.** `detaches_no_leaving_standby_that_is_asked_to_take_over`.
