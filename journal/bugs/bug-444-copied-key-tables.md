# Bug 444: checkpoints that change keys copied uncounted tables

- **Found by** the independent test of limits. 400 matches with 200 kB of keys, and one new key per tick, took 3.5 GiB on each voter at a limit of 1 GiB.
- **Cause.** The executor charged a checkpoint for its values. One with key changes also makes the ledger copy the table of keys, which 40 blocks retain.
- **Fix.** `count_copied_key_bytes` adds that table to the credit that the checkpoint spends. The cost stays below a rewrite of the largest delegation, so it always fits a block.
- **Ruled out.** `AddKeys` shares the table with the previous lineage.
- **Tests.** `spends_credit_on_the_table_of_keys_that_one_new_key_copies`, and `limits/key-changes-exhaust-ledger-memory`, in which a voter now takes 1.25 GiB.
- **Cost.** Such matches commit less often once they reach the copy quota. Executors of 0.2.0 still charge too little.
