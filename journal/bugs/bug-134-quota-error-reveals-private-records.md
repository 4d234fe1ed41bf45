# Bug 134: a quota error revealed private records

- **Found by** the independent review of the fixes.
- **Symptom.** Another writer of a prefix sent puts that exceeded its quota. The sizes in the errors showed which private records of a resumable match exist.
- **Cause.** `choose_payer` charged the signer only if a record grew, and `check_quotas` reports the trial's size.
- **Fix.** From block version 5, the signer pays for every record that it overwrites and may not read. Neither a refusal nor its later usage depends on the old record.
- **Cost.** At its quota, such a principal cannot shrink that record, though it can delete it.
- **Tests.** `quota_refuses_a_put_alike_for_a_present_and_an_absent_private_record`; the case `privacy/quota-error-reveals-private-records`.
- **Second path.** A credit showed the same: see [bug 157](bug-157-quota-error-reveals-credited-private-records.md).
