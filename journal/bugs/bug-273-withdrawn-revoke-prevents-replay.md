# Bug 273: a withdrawn revoke without an effect cancelled the replay and `auto_resume`

- **Found by** a review of the fix of bug 197.
- **Symptom.** The leader and the executor failed together, and a C `revoke` timed out and was lost. The handle rolled back and never resumed, although nothing was revoked.
- **Cause.** A regression of that fix. A cancelled revoke counts as effective until the delegation's end disproves it. That check ran once, and only if no request was pending. A withdrawn request stays pending until it expires, which takes longer than a lease.
- **Fix.** Every poll that shows an end decides by `revoke_height`. From then on a revoke can only cancel a reservation, and the handle sends no resume while there is one.
- **Not changed.** The ledger does not say whose request set `revoke_height`. If another request did, the handle still takes its own revoke as effective, and rolls back.
- **Tests.** `replays_after_a_withdrawn_revoke_only_if_the_delegation_ended_without_it`, and the case `sdks/c-withdrawn-revoke-prevents-replay`.
