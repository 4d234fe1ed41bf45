# Bug 243: `restore --trust admin` revived a key that had been replaced

- **Found by** a review of the fix of bug 169.
- **Symptom.** The administrator gets a second key, and the first is withdrawn. During an outage a command then records the withdrawal of `administer`. The restored chain had both keys.
- **Cause.** If no administrator remained, a trusted one got its permission and the key in its file, whichever it lacked. The host list gives it no other right.
- **Fix.** It gets that key only if it has none.
- **Cost.** None.
- **Test.** `restores_no_withdrawn_key_of_a_trusted_administrator_that_has_another`.
