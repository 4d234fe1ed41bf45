# Bug 419: spectators or anonymous frames made an executor disconnect a match server

- **Found by** the independent test of the guards. 2,250 cut-off spectators, or as many partial frames, got a server's 5,000 matches revoked.
- **Cause.** Above 512 MiB of buffers the executor closed the largest client, and counted its table of channels. A flood of medium buffers thus selected the match server, again after each reconnect.
- **Fix.** `select_evictions` closes anonymous connections, then observers, players and owners, each only while its class exceeds its share. Within a class it ranks by bytes per channel, which spares relays, and anonymous connections by age, which spares a server that has just reconnected. The table no longer counts, since bug 420 bounds it.
- **Rejected.** A strict order without shares: one owner that does not read would disconnect every player.
- **Tests.** `flood_of_one_class_evicts_only_that_class`, `classifies_a_connection_by_its_best_token_and_holds_no_memory_for_a_high_channel_id`, `limits/cut-off-spectators-evict-match-server` and `limits/anonymous-buffers-evict-match-server`.
- **Cost.** An eviction frees 64 MiB at once.
