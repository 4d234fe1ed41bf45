# Bug 442: many applications' starts starved direct writes

- **Found by** the independent test of limits. While 30 principals started matches on prefixes, a dead executor's record took 114 s to write.
- **Cause.** The buckets for processor time and reads were shared by all classes. A class that is expensive per write never uses its share of writes, so it was served first and filled them in every block.
- **Fix.** Each bucket also keeps a debt per class, and repays those evenly. The classes also share the repayment of the flows, because one writer otherwise got a 31st of it beside 30 applications. A full bucket stops only the classes that owe a fifth of it.
- **Rejected.** Admitting every flow without a debt: 30 new flows with expensive transactions would all run in one block.
- **Tests.** `class_keeps_its_share_while_an_earlier_class_fills_every_block`, and `limits/starts-starve-direct-writes`, in which the write now succeeds 6.1 s after the kill.
- **Cost.** One block can take 216 ms of clients' work instead of 120, if all five classes have a backlog. The average is unchanged.
