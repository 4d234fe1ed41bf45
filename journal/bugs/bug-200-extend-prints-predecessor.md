# Bug 200: after a move, `leasehold extend` printed the predecessor

- **Found by** the independent test of clients.
- **Symptom.** The command succeeded, and showed the state `returned` and the old `end_height`.
- **Cause.** Since the fix of bug 84 the ledger follows moves, and the command printed the number that it was given.
- **Fix.** It prints the last successor.
- **Test.** The case `sdks/extend-prints-end-of-predecessor`.
