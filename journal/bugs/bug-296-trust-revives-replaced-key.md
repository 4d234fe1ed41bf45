# Bug 296: `restore --trust` revived an administrator's replaced key

- **Found by** a review of the fix of bug 243.
- **Symptom.** The administrator's first key was withdrawn before the backup, and the withdrawal of the second was recorded during the outage. The restored chain had the first key, and `restore` listed it as left out.
- **Cause.** If no administrator remained, a trusted one got the key in its profile, whatever had happened to it.
- **Fix.** It gets the key whose withdrawal a running ledger would have refused: the last one that an unconfirmed edit takes from those that the ledger had. The list of what is left out has only grants.
- **Tests.** `restores_only_the_last_key_of_a_trusted_administrator`; the case `backups/trust-revives-replaced-administrator-key`.
