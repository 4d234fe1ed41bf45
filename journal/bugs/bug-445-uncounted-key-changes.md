# Bug 445: short-lived records stalled the chain

- **Found by** the independent test of limits. 500 matches that replaced 1,000 keys in each checkpoint made all voters wait for their merges, at a limit of 1 GiB. The term rose by 10.
- **Cause.** Each created or deleted key is an entry of the ledger's change sets, and no quota counted those.
- **Fix.** A checkpoint spends credit for 256 bytes and twice the key's text per change, as a copy.
- **Rejected.** Charging each change as an item would also slow ordinary matches that spawn units, at any limit.
- **Tests.** `spends_credit_on_each_key_that_a_checkpoint_creates`, and `limits/short-lived-records-stall-chain`: blocks are now 0.4 s apart, with no election and 656 MiB.
- **Remaining.** At the default limit of 16 GiB the write budget is the tighter bound. On a host with a load of 75, that load then had blocks of 1.1 s on average and 1.6 s at most, no election and 3.4 GiB. A merge of 40 blocks took 11 s.
- **Cost.** At a limit of 1 GiB, a block has about 40,000 key changes. Executors of 0.2.0 still charge too little.
