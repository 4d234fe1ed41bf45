# Bug 92: the arena charges a closed tab, loses a surrender and blocks its players

**Found by** the independent test of the pages.

| It showed | Cause | Fix |
|---|---|---|
| A sale during a rollback blocked every player's Play for 30 s. | It waited for the sword's lock inside the queue of all changes. | The wait precedes the queue, which only checks the lock. The queue also sends no new request to a match without a connection. |
| A closed tab stayed in the lobby, and was charged. | Only Cancel left a lobby. | The page cancels when it unloads, and the server removes a player who is silent for 5 s. |
| A double tap on Play paid. | Start appeared under the finger. | Start is disabled for its first 0.7 s. |
| A surrender was lost in a reconnect or a rollback. | It was sent once. | It is repeated until it commits, and the rollback's notice says so. |

**Tests.** The last two of `examples/arena/test/game.test.js`, the double tap and the surrender in `arena.test.js`, and `pages/arena-charges-closed-tab`.
