# Bug 53, the ledger's part: each prefix watch scans every match

- **Found by** the independent stress test.
- **Symptom.** With 3,000 matches whose keys were `pool/N/` and `unit/N/I`, and one watch of `pool/N/` for each, most watches fell behind and got `gap`.
- **Cause.** A block's changes were indexed by the common prefix of each delegation's keys. That prefix was empty, so every watch read every changed key.
- **Fix.** `change_group.rs` sorts the keys of the changes that share a common prefix, once 16 watches have scanned them. Later watches search that order.
- **Cost.** One sort per block, and 8 bytes per changed key while the block is retained. A node with fewer watches pays neither.
- **Tests.** `one_watch_per_match_visits_each_key_a_bounded_number_of_times`, and the case `stress/prefix-watches-scan-every-match`.
