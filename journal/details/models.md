# Checkpoint models: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/models.md) leaves out. The code takes precedence.

## Life cycle

1. After 1 MiB of deltas, or sooner if the chain has no model, an executor samples its checkpoints for at least 12 blocks, and trains on a background thread.
   Half of the samples span one `checkpoint_interval_ms` of a match, however late its checkpoints are. So a model from a time of overload also fits once that ends.
2. It keeps the result if, on the latest samples, which it did not train on, that saves 15% against the plain delta and 3% against its present model.
   Bytes below what the budget charges a checkpoint anyway do not count. So random data, and a budget of one checkpoint per write, get no model.
3. It sends a `publish_model` transaction, which is charged by its size like any other, unless its link would need over 1.5 s for that.
   Its feed announces the model, and it reads that in parts of 1 KiB, which no renewal waits for.
4. It trains again after the next 1 MiB. While that finds nothing better, the pause grows to 10 minutes. It ends if the mean size of checkpoints changes by half.

The ledger stores each model once, and keeps two per lease. A lease that has none gets the latest, so a restarted executor starts with a
model. A model is removed when no lease names it. Models are part of snapshots and backups.

A checkpoint is also encoded as a plain delta, and uses the shorter form, if most of its records do not fit the model or the model does not halve the changed bytes.
So data that changes its shape costs no more than without models. Of the other checkpoints, one in 32 is compared, and after a loss all of the next 1,024.
Until then, a checkpoint whose records fit a template but now change by equal steps can be larger than its plain delta.

## Limits

| Quantity | Limit | Beyond it |
|---|---|---|
| A model | 64 KiB, 32 templates | Training keeps the most frequent templates, and smaller trees. |
| Values of a delegation | 64 KiB | Its checkpoints use the plain delta. |
| Models on the ledger | 2 per live lease. They do not count toward quotas. | A publication replaces the older one. |

All owners on an executor share its model. With more than 32 kinds of records, the rarer ones use zstd or the plain delta.

`checkpoint_models = false` in an [executor's configuration](../../docs/reference/configuration.md#executor) turns models off. The executor's metrics are
`leasehold_executor_model_bytes`, `leasehold_executor_modeled_checkpoints_total` and `leasehold_executor_published_model_bytes_total`.

## What a model understands

A field is predicted from its previous value, the record's other fields, the preceding record, and the number of transactions since the
last checkpoint. Fields that are unchanged or advance by a constant per transaction share one symbol. So one record per unit, with a fixed set of fields, compresses best. Encrypted or compressed values gain nothing.
