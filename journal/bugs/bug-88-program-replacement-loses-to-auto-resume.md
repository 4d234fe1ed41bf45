# Bug 88: a program's replacement loses to `auto_resume`

**Found by** the independent test of a studio's backend. After `revoke N`, the server's handle resumed the match with the old program, and `resume N --program` got `not_resumable`.

**Cause.** The recipe has two transactions, and the handle acts between them. It must: an automatic revoke looks the same on the ledger.

**Fix.** If `N` was revoked and its active successor has the same program and fuel, `leasehold resume` revokes that successor and sends a resume every 100 ms.
A handle resumes only after the end has committed, so one of those precedes it. Otherwise the command repeats with the next successor until its timeout.
The SDKs' `resume` is unchanged: a server revokes through its handle, which then does not resume.

**What lost.** A pending program change in the revoke would be atomic, but needs a new field in the stored state.

**Cost.** The players see a second pause.

**Test.** `programs/program-replacement-loses-to-auto-resume`.
