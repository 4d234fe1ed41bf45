# Bug 37: receipts confirmed guesses of a private value

- **Found by** the independent test of permissions and privacy.
- **Symptom.** An anonymous reader learned a private bid in about a second. It built the commit for each guess, and asked for that ID's receipt.
- **Cause.** A commit's nonce was a counter, and its other fields follow from the public renewals.
- **Fix.** The nonce of a commit or a model is 64 bits from a cryptographic generator that the operating system seeds.
- **Cost.** Up to 9 more bytes per commit.
- **Tests.** `derives_no_commit_nonce_from_public_inputs`; the case `privacy/receipt-reveals-private-value`.
