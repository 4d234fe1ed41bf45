# Bug 340: voters that restarted after every block prevented an automatic revoke

- **Found by** an independent test.
- **Cause.** The executor sent and repeated its revoke just after a block, which was just when the voters failed.
- **Fix.** A new route gets every recent revoke, withdrawal and decline again. A revoke for silence is decided anew, because its writers may have returned.
- **Tests.** `ends_revokes_while_all_voters_restart_after_each_block`, and the case `revokes/repeated-outages-prevent-automatic-revoke`.
