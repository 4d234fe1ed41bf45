# Bug 33: small requests allocated gigabytes

- **Found by** the independent test of guards.
- **Symptom:** 12 kB of anonymous queries took 2.5 GiB on a ledger node. One transaction with 768 observers took 3.2 GiB on an executor.
- **Cause:** both applied their limit after they had made all copies.
- **Fix:** the query counts keys first. An update is not copied to a connection that is above its limit, nor beyond 96 MiB in total.
- **Cost:** subscribers beyond that get `slow_consumer`, and their SDK opens the channel again.
- **Tests:** `work_limits` in `executor`, and the cases `limits/anonymous-query-allocates-gigabytes` and `limits/update-exceeds-buffer-limit`.
