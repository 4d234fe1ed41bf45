# Seats, renewed tokens and stale inputs

## Problem

A kicked player cost a seat: `closeSlots` was permanent, and without it the old token displaced the new player. An expiring token closed its handle. After an outage, inputs that were minutes old applied in a burst.

## The generation of a slot

| Option | Why not |
|---|---|
| A reset on the executor, committed with a checkpoint | A revert undoes it, and the ledger's private reads would not know of it until then. |
| 64 bytes in `Terms`, which then stays `Copy` | 255 resets are too few for a world that lasts for weeks. |
| A table of its own | Grants, promotions, recoveries and archived rows would each have to carry it. `Terms` reaches them all. |
| The height of the reset as the generation | A repetition could not be told from a stale request. |

So `Terms` has a vector, which is empty and takes no bytes until the first reset.

- **The compare-and-swap** names the generation that it ends, and succeeds without a change if that was the last to end. By default the SDK reads the generation linearizably first.
  The handle's own knowledge was rejected as the default: a handle that had missed a reset would have "repeated" it, and left the present player seated without an error.
- **The call waits for the executor's notice,** and not only for the receipt. Otherwise the old holder could still write after the call had returned. The same notice tells the owner's other handles
  which generation to sign, which keeps `issueToken` synchronous. A token from the future gets `unavailable`, so its handle tries again.
- **The reserve of slot epochs** counts from the last reset, or a player who had used 768 epochs would have spoiled the seat. That count is not replicated: after a failover the seat has no reserve until the next reset.

The simulator checks that a generation lies between the successful and the sent requests, and that nothing applies which an earlier generation submitted after an owner's handle had the notice.

## Renewal

Verifying the signature in the SDK would have added the verifier to the browser bundle. So the handle keeps its previous token until an executor has accepted the new one, and returns to it after a refusal.
Without a channel the call succeeds at once. A forged token is then noticed only at the next open, or when the ledger [withholds a checkpoint](bugs/bug-332-invalid-renewal-closes-handle.md) from it.

## Stale inputs

A refusal is on time even while earlier transactions are in flight, so outcomes can be out of order. Waiting for them would have delayed every refusal until the end of the outage.
A transaction that was in flight and turns out not to have been applied is refused too. Submission times have the resolution of the core's clock, 50 ms, and err toward refusing.
