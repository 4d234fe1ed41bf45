# Bug 134: a quota error reveals private records

**Found by** the independent review of the fixes. A quota error tells another writer of a prefix which private records of a resumable match exist.

**Cause (read).** `choose_payer` charges the signer only if a record grows, and `check_quotas` reports the trial's size.

**Open.** Not tried: make the refusal independent of records that the signer may not read. Hiding the size is not enough.

**Test.** `guards/quota-error-reveals-private-records`, an expected failure.
