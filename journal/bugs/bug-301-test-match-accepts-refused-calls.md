# Bug 301: `TestMatch` accepted calls that an executor refuses

- **Symptom.** A program created a record outside its prefixes. Its unit test passed, and its match failed.
- **Cause.** `TestMatch` had its own copy of a call's effects. It lacked every limit on sizes and counts, the syntax of keys, and the rules for prefixes, refund sources, temporary records and credit permissions. It also kept a released key that the program had created.
- **Fix.** It has each of those rules, and a differential test applies random calls to it and to the executor's `CallEffects` and `DelegationMachine`.
- **What failed.** It first used that code directly. Cargo resolves a dependency of another target too, so no program could be built without a registry, which a case showed.
- **Cost.** A test declares its prefixes.
- **Not compared.** Fuel, memory, statics, quotas, and releases that wait for the ledger.
- **Tests.** `program/tests/executor_rules.rs` and `test_match.rs`.
