# Bug 42: a key that `readable` hides can be public (partly fixed)

- **Found by** a review of the documents, which listed it as a limit.
- **Symptom.** A key that a player's token hides is public on the ledger if another client adds it, or a transaction creates it under a partly private prefix.
- **Cause.** Only the client that issues a token checks it, against the keys that it knows then.
- **Fix.** That client also refuses its own later transactions that create such a key. A finish is exempt, since it makes every record public.
- **Cost.** A transaction that names a key outside the original ones takes two more locks in the SDK. A program that hides public records without `filterOnly` now gets `invalid` when it creates one.
- **Tests.** `check_of_readable_covers_keys_that_a_transaction_creates`. The case `privacy/hidden-key-is-public` is an expected failure, for the other client's key, and `privacy/key-created-before-token-is-public` for the issuer's own.

## Why the rest has no fix

Issuing a token is a local signature: it sends nothing, and returns at once in every SDK. Take two runs in which a second client adds a public key and writes it. In one, the first client has issued a token that hides the key, and its holder has not connected yet.
The second client, the executor and the ledger receive the same messages in both. They must accept the key in the run without the token, so they accept it in the other, and the value is public before any of them sees the token.
The same holds for a key that another client or a program creates.

So only the issuer can refuse, and it cannot know the key:

| Design | Why it is no fix |
|---|---|
| Refuse each token for which such a key is possible | Any delegation can add any key, so that is every token with `readable`. Refusing only partly private prefixes breaks documented programs, and misses additions. |
| The executor checks the tokens of its channels | It misses the run above, and every write on a successor before the holder reconnects. Refusing the token then locks out the player, and the value stays public. |
| Record each token on the ledger before it is valid | It would work, but `issue_token` would be asynchronous and cost a block. No released program could call it. |
| Remember the keys that the issuer created before the token | It cannot see another writer delete them, so it would refuse valid tokens. A `read` before the token covers them exactly. |

The argument above does not cover the issuer's own keys. The last row would fix that part, at the price of such refusals, which a stale snapshot causes too, and of a set of created keys that must follow each rejection and rollback. It was not built.
