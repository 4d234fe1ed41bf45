# Bug 161: a player's report overrides the owner's choice

- **Found by** the review of the changed guarantees, by reading.
- **Symptom.** An owner with `auto_revoke` off cannot keep its players from starting an automatic revoke.
- **Cause.** The fix of bug 51 accepts any writer's report, and neither the token nor the terms have the owner's choice.
- **Open.** Not tried: a flag in the token that `State::find_reported_lease` checks. The fix of 51 stays, because P4 is the brief's.
- **Tests.** The case `known/player-overrides-auto-revoke`, an expected failure.
