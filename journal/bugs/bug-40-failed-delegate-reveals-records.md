# Bug 40: a failing delegate revealed private keys

- **Found by** the independent test of permissions.
- **Symptom.** While a match was resumable, another principal sent `delegate` requests that always failed. Their error codes showed which cards a hidden hand had.
- **Cause.** The checks of temporary prefixes, of the number of keys and of the size all read the records that the request would lock.
- **Fix.** From block version 5, a principal that may not read a resumable delegation's private records cannot lock them, by key or by prefix. That check precedes the others.
- **Cost.** Such a principal waits until the delegation is abandoned. Direct writes are unchanged.
- **Tests.** `lock_of_a_resumable_private_record_is_refused_whether_or_not_it_exists`; the case `privacy/failed-delegate-detects-private-records`.
