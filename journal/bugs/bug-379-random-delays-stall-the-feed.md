# Bug 379: random delays stall an executor's feed until its lease expires

Open.

- **Found by** the simulator's P5, in seed 41041308 of `fd4fd10e`. A quarter of the executor's messages were delayed by up to 2.5 s, in both directions.
- **Cause.** A renewal may name a height at most 9 blocks ahead of the feed, which P4 needs. Here the feed stood at height 54 for 8.5 s, and changed its source six times.
  Another voter's status overtook each source, and three of those connections were replaced after a timeout, with the blocks that were on their way. The renewal for a later height left 1 s before the expiry.
- **Why [the rules for delays](../path-delays.md) miss it.** They keep the connection of the present source. An earlier source's blocks count too, but its connection has only the usual timeout.
- **Not tried.** Keep an earlier source's connection for `2 * MAX_PATH_DELAY` while no block has arrived since its request. That delays the replacement of a dropped connection, so it needs the tests of slow and lossy links.
- **Test.** `keeps_every_lease_under_random_delays` in `crates/sim/tests/links.rs`, an expected failure. With delays of up to 2.3 s on three executors for 42 s, 7 of its first 120 runs lose a lease. Those were not traced.
