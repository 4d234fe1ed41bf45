# Bug 301: `TestMatch` accepted calls that an executor refuses

- **Symptom.** A program created a record outside its prefixes. Its unit test passed, and its match failed.
- **Cause.** `TestMatch` had its own copy of a call's effects. It lacked every limit on sizes and counts, the syntax of keys, and the rules for prefixes, refund sources, temporary records and credit permissions. It also kept a released key that the program had created.
- **Fix.** It uses the runtime's `CallEffects` and `CallEncoder`, and applies the result to a `DelegationMachine`.
- **Cost.** A program's native tests compile the protocol and machine crates. Its module is unchanged. A test declares its prefixes.
- **Not compared.** Fuel, memory, statics, quotas, and releases that wait for the ledger.
- **Tests.** `program/tests/test_match.rs`.
