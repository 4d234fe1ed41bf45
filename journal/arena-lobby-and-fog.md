# The arena's lobby and fog of war

**Problem.** A lobby was a delegation, so a cancel abandoned it for everyone, and a sword that was bought there was shown in play but not locked.
Every page could read every unit.

**Decision.** A lobby is a list in the game server. Its start is one `delegate` with every fee and the sword, and a late joiner is one `add_keys`.
Both are idempotent, so the server repeats them after `outcome_unknown` until it has an answer. The other options were rejected on paper, and not built.

| Choice | Rejected | Why |
|---|---|---|
| No fee before the start | Refunding one seat of a delegated lobby | A refund's source cannot be released, and only a finish has credits. It would take a locked wallet, two ledger steps, and a new seat key for each join. |
| The program copies the visible enemies into one record per player | A token for each change of visibility | A token's `readable` is fixed, and the game server would be on the path of every tick. |
| Gold, target and the unit counter are private too | Private units alone | They reveal an army's size and destination. |
| A late joiner's base has the health of the weakest | Full health | The healthiest base wins at the time limit, so a join at the last tick would take the prize. |
| Secrets in `localStorage`, with a Web Lock per open tab | One secret per browser | A second tab is how one person tries the game with two players. |

The `game` record and the seats stay after a match, as its final board. A seat under an owned prefix could not be written by `add_keys`.
