# Bug 42: a key that `readable` hides can be public (open)

- **Found by** a review of the documents, which listed it as a limit.
- **Symptom.** A key that a player's token hides is public on the ledger if another client adds it, or a transaction creates it under a partly private prefix.
- **Cause.** Only the client that issues a token checks it, against the keys that it knows then.
- **Considered, and not built.** Refusing every token with a partly private prefix would break programs that follow the documents. An executor could refuse writes to such a key, if tokens said whether they are filter-only and grants had the private prefixes. It knows a token only once its holder has opened a channel, so that check would still miss earlier writes, and those on a successor.
- **Test.** The case `known/hidden-key-is-public` is an expected failure.
