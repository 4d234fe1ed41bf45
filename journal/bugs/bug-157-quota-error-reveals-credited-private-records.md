# Bug 157: a refused credit's quota error revealed private records

- **Found by** the independent review of the fix of bug 134.
- **Symptom.** Another writer of a prefix sent writes that exceeded its quota, changed a public key of a resumable match, and credited a private key. The sizes in the errors showed which private records exist.
- **Cause.** The trial abandoned the match, so the credit was applied at once. That charges its payer only for an absent record, or for one that is too short.
- **Fix.** From block version 5, a credit stays held while its target is withheld from its payer, so its charge never depends on the record. It is applied when the withholding ends, or before a write or lock by a principal that may read the record. It follows another principal's put, whose result would otherwise show that the record was too short.
- **What failed.** The first fix charged the record's owner. The byte totals of the owner and of the chain are public, and still grew by the size of the record. Also, another principal could fill the owner's quota.
- **Cost.** Such a credit is reported as `queued` for up to 10 minutes.
- **Tests.** `abandoning_credit_changes_no_total_by_the_presence_of_its_private_target` and the three tests after it; the case `privacy/quota-error-reveals-credited-private-records`.
