# Benchmarks: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/benchmarks.md) leaves out. The code takes precedence.

### Programs

The game of `crates/skirmish` runs on the executor's timer, at `ticks_per_s`, and each match gets 10 inputs a second. With `"program"` they
arrive on shared connections, and with `"program_players"` from 5 subscribed connections in turn. The latencies are those of the inputs.
`tick_fraction` counts the timer's ticks: the sequences between two acks, or those that all five players received.
The percentiles in `details` then have `tick_delivery`, the time from when a tick was due until its last player had it. The checker runs the same
rules natively. A match whose state it cannot determine is unjudged, which makes the run invalid.

## What is checked

| Violation | Found when |
|---|---|
| `wrong_read` | A read's values or locks differ from those of one whole checkpoint at its height. With `reassign`, records may keep their lock after a lease's expiry for as long as a [reservation](../../docs/reference/delegations.md) lasts. |
| `stale_read` | A read is older than a read or a notice that completed before it began. |
| `wrong_outcome` | A transaction has no outcome, two, or one that disagrees with its sequence or with the ledger. |
| `lost_commit` | A delegation ends below a checkpoint that a read or a notice showed. |
| `wrong_snapshot` | A new delegation, a successor or a rollback starts from other values than the ledger's. |
| `second_writer` | A write, a delegation or a resume takes a record that belongs to another writer. |
| `ack_after_end` | A transaction is acknowledged that was sent after the client had seen the block that ended its delegation. |
| `wrong_refusal` | A free record is refused as delegated. |
| `late_revert` | A sampled record is still locked 15 s after its executor's fault began, by a delegation that was not served since. Time without three voters does not count. `locked_with_quorum_s` in `details.faults` has that time for each fault. |
| `early_copy` | A spectator had a state sooner than `delay_s` after its scheduled time, or saw a rollback. |
| `wrong_copy` | The records of a subscribed player, a spectator or a watcher differ from the model after any update. `unchecked_copies` counts those of rolled-back or undetermined states. |
| `wrong_feed` | A consumer repeats a change. Or its mirror differs from a watch or a random read of the ledger, from the final listing, from another consumer's, or from an archive's listing of a past height. |
| `budget_overrun` | A block's raw transactions cost more than the budget, or than they were charged. |
| `block_spacing` | Two seals are less than 400 ms apart, by the leader's clock or by the client's. |
| `final_state` | After every match has been handed back, a record on any node differs from the model, or two state hashes differ. |

Answers arrive on different connections, so a result that the model does not explain yet is checked again. If it is still unexplained
after 120 s, the run cannot pass, and the result is judged when the run ends:

| The result | The run |
|---|---|
| Is still wrong | Has a violation |
| Was explained later, as happens when the generator is starved of CPU | Is invalid; `late_explanations` counts it |
| Cannot be decided, or is beyond 10,000 such results in a shard | Is invalid; `unjudged_results` counts it |

A delegation request without an outcome fails the run. It may have locked its records, so a mismatch on one of them counts as unjudged.

## History

The file of `--history` grows by about 200 MB a second at the peak. The first line is a header with `history_version` and `contents`, from which all values follow. Each later line has `shard`, `at`
(nanoseconds since the start) and an `event` with the fields of `Event` in `crates/checker/src/history.rs`.
`leasehold check-history FILE` runs the checker on it, prints the result as JSON, and exits non-zero on a violation, a late explanation or an unjudged result.

## Scenario files

| `private_fraction` | 0 | That share of each match's records is private, and readers of the match use its owner's key. On an existing cluster, the audit decodes only the transactions that the profile's key may read, and a block with any other counts as unaudited. |

| `key_layout` | `"adjacent"` | With `"scattered"`, each record is drawn at random from the free ones. Such groups share 99% of the spare imported records, and their keys have 20 bytes. |

| `reads_per_s`, `skew`, `whole_match_fraction` | 0 | Poisson reads of a whole match or of one record, until 30 s after the match ends. Each goes to the next ledger node. With a `machine_count` above 1 the SDK chooses it, and skips the leader. |

| `gap_s`, `duration_s` | | Ranges. Draws one sequence of faults for the ledger and one for the executors. Each uses every action and target before it repeats one, and waits for the ledger's recovery. |

`delegated_fraction` and `overlap_fraction` skip matches in their last 3 s, and those of a faulted executor.

## Existing clusters and several machines

A generator sets a match's samples aside once the match is interrupted, and the merge excludes those that a named fault explains. `writable_s` needs an `[[event]]` on an executor.
The run is invalid if fewer faults are named than the scenario has events.
