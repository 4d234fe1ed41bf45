# Bug 169: a recorded withdrawal of the only administrator key blocked `restore`

- **Found by** a reading of the code.
- **Symptom.** `principal withdraw` of that key is recorded while the ledger is down, although a running ledger refuses it. `restore` then failed with "no administrator has a key", also with the documented `--trust admin`.
- **Cause.** `--trust` gave a principal its rights after every recorded edit.
- **Fix.** If no administrator would remain, a trusted one gets the key in its file and its permission. Without `--trust` the restore still fails, because the key may be stolen.
- **Tests.** `restores_a_trusted_administrator_whose_only_key_was_withdrawn_during_the_outage`.
