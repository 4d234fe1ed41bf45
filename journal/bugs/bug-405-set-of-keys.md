# Bug 405: a repeated `add_keys` with a set of keys paid twice

- **Found by** the independent test of payments. After a restart, the same call was another request.
- **Cause.** A Python set's order differs between processes, and the order is part of the request.
- **Fix.** Python sorts every set that it passes. C# sorts the sets of strings whose order depends on hashes. Rust cannot detect a `HashSet`, so its method says to sort one.
- **What does not work.** Sorting every list would make a request of 0.2.0 differ from its repetition after an upgrade, which would then pay twice.
- **Test.** `sdks/python-set-of-keys-pays-twice`.
