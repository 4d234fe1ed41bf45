# Bug 346: a burst interrupted spectators that read fast enough

- **Found by** an independent test of the relays.
- **Cause.** A backlog of 64 kB counted as slow reading, and the hub produces a burst faster than any link carries it.
- **Fix.** The excess waits as references to the audience's payloads, for up to 3 s and 4 MB. A larger backlog would be a copy for each of 16,384 connections.
- **Tests.** `burst_costs_a_spectator_that_reads_no_update_and_no_message`, and the case `relays/burst-drops-updates-of-fast-spectator`.
