# Bug 201: TypeScript's `transfer` and `new Client` ignored unknown options

- **Found by** the independent test of clients.
- **Symptom.** `transfer(a, b, 30, { offset: 8 })` debited the integer at offset 0. `new Client({ timeout: 5 })` kept the default timeout.
- **Cause.** Neither checked the names, as the methods do since the fix of bug 94.
- **Fix.** Both refuse an unknown name with `invalid`. `transfer` also refuses a number in place of its options, and leaves the transaction unusable.
- **Tests.** "refuses an option that no method has" in `setup.test.js`; the case `sdks/transfer-ignores-unknown-option`.
