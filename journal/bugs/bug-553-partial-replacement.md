# Bug 553: `program replace` exited with a refusal's code after it had switched matches

- **Found by** the independent test of clients.
- **Cause.** It returned one failed match's code, whatever had happened to the others.
- **Fix.** The code is `outcome_unknown` if any match has switched or will. The message still has the refusal.
- **Test.** `sdks/partial-replacement-reports-refusal`.
