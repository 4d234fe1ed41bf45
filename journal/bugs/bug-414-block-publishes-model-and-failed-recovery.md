# Bug 414: a block showed private records once no private match was live

- **Found by** the independent test of guards: `privacy/model-publishes-temporary-records` and `privacy/failed-recovery-publishes-temporary-records`.
- **Cause.** `hides_transaction` returned early if no name had private records. But a model has samples of ended matches, and a failed recovery's number belongs to no delegation.
- **Fix.** Both are always hidden. So is any transaction that names an ended recorded match with private records, such as a late `add_keys`, and one that names a key which was hidden before its block.
- **Tests.** `block_hides_a_model_and_a_failed_recovery_after_the_last_private_match`, and the marker search of `secrets.rs`.
- **Cost.** Only an administrator gets the `raw` of a `publish_model`, so the block audit of `bench` always sends its key's token.
