# What a token allows, and how an administrator takes records back

## Problem

On `a4b9bbc`, with the documented calls:

| Call | Result |
|---|---|
| A token with no options; `add` and `delete` | The player minted 1,000,000 and deleted another wallet. |
| A token for `transfer` on one 16-byte record that held 100; 1 to itself at offset 4 | 4,294,967,395 |
| A token for `put` on one key, in a delegation of 448 KiB | The owner's next write of 100 bytes was `too_large`. |
| `delegate --duration 100years`, then a withdrawal of the prefix | The application still committed, and the administrator's revoke was `unauthorized`. |
| A second principal's key with the name `executor-1` | Two serving leases had that name. |

The scope was a bitmap of records times a bitmap of operations, and each defaulted to "all".

## Scopes

| Question | Options | Choice |
|---|---|---|
| How a rule names records | Positions in the key list; keys and prefixes as text | Text. Positions are shorter, but cannot name a prefix or a key that is added later. An executor resolves the text to bitmaps when the channel opens. |
| Where the check runs | Inside the apply loop; in a pass before it | Before. It decodes a player's transaction twice, but the owner's path and the ledger lose a branch per operation, and the apply engine knows nothing of tokens. |
| Transfers at odd offsets | Require multiples of 8; refuse only overlap | Overlap. Packed structs have unaligned integers, and the owner can `add` anyway. Across records no rule of the engine can tell a field from its neighbor's bytes, so the scope fixes the offsets, and a scope whose own integers overlap is refused. |
| A bound on `add` | A maximum per operation; a direction | A direction. A transaction can repeat an operation, so a maximum would only look safe. |
| Growth | A limit per record; per token; a reserve | The last two. A limit per record multiplies by the keys of a prefix. One per token multiplies by the slots, and does not help when the delegation is nearly full. Both are computed from the present sizes, so a successor needs no state. |

`keys` with `operations` stays as a short form, since it was documented and is explicit. The calls that left something open fail when
the token is issued, where the developer sees the error, and not in the player's client.

## Rates

A bucket per connection resets with a reconnect, and one per token resets when a player asks the game server for another. So it belongs
to the slot. Refused transactions are charged, because a transaction that fails in its last guard costs as much as one that applies.

Looking for other ways to block a match found two: reads, which return up to 512 KiB for a request of 2 bytes, and observer channels.
One player could open all 1,024, which locked out the owner's spectators and multiplied each of the player's own updates by 1,024.

## The owner's token

Signing the executor's connection nonce would be tighter, but costs a round trip before the first open, and a signature per connection.
A token per lease costs neither. Closing the owner's channels at its expiry would reopen every match of a game server at once, and a copy
of the token gives no access to an open channel, so the expiry applies only to opens.

## Administrators

A plain revoke is useless against an owner with `auto_resume`, and revoking by number loses a race against one that revokes and resumes in a
loop. So an administrator's revoke follows the name to its latest delegation, and ends it. A withdrawal uses the plain revoke: `resume`
checks the permission anyway, and an operator who withdrew the wrong prefix can undo it.

Executor names by first registration alone would let a host take a name before its owner starts. Names derived from principals alone would
refuse existing configurations in which executors share a principal. The ledger uses the derived owner first, and the first registration for other names.

## Hidden records outside snapshots

`readable` filtered only what the executor sends on a channel. After a revert the SDK read the checkpoint from the ledger, and gave a player all of
it. Two more paths did the same: the records of a conflict, and the error of an overdraft, which named the hidden balance. One `ReadFilter` now serves all of them.

The short form's `add` had been narrowed to offset 0, which broke programs of `a4b9bbc` for no gain against minting: an `add` in both directions mints anyway.
