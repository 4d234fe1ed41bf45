# Bug 321: a revoke reverted a match that had a healthy standby

- **Found by** the simulator's P6, in seed 5003546 of `838fd3e8`. Six variants on real processes had not shown it.
- **Symptom.** The primary's large packets to the voters were lost while it suspected another peer. An owner's revoke reached its deadline.
- **Causes.** The standby monitor's echo of 1,600 bytes blocked each new route, and nothing timed it. So no demand arrived, and no credit.
  And only one reason for a late final checkpoint started a handover: a large commit that was uploading slowly.

## Fix

1. An echo has the timeouts of an upload. Renewals bypass it, its connection is replaced, and small packets start (`voters/path_echo.rs`).
   A lost answer stops the feed, as a voter's failure does, so there only the second loss in a row starts them.
2. Each block must show that a revoked delegation advances or waits for the ledger (`hand_backs.rs`). After 5 blocks without that, the standby takes over.
   The heartbeat carries that height, so it also works if the primary's feed has stopped. No handover starts in the last 4 blocks.

## Options for telling an overload from a fault

A handover under overload would gain nothing, and would load and copy whole groups.

| Evidence of an overload | Result |
|---|---|
| Recent answers to renewals | In the seed, each new route answered those before its echo blocked it. |
| Full blocks | They are full at every peak, although revoked delegations go first and get their credit. |
| A credit of 0 writes, which the leader sends for revoked demand | Chosen. It shows that the demand arrived and that the way back works. |

## What failed

The first version lost the race: the standby stops acknowledging when it asks for its promotion, and the primary detached it 250 ms later, for the same block.
A primary that has asked for a handover now waits one block more before a detachment.

The simulator's fault `credit_loss` stands for an overload, so it now reduces credits to 0 instead of dropping them.
A dropped large packet still counts as its executor's fault, which excuses no revert beside a healthy standby. Without that, 1 of 300 seeds failed:
two elections and an outage had used 10 of a revoke's 15 blocks when an echo blocked the final upload for its timeout.

**Tests.** `crates/executor/tests/engine/hand_backs.rs`, and `issues_a_credit_of_0_writes_only_for_revoked_work`.
