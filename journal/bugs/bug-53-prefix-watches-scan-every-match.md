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
- **Partial fix.** A block travels in [parts](../watch-encoding.md). Sharing one block among equal watches would at best have reached the 8.4 s of a single watch, and failed at twice the size.
- **Tests.** `sends_a_large_block_in_parts_that_add_up_to_it`.
- **Open.** On 32 cores the case passed four runs at load averages of 28 to 102, with silences of 6 to 9 s, and failed one at 100 to 150 and one earlier near 100.
- **Rejected.** Keeping the large block and encoding the later ones ahead. The consumer's own thread is the slow part, and one that reads nothing for 10 s loses its connection anyway.
