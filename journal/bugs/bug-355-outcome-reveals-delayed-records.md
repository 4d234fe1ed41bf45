# Bug 355: an outcome showed temporary records to a delayed spectator

- **Found by** an independent test of delayed tokens.
- **Cause.** All privacy ended with the outcome. The final commit in its block, and an abandoned delegation's checkpoint, had the temporary records.
- **Fix.** With `record`, both withhold them for good. Only reads change, so no rule is needed.
- **Rejected.** Doing so without `record` would hide final commits that release 0.1.0 documents as public. Withholding until the delay has passed is impossible, since the ledger knows no token's delay.
- **Test.** The case `recordings/outcome-reveals-delayed-temporary-record`, also with `--abandon`.
