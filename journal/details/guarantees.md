# Guarantees: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/guarantees.md) leaves out. The code takes precedence.

## Listings

All pages of `leasehold list`, and of a listing in TypeScript, C, C# or Python, are one atomic read. Rust has `list_records_at` for that, and HTTP the parameter `height`.
Every node has the states of the last 16 s. The one that served the first page, and any that serves a page after 8 s, keeps its state until 10 minutes after the last page, for up to 256 heights.
These states keep the earlier versions of all records that change meanwhile, up to an eighth of the chain's [limit](../../docs/reference/quotas.md) in memory and a quarter of that on disk.
Beyond any limit, a node first drops the states whose pause most exceeds the time that their listing has run. A node that lacks the state gets the page from the others. Once no reachable node has it, the listing fails with `gap`: start it again.

## How they are tested

| Promise | The system tests that show it, in `crates/cli/tests/system` |
|---|---|
| P1 | `executor_faults.rs`, `disks.rs`; a final checkpoint that is delivered twice in `stale_messages.rs` |
| P2 | `stale_messages.rs`: a paused executor's late commits, and a stale number after a new delegation |
| P3 | `checkpoints.rs`: whole checkpoints amid a batch; `elections.rs`: no default read on a node that is cut off |
| P3, P5 | `agreement.rs`: a divergent leader, follower and replica, and a chain without three equal states |
| P4 | `overload.rs`: a mass revert on a saturated ledger; `elections.rs`: the leader dies before the expiry |
| P5 | `overload.rs`: 20 times the budget; `elections.rs`: a paused leader, and all five nodes down |
| P6 | `standby.rs`: killed, paused and cut-off primaries, an isolated standby, and the expiry of all leases |
| P8 | `archives.rs`; `../feed`, and `../economy/postgres.rs`: a sink, its database and the archives killed at random |
| P9 | `relays.rs`: killed, paused, full and cut-off relays; `crates/relay/tests`: seeded faults; `recordings.rs`, `recording_access.rs`, `delays.test.js` |
