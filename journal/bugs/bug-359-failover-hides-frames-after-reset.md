# Bug 359: a failover hid a player's frames

- **Found by** an independent test, `recordings/failover-hides-frames-after-reset`.
- **Cause.** A standby's recorder had default slot generations until its promotion. If only it had the entries after a reset, the archive took the failover's index for the reset's.
- **Fix.** The copy of a member has the generations, and the stream has a record for each reset.
- **Test.** Only the case. The simulator does not check the generations of chunks.
