# Deployment and operations

The aim was that an operator can go from a list of hosts to a secure cluster, and keep it running, from one page.

## One host list, generated again for every change

`init` could have been a one-time generator with further commands for replicas, executor hosts and certificates. Instead it is
repeatable: it keeps the chain, the signing keys and the authority, and writes everything else anew. Adding a replica, adding an
executor host, renaming a voter and restoring a backup are then one code path. Replicas have an explicit number, because with a list
position, removing one would change the index that the others have in their data directories.

## The guide is the test

`tests/operations/drill.sh` extracts the code blocks of `docs/guides/operations.md` and runs them. Each host has its own network, mount and PID
namespaces, `ssh` enters them, and a stand-in for `systemctl` runs the generated unit's command as its user. Real systemd is not
exercised: the units are only checked with `systemd-analyze verify`.

The first version of the guide had the rolling restart as a shell loop. It passed, because the drill runs under `set -e`. In an
operator's shell the loop would have restarted the next voter after the safety check had failed. It is now `manage restart`.

One run with 5,000 matches (2.48 million updates/s, TLS, release build, 32 cores shared with other work) covered two rolling restarts of
every node, two leadership transfers, the destruction and replacement of the leader's machine at a new address, a new executor host,
rotations of the authority and of two signing keys, a replica and a backup, all within 58 s:

| Violations | Reverts | Lost ticks | Acknowledged ticks | Longest pause of a match | Worst commit lag |
|---|---|---|---|---|---|
| 0 | 0 | 0 | 99.3% | 0.80 s | 2.25 s |

All five voters of the restored chain logged the backup's state hash.

## A backup is the serialized state

The state is copy-on-write, so a node can stream one height from a low-priority thread while it executes later blocks. Copying a data
directory would need the log as well, and would carry the old chain's ID, terms and votes. The state hash leaves out the chain ID, so that a
restore can be verified by equality. Data directories have the chain ID in their name, so a restore deletes nothing.

## Certificates do not expire

The fault model lets wall clocks jump, and all certificates of a deployment would expire on the same day. The price is that revoking one
means replacing the authority: three rolling restarts, which the drill performs. All certificates have one authority, so a profile
needs one file; `certificates.md` says how they differ.

## Rotation has two commands

Adding the new key and removing the old one in a single transaction is simpler, but it would stop a running executor's renewals and end the
tokens of running matches. So `key rotate` adds and `key retire` removes.

## The commit lag alert

The first rule used the ledger's histogram of the time between a delegation's checkpoints. An idle delegation sends none, so a quiet
game would have raised it. The rule now uses the executors' age of the oldest uncommitted transaction. Likewise the budget alert leaves out
periodic checkpoints, which use the whole budget at any peak by design.

## Edited files

Every kind of file that users edit was rewritten as editors and other systems save it (about 27 forms each: byte order marks, line ends, quotes,
other scripts, missing keys), and given to the binary. No form was misread. Three messages misled, and now name the cause: a no-break space
("string values must be quoted"), an empty key path ("mode 755 exposes the key"), and a truncated import, which `init` did not read at all.
A principal's name is compared by its bytes, as keys are, so its composed and decomposed Unicode forms differ.

The worse traps were valid edits without an effect. Narrowing an application's `prefixes` changed nothing on the chain, silently. Applying the
edit from `init` would need the administrator's key and a running cluster, so `init` prints the commands instead.

An edit of `genesis.toml` was worse: before its first snapshot a node replays the log on whatever the file then says. A data directory now records
the hash of its first state. Nodes do not compare that hash with each other, which would need a new peer handshake.

## Stopping an executor host

The unit first had `TimeoutStopSec=120`. A drain needs the ledger, so a stop during a longer outage ended in SIGKILL and a rollback. With
no timeout, a drain that a bug kept from ending blocked `systemctl stop` for good. The executor's unit now waits 15 minutes.

## Upgrading from the first release

A cluster of `7770fcd` played 300 matches for that build's load generator, while its two executors and then its five voters were replaced by the
next build, 3 s apart. In that one run there was no violation, no revert and no lost tick, and the longest pause of a match was 0.38 s.

## A restore takes its permissions from the deployment

A key that was withdrawn after the backup worked again on the restored chain, from its first block. The old chain cannot be asked, since it is
why there is a restore.

| Option | Problem |
|---|---|
| Start with only the administrator, who grants the rest again | Every restore becomes a manual reconstruction, under pressure. |
| The host list and its key files | A stolen key that was withdrawn is still in its file, and principals that were granted by command vanish. |
| A copy of the chain's principals after each command | It is stale after any change made elsewhere, and can then lock the administrator out. |
| The host list, then a log of the edits | Chosen. A principal that neither knows gets nothing. |

A withdrawal is logged before it is submitted, so it also counts while the ledger is down.

That was half of the rule. A withdrawal that only the backup knew, made through an SDK or before the log existed, was undone, because the key was
still in its file. A right that the deployment has and the backup lacks was either granted after the backup or withdrawn before it.

| Option | Problem |
|---|---|
| Only the rights that both have | A key rotation after the backup locks the administrator out. |
| The ledger remembers every withdrawn right | Unbounded state, and released backups have no such list. |
| The log has the height of each confirmed grant | Chosen. Heights grow across restores, so one comparison decides. Older entries have none, and need `--trust`. |

The drill had restored a healthy cluster, and so never noticed that `systemctl stop` waits forever for an executor without a ledger. A timeout on the
drain would trade that for rollbacks in every long outage, so there is `manage kill` instead, and `manage install` kills an executor of another chain.

## Upgrading across a protocol version

`tests/operations/upgrade.sh` took a deployment of `a4b9bbc` with eight uncommitted delegations to the next build, on six simulated hosts
with an almost empty state. From the first stop until every node was ready took 6 s in one run, and no applied transaction was lost.
