# Recordings

A [recording](../docs/reference/recordings.md) needs every committed transaction, but the ledger has only checkpoints, and no player, checkpoint or lease may wait for an archive.

## Design

- **Positions.** An entry's index is its sequence plus the additions of keys so far, so it continues across delegations. An archive stores ranges per delegation, and serves each up to the position that the ledger has committed.
- **Chunks.** An executor seals one at each checkpoint, at 16 kB, and when it copies the delegation to a standby. The entries share the subscribers' encoding. A whole state follows 32 kB of entries, or 8 times its own size.
- **No term matching.** A chunk passes the standby's output barrier, so one delegation never has two entries with one index, and archives merge chunks in any order. The term only decides whose clock counts.
- **Holes.** A gap is `unavailable` until its timeout has passed and the peers have answered. Otherwise a reader would skip what is still in transit.
- **Age.** Each upload has the delegation's clock, and the archive continues it with its own monotonic one. That does not run while the archive is down, which can only lengthen a delay.

| Option | Why not |
|---|---|
| Upload after the commit | Every kill would lose committed entries. |
| The commit waits for an archive | An archive's failure would stop checkpoints. |
| Archives pull from executors | They learn of a delegation a block late, and of a commit too late for a kill. |
| One chunk per tick | Ten times the writes, and nothing is served before its commit. |
| Age in blocks since the commit | Late by the commit lag, which varies. |
| An archive follows its peer's whole log | It doubles the traffic. Asking for gaps costs nothing while there are none. |

## Checks

The simulator's first 60 seeds found a bug: entries that were unsealed when a standby was copied existed only on the primary, and the standby committed them after a failover. One seed in 1,000 found another:
a standby that reverted before its first checkpoint gave its chunks the term 0. Then 1,000 seeds passed this check. At `d2f646e4` it detects `recording-not-flushed-at-copy` at seed 36,
`recording-without-output-commit` at 60, `standby-drops-unarchived-entries` at 20 and `standby-drops-recorded-input` at 3.

One run had 400 matches at 10 Hz, half with a standby. It killed an archive and deleted its recordings, killed an executor, paused both archives for 12 s, and drained an executor.
Each archive alone then had the 227,434 committed transactions, and none of the 300 that were rolled back. The median latency of `apply` was 2.3 to 2.8 ms in every phase.

A tester then found these bugs, whose cases are in `tests/cases/recordings`:

| Bug | Fix |
|---|---|
| 356: a slot's new holder read the state at the reset, with its predecessor's records | It begins before its first transaction, or at the latest state. The first entry after the reset would not do, since a tick can precede the owner's cleanup. |
| 357, 358: an archive that was cut off kept its readers, and honored expired tokens | A page needs a linearizable read of the last 5 s, which queries renew in the background. |
| 359: a standby's chunks lacked the resets | The stream carries the slots' generations. |
| 360: each new gap restarted the timeout of all | It restarts only those of later gaps. |
| 361: `fromLatest` lacked the time of earlier delegations | A state carries that time. |
| 367: a reset outlived a restore | The restore drops the generations that the ledger lacks. The fix of 356 alone would pass this case. |

## Measurements

These ran on 32 cores with a load average of 100. `measure_engine 4000 UPDATES [1] [--recorded]` has no sockets, and ran three times in turn:

| µs per transaction | Without | Recorded |
|---|---|---|
| 1 update | 0.05 to 0.06 | 0.21 to 0.28 |
| 50 updates | 0.7 to 0.9 | 4.7 to 7.1 |
| 50 updates and a subscriber | 4.4 to 6.7 | 5.1 to 6.3 |

A checkpoint takes 2 to 6 µs more. Most of the cost is the comparison of old and new values, which a subscriber needs too.

A match of 18,000 transactions, which is 30 minutes at 10 Hz, was read five times over loopback:

| Updates of 12 random bytes | On disk | Rust | TypeScript |
|---|---|---|---|
| 1 | 0.4 MB | 7 to 16 ms | 0.20 to 0.25 s |
| 50 | 12 MB | 54 to 65 ms | 0.6 to 0.9 s |

Its latest state took 1 to 5 ms. The reader adds 3.2 kB to the browser bundle with brotli.
