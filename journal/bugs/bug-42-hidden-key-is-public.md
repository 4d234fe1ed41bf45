# Bug 42: a key that `readable` hides can be public

- **Found by** a review of the documents, which listed it as a limit.
- **Symptom.** A key that a player's token hides is public on the ledger if another client adds it, or a transaction creates it under a partly private prefix.
- **Cause.** Only the client that issues a token checks it, against the keys that it knows then.
- **First fix.** That client also refused its own later additions and transactions that created such a key, after a read of the ledger.
- **Fix.** The set of keys that can be public is fixed when the delegation starts, and `readable` must contain it. The check is then a function of the delegation's terms, and the SDK's registry of tokens and its held transactions are gone.
- **The default.** Requiring a list would refuse every token of the documented pattern, a few keys of which some are under a private prefix. So a delegation with a private prefix lists its initial keys and prefixes by default, and an added key is private. Leaving a partly private owned prefix out of that default would accept more tokens, but would silently hide records that applications read today.
- **Cost.** A token must list a released public key, since a revert or an addition can bring it back.
- **Tests.** `key_that_a_token_hides_is_private_whoever_adds_or_creates_it`, `refuses_a_token_that_hides_a_key_which_can_be_public`, `unlisted_records_are_private_until_the_outcome_as_those_under_a_private_prefix_are`; the cases `privacy/hidden-key-is-public` and `privacy/key-created-before-token-is-public`.

## Why no check of the current keys works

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
