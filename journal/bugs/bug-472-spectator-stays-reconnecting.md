# Bug 472: a spectator stayed `reconnecting` after an idle match had moved, or after a restore

- **Found by** the independent tests of audiences and of payments: `relays/delayed-spectator-stays-reconnecting-after-move` and `relays/spectator-ignores-restored-chain`.
- **Cause.** A relay that follows a recording learns of a successor only with its first entry, so it seemed behind a spectator that had joined later. And a relay of another chain counted as an ordinary failure, while a relayed handle never contacts a voter.
- **Fix.** A delayed spectator with the relay's state attaches whichever delegation it names. After a relay's incompatible `Hello`, the client asks the voters, whose majority closes its handles.
- **Tests.** The two cases, which run in CI.
- **Cost.** None. A spectator that can reach only relays still cannot tell a restore from a misconfigured relay.
