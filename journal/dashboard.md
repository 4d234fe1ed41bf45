# The dashboard's figures

## Commit lag

The first chart showed the time between two checkpoints of one delegation, which is all that the ledger sees. It was wrong in both directions: a pause of three
voters for 13 s showed as 1.2 s, because heights stand still too, and one commit after an idle minute showed as 61 s.

| Option | Result |
|---|---|
| The page scrapes each executor's `/metrics` | Not built: 1,000 requests a second, on ports that browsers may not reach. |
| Seal times instead of heights | Not built: it fixes the outage, and not the idle delegation. |
| Each commit carries the worst lag that its executor has measured | Chosen. It costs one to four bytes per commit. The figure arrives one block late, and only the worst is known, so the percentiles are gone. |

## Voters

Only the leader follows its peers, and the page must work on any node, also one that is cut off. So the node asks each voter for its status, and caches the answers for
a second, which bounds what anonymous requests can cause. Letting the page ask the voters was rejected: the node does not know their HTTP addresses.

## Refreshes

Replacing each panel every second destroyed the focus and the selection. The page now builds the new elements as before, and patches the differences into the old ones.
That is 40 lines, against a framework and a build step for files that the binary embeds.
