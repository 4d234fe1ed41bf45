# Private records: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/private-records.md) leaves out. The code takes precedence.

## What the others get

A principal that may not read the records can still abandon a resumable delegation, by writing one of its keys. The records then stay private for as long as it would have been resumable,
which is 10 minutes from its end. Until then, the owner can delegate them again or delete them. Its write publishes that record, and closing the delegation publishes all.
However a delegation is abandoned, its checkpoint withholds each private record that has been written, deleted or locked since, and its outcome names the private prefix in place of a key that was locked again.
If a write or a lock abandoned it, its `program_error` stays the fixed text.
A credit from a principal that may not read its target stays [held](../../docs/reference/payments.md#credits) until that record is written, locked or published.

| A block | `"private": true`, and no `id` or `raw`, for each transaction that declares private or public records, names or credits a withheld key, or commits, extends, resumes or adds keys to a delegation with private records. Only administrators get a [model](../../docs/internals/models.md) that is published while any record is private. |
