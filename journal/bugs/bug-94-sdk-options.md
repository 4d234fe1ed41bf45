# Bug 94, in the SDKs: options that did not do what they said

- **Found by** the independent test of a studio's backend.
- **Symptom.** TypeScript's `attach` ignored `readOnly`, and fenced the live server. A `vacancy_timeout` above 30 s timed out. A watch without a height skipped the blocks before its first iteration in TypeScript and C#.
- **Cause.** Only the compiler checked the names of options. The wait for a vacancy counted toward the handle's timeout. Generators are lazy.
- **Fix.** A method refuses a name that no method has. The wait adds to the timeout. A watch reads its height when it is called.
- **Tests.** `clients/typescript/test/setup.test.js`, `waits_for_a_vacancy_beyond_the_request_timeout`, and the case `sdks/unknown-attach-option-fences-holder`.
