# When the history changes under a client

Four faults had one shape: a client held something (a cursor, a height, a chain ID, a name), the ledger lost or forgot
what it referred to, and the next request succeeded with another meaning.

## Positions after a restore

A restored chain issued the cursors after the backup again, so a reader with a later cursor skipped outcomes. Refusing
a cursor beyond the end helps only until the new chain has grown past it.

| Option | Verdict |
|---|---|
| Opaque cursors with the chain ID in them | Changes the type of every height and cursor in four interfaces, and of each one that an application has stored. It also refuses the cursor that is restored with the backup, which is right. |
| The chain ID as a separate parameter | Protects only those who pass it. Kept as `chain_id` for HTTP, where nothing else tells two unrelated chains apart. |
| Each restore continues its counters in a range of its own | Chosen. Positions stay numbers, shared history stays valid, and version guards and delegation numbers are covered without a line of their own. |

The range could come from the wall clock, which would survive a stale copy of the deployment directory, but not a wrong
clock, and the numbers would be unreadable. It is a counter in the genesis file instead. Heights are the state machine's
clock, so the jump also moves every deadline: without that, a restore would drop all unread outcomes at once.
Delegation numbers of a restored chain take 6 bytes in a checkpoint, against 3 or 4 before.

A position ahead of a node may come from a faster node, so the node asks for a read index before it calls one wrong.
The HTTP watch used to guess from a distance of 5 blocks, and so ended the `EventSource` of a client that met a lagging node.

## Five empty disks

From the configuration and the disks alone, a first start and a total loss are the same. Something must remember.

| Option | Verdict |
|---|---|
| A random ID in the first block, which clients pin | A process that starts afterwards with the old profile has pinned nothing, and reads empty balances. |
| A command that starts the chain once | Complete, but a manual step for every deployment that does not use `manage`. |
| A marker beside the genesis file | Chosen. A voter with the marker and no data joins the existing rule for corrupt disks, which also stops three or four wiped voters from continuing without the last blocks. |

The marker does not help if all five machines are rebuilt from files that neither a node nor `manage wait` has marked.

## Names

A name was forgotten a day after its outcome, and a later retry charged the entry fee again. Refusing every old name and no new one takes
memory for each name, unless the request says how old it is, and a server that crashed knows only its match's ID. A Bloom filter fills up, and merging
neighbouring names into ranges refuses fresh random ones. So the ledger keeps a name only if its request wrote records, and an owner
replaces any number of them by one retired prefix. At 38 matches a second and names of 20 bytes, that is a calculated 131 MB of quota a day until then.

## Gaps

`gap` compared a cursor with the oldest outcome of any owner. The ledger now keeps the last dropped cursor per owner. Cursor 0
meant both "from the start" and "from whatever is left", and the second meaning is now the absence of a cursor.

## Corruption is not proof of a start

The first rule refused to start whenever one voter reported lost data and no log had an entry. Six of 52,000 simulated runs then never began
their chain: a voter's files were corrupt before the first entry. The poll answer now says whether the marker exists, and only that refuses.
