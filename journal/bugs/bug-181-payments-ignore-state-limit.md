# Bug 181: uncharged work copied as much under any `max_state_bytes`

- **Found by** a review of the fix of bug 47.
- **Symptom.** At a limit of 512 MiB, final credits to large records rewrote 32 MiB per block, as they do at 16 GiB. A node retains 44 blocks, so a steady load of them would take 1.4 GiB. This was measured on the state machine only.
- **Cause.** The quotas of uncharged payments and of the cleanup were constants.
- **Fix.** From block version 5, each is at most an eighth of the limit over the retained blocks, and at least 1,024 pages. The payments that a transaction needs first keep their quota, because the leader meters them.
- **Cost.** Below 11 GiB, a burst of refunds takes up to 8 times as many blocks. Below 5.5 GiB, so does a burst of cleanup, up to 4 times.
- **Test.** `final_credits_copy_less_per_block_under_a_low_state_limit` (ledger-state).
