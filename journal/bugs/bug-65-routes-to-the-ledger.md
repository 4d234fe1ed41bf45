# Bug 65: an executor that reached a follower lost its lease

- **Found by** the independent tests of histories, consensus and executors.
- **Symptom and cause.** Each renewal took one route, which was replaced only when its feed fell silent.

| Fault | Cause | Fix |
|---|---|---|
| Loss towards the leader | Any status from the leader moved the feed back to it. | A link that was slow while the feed worked must be prompt for 10 s first. A source that leaves a status unanswered while others answer is replaced. |
| Two pauses, and a cut from the leader | Buffered blocks made the route look alive for the whole time between the pauses. | A renewal is late after 5 blocks or 2.4 s. It then goes through every voter. |
| A lagging follower | Its blocks kept arriving, ever later. | A source is replaced if it reports a height 3 below one that was known before the request, which no delay of the link can cause. |
| Slow forwarding | The follower confirmed a commit at once and queued it whole, so the executor saw a fast link, and every copy expired. | The follower forwards each part, and the leader confirms it. |
| Past outages | Only a delivered block reset a link's doubled timeout. | A block resets that of every link that has answered. |
| A start without a path to the leader | The registration was not relayed. | The followers take turns to relay it. |

- **Related.** A connection attempt had 1.2 s for TCP, TLS and `Hello`. It now gets five measured round trips, and doubles up to 4.8 s before the first measurement.
- **Cost.** A late renewal is sent five times. An executor can stay on a follower for 10 s longer than needed. Probes slow from 200 to 800 ms while the feed works.
- **Tests.** `crates/executor/tests/engine/routes.rs`, `forwards_a_commit_in_parts_that_only_the_leader_confirms`; the cases `leases/slow-forwarding-reverts-healthy-executor`, `leases/lossy-link-to-leader`, `leases/two-pauses-and-cut-from-leader`, `leases/lagging-follower-reverts-healthy-executor`, `leases/past-outages-lengthen-link-timeouts` and `leases/executor-cut-from-leader-never-registers`.
