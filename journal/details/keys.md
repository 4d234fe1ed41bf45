# Keys that enter and leave a match: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/keys.md) leaves out. The code takes precedence.

## Cost

The keys that a delegation starts with have numbers, which `get_record_index` returns and which never change. A transaction names any other key by its text, once.
With a `TransactionBuffer`, list those in a `KeyPreamble`.

Such a key counts toward the delegation's 512 KiB with its text and 8 bytes. A released record counts toward both limits until it is unlocked. A checkpoint carries
each new key without its prefix, and the whole value of each added or released record once.

A block locks about 32,000 existing records under prefixes. Beyond that, a request with more than 64 gets `overloaded`, which the SDKs retry.

Each `add_keys` takes at least one write of the ledger's budget, so 500 joins a second leave three quarters of the default budget for checkpoints, among them one for each join.
Joins have their own [class](../../docs/internals/scheduling.md#classes).

## Temporary records

| | Rule |
|---|---|
| At the outcome | The integers at offset 0 of the records under a remainder's prefix are credited to its target. So keep other data, such as units, outside that prefix. |
| A credit from outside the match | Goes to the remainder's target at once, since the match would never see it. It follows up to 8 remainders in a row, and further ones at the next delegation's outcome. |
| The owner has lost the permission for the target | A direct credit, and a join that declares a refund to the record, get `unauthorized`. Each balance stays at its key, as an ordinary record. |
| Another match's finish or refund that credits a record with no remainder | Cannot be refused. It is held, and creates an ordinary record after the deletion. |
| `put`, `add` and a program's writes | Are no payments, and are not checked |
| Limits | 16 temporary prefixes and 16 remainders, each one item of the write budget. The owner needs the `write` permission for each target. |
