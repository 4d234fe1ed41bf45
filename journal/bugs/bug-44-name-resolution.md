# Bug 44: a dead name server or address prevented every reconnection

- **Found by** the independent test of faults that other systems have reported.
- **Symptom.** With the first name server or a name's first address silent, 3 s of packet loss stopped the ledger, and a rolling restart reverted healthy executors.
- **Cause.** One timeout covered the lookup and all addresses in sequence, and each retry started from nothing.
- **Fix.** A host has one lookup in flight, which outlives the attempt. After 100 ms, or a failure, its last addresses are used. Attempts on the addresses overlap. Connections to standbys use the same code.
- **Cost.** With slow lookups, one attempt goes to a host's former address. A first lookup may take 12 s instead of 3 s before it fails.
- **Tests.** The unit tests of `crates/net/src/resolver.rs` and `connector.rs`; the cases `connections/dead-first-name-server-stops-ledger`, `second-address-is-never-tried` and `slow-name-lookup-reverts-executor`.
