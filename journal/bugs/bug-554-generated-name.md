# Bug 554: a timed-out `leasehold delegate --fee` could not be repeated

- **Found by** the independent test of clients. The fee was paid, and the error lacked the generated name.
- **Cause.** The command dropped the name on an error. Its process exits, so no client remains that would abandon the match.
- **Fix.** An `outcome_unknown` has the `--name` with which a repetition finds the delegation.
- **Rejected.** Abandoning the match, as the SDKs do, would keep the command running for up to 60 s after its timeout. Without a repetition, the refund comes at the match's end.
- **Test.** `sdks/delegate-command-omits-generated-name`, and `sdks/timed-out-delegate-command-keeps-fee`, which depends on timing.
- **Open.** `sdks/unrepeated-delegate-command-keeps-fee` is expected to fail.
