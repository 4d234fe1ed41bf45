# Bug 450: one player's messages delayed a slow spectator's updates on a relay

- **Found by** the independent test of guards: `relays/player-messages-starve-slow-spectator`.
- **Cause.** Only the executor skipped a player's messages beyond 4 KiB/s for a slow recipient, and a relay is a fast one.
- **Fix.** The relay applies the same rate to each slot. A spectator whose queue is a second old gets none of the excess for a minute. The case's updates are now up to 0.2 s late, instead of 7 s.
- **Tests.** The case, and `spectator_that_was_a_second_behind_gets_no_optional_message_for_a_minute`.
- **Cost.** A message names only its slot, so on a relay the rate covers the owner's messages too. A program's are exempt.
