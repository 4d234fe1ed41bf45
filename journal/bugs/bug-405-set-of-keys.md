# Bug 405: a repeated `add_keys` with a set of keys paid twice

- **Found by** the independent test of payments. After a restart, the same call was another request.
- **Cause.** A Python set's order differs between processes, and the order is part of the request.
- **Fix.** Python sorts every set that it passes. C# sorts the sets of strings whose order depends on hashes. Rust's `add_keys` sorts the keys if the type name of their iterator shows a hash table. A list that the caller has built in another order remains another request in every SDK, unless it has a `request_id`.
- **What does not work.** Sorting every list would make a request of 0.2.0 differ from its repetition after an upgrade, which would then pay twice.
- **Test.** `sdks/python-set-of-keys-pays-twice`, and `sorts_only_the_added_keys_of_a_hash_table`, which also fails if a compiler changes those type names.
- **Cost.** A Rust hash table with a fixed hasher had a stable order, so its request of 0.2.0 differs from a repetition by the new SDK.
