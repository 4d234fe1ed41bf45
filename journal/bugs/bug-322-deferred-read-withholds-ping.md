# Bug 322: a delegation was revoked after its writer had returned with a read

- **Found by** the simulator's P5, in seed 5001154 of `838fd3e8`. The check was right.
- **Symptom.** After a cut of 8 s, the executor revoked a delegation 0.5 s after its writer had reopened a channel.
- **Cause.** A client withholds its first ping from an unreachable executor until a request is answered ([bug 49](bug-49-lost-large-packets.md)). An executor defers a read
  of a delegation that may be leaving, and keeps that delegation only after a ping. So each waited for the other, until three heartbeats had passed.
- **Fix.** The withheld ping follows a read at once. It is behind the handle's transactions, so it still does not arrive on a path that drops those.
- **Not chosen.** Counting a read as contact on the executor. A client that has not pinged keeps sending when it hears nothing ([bug 186](bug-186-requests-on-stalled-connection-keep-records.md)).
- **Test.** `sends_a_withheld_ping_behind_a_read`.
