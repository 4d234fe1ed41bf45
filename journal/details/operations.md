# Operations: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/guides/operations.md) leaves out. The code takes precedence.

## Restart every node

A voter is safe to restart when the other four have synced the log, except for at most three blocks, and have the leader's state. A leader that is stopped hands over first, and an executor that is
stopped moves its delegations to the other hosts, so nothing is rolled back. For one node after the other, `manage restart` waits
until it is safe (`leasehold status --wait-until-safe NAME`), installs it, and waits until it is ready. It stops at the first failure.
Installing also copies your `leasehold` binary. For a node that is down, use `manage install`,
which continues after a host that fails, and then exits with 1. A file on a host is replaced only by a complete, synced one.
An installation that does not fit the host's disk fails before the copy that does not fit, and a failed one removes its partial files. A chain's import or backup is copied only if the host lacks an intact copy.

## Give and withdraw permissions

Withdrawing a prefix revokes the delegations that need it, and withdrawing a principal's last key revokes all of them. Their executors
commit what they have applied, and hand the records back, however many blocks that takes. Those that remain revert once none has ended for one lease TTL, or when you revoke them as an administrator.
The ledger checks up to 4,096 of the principal's delegations per block. If the
principal gets the permission or a key again within 10 minutes, it can resume them. To narrow a prefix, grant the new one first.

## Back up

A replica or a follower sends its state while the cluster runs. If it fails, or its state fails the verification, the command tries the next node. The backup has every block that had committed when the command
began. The command then verifies the file, with memory only for the live delegations. The file has no name until then, so an interrupted command leaves none. On a file system without `O_TMPFILE` it is then copied through a `.tmp*` file, which a child process removes if the command is killed.

## Restore

The new chain continues its heights at the next multiple of 10^9, and its outcome cursors, delegation numbers, and lease and group IDs at the next
multiple of 10^12, so it repeats no number and no record version. A height or cursor from after the backup gets `chain_mismatch`.
Move such a reader of the outcome feed back to the cursor that `restore` prints, and reconcile the outcomes that it handled after that one.
`deployment/genesis.toml` counts the restores, so renew your copy of `deployment/` after each. `manage install` refuses a copy that a host shows to be outdated.

A restore never revives a key or a permission that the backup, the deployment or a surviving ledger node shows as withdrawn. The chain starts with:

1. The principals of `hosts.toml`, with the keys that are now in their files.
2. Every later `leasehold principal` or `leasehold key` change that used a profile in `deployment/profiles/`. Those commands record it in `principal-log.toml`.

`manage kill` and `manage stop` copy each ledger node's last principals to `deployment/last-principals/`. If a copy fails, they name the node and exit with 1: repeat the command before you restore.
A right that the backup's principal lacks, or that of the latest copy, is left out,
unless the log shows its grant in a later block. So is one that a command has withdrawn and no command has granted again. `restore --trust PRINCIPAL` keeps it.
If no administrator would remain, a trusted one also keeps its last key. If that was stolen, first delete the profile's key file and create it again with `leasehold key generate`. Any other principal keeps its records, but has no key or permission. `restore` prints the commands that would undo each difference.
If no node that knew of a withdrawal through an SDK or a copied profile survives, nothing records it: repeat it with the deployment's own profile before the restore, which records it even if the ledger is down or answers `not_found`.

## Recover from an outage

Voters with empty disks never begin a chain a second time. Once a chain has a block, each ledger node creates the empty file `started/CHAIN_ID`
beside its genesis file, or in `start_marker_dir`. A voter that lacks the file and cannot create it does not start. `manage wait` creates it in `deployment/nodes/` for replacement machines. If your copy of `deployment/` lacks it, `manage install` asks every host
whether the chain has started. It cannot tell if all hosts are new, so make that copy after `manage wait`. A tool that replaces `manage` must
keep that file with the node's configuration. If any voter has the file or a committed block, a voter without data counts as one with [corrupt files](../../docs/guides/operations.md#corrupt-files).

### A chain that forked under `a5ade5c`

That release could leave its leader with another state than the followers, who then exited with "cannot execute a block". Before you upgrade it, compare `state_hash`
at equal `height` in `leasehold status --json`, and take the backup from a node of the majority.

The upgrade repairs such a chain. Every log replays to the followers' state, a transaction that fails there has no effect, and a node whose snapshot has the other
state loads theirs. What only the old leader confirmed is not in that state, so reconcile the outcomes and receipts that your applications handled since the fork.

## Corrupt files

A node's state is the file `snapshot` and the directory `store-*` that it names, which has the records. Both, and the log, have checksums.
Data that the disk cannot read counts as corrupt, and so does a snapshot or a store that is missing or does not match the other.
After a start, and then at most hourly, a node reads all its records. If they contradict its state hash, it has [diverged](../../docs/guides/operations.md#nodes-that-disagree).
A node exits when it reads corrupt data or its disk is full, and systemd starts it again.
At its start, a node sets unusable data aside in its data directory, and copies the state from its peers before it votes or answers.

A write that a power loss has torn is not corruption, so before it acknowledges a write, a node syncs a second file that tells the two apart. That is `sync-mark`, after the log.
If syncs take over 50 ms, it is `tail-copy` (4 MiB), beside the log: a copy of the write, which also repairs it. A write above 3.8 MB, and the first ones on a slow disk, take two syncs in turn.

| Name | Holds | Until |
|---|---|---|
| `damaged` | The last corrupt snapshot or log segment, or the snapshot of a corrupt store | You delete it |
| `quarantine/` | The files that depended on it, or on a missing one. It is empty if the log has lost its synced end, or while a node without data copies it. | The node has recovered |
| `recovery-pending` | No data. It records the loss even if `quarantine/` is removed. | The node has recovered |
| `cut-tail` | The end of the last log segment from its first invalid record, if no record after it is known to be synced, as after a power loss | You delete it |
