# Bug 53, the ledger's part: each prefix watch scans every match

- **Found by** the independent stress test.
- **Symptom.** With 3,000 matches whose keys were `pool/N/` and `unit/N/I`, and one watch of `pool/N/` for each, most watches fell behind and got `gap`.
- **Cause.** A block's changes were indexed by the common prefix of each delegation's keys. That prefix was empty, so every watch read every changed key.
- **Fix.** `change_group.rs` sorts the keys of the changes that share a common prefix, once 16 watches have scanned them. Later watches search that order.
- **Cost.** One sort per block, and 8 bytes per changed key while the block is retained. A node with fewer watches pays neither.
- **Tests.** `one_watch_per_match_visits_each_key_a_bounded_number_of_times`, and the case `watches/prefix-watches-scan-every-match`.

## The revert of a million records

A watch that a node cannot serve within its 40 retained blocks gets `gap`, and skips nothing. The case above passed at a load average near 70 on 32 cores, with no watch more than 1 block behind.

A mass revert still ended broad watches. With 20,000 matches of 50 records, on a debug build at a load average above 100, 12 watches of all matches
got `gap` (`watches/watch-fails-at-revert-storm`), and a single one got the block after 8.4 s.

- **Cause.** The revert's watch block has the values of all million records in one message, and each watch builds its own. The SDK hears nothing meanwhile, so it moves the watch after 1.2 s, and the next node builds it too.
- **First fix.** A block travels in [parts](../watch-encoding.md). Sharing one block among equal watches would at best have reached the 8.4 s of a single watch, and failed at twice the size.
- **Tests.** `sends_a_large_block_in_parts_that_add_up_to_it`.
- **What remained.** On 32 cores the case passed four runs at load averages of 28 to 102, with silences of 6 to 9 s, and failed two near 100 to 150. The 40 blocks still limited the time for any size.
- **Second fix.** Each part renews a demand, for which the node keeps that block and all later ones: for 30 blocks, plus one per 4,096 keys (`watch_backlog.rs`). The backlog has at most 750 blocks and a sixteenth of the chain's limit on memory.
  The sorted keys stay too, so a client whose timeout was shorter than the sort finds them when it returns. The SDK waits 4.8 s between parts, and after a `gap` it returns to the node that was sending.
- **Result.** Over 5 Mbit/s, a revert of 100,000 records gave `gap` before, and now arrives 102 blocks late (`watches/watch-gets-gap-on-slow-link`). The storm passed five runs of five at load averages of 109 to 148.
  At 150 to 350 it passed three of six. No watch got `gap` there either, but some had not caught up within the case's 40 s.
- **Rejected.** A pin that belongs to the connection. The consumer's own thread is the slow part, and one that reads nothing for 10 s loses its connection.
- **Tests.** `keeps_the_blocks_of_a_watch_that_receives_a_large_one_slowly`, `keeps_at_most_five_minutes_of_blocks_for_watches` and `returns_after_a_gap_to_the_node_that_was_sending_a_large_block`.
