# Bug 59: a handle kept waiting or refusing after its network had recovered

**Found by** the independent test of the clients.

**Symptom.** A transaction got no outcome if its token ended during a disconnect. A full handle still refused transactions 20 s after a
reconnect, and a backlog limit refused bursts long after the congestion.

**Cause.** The refusal of the open named no sequence at which the ledger decides the transaction. A checkpoint request was forgotten once it
was sent. The limit was only reconsidered at an acknowledgement, where a burst looked like a backlog.

**Fix.** The executor refuses a slot's holder with `HolderRefused`, which has its sequence. The handle repeats a checkpoint request whenever it
repeats transactions or reconnects, until they commit. An empty backlog clears the limit.

**Tests.** `client-core/tests/core/reconnects.rs`, and `accepts_a_burst_once_the_backlog_has_emptied` in `backlog.rs`.
