# Bug 316: `program replace` misses a recovery

**Cause.** Its poll followed only `Continuation::Successor`.

**Fix.** It uses `get_successor`, and waits while the delegation is recoverable. Bug 317 was the same. The other places that name that variant alone were read, and mean a move or a resume.

**Tests.** `programs/replacement-misses-recovery` and `programs/replacement-ignores-recovery`.
