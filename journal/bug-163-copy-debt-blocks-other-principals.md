# Bug 163: one principal's copy debt delays the others

- **Found by** the independent review of the fixes.
- **Symptom.** At a chain limit of 512 MiB, five writes to 1,024 large records each delayed another principal's small write by 16 s.
- **Cause.** Read: since the fixes of bugs 47 and 52, `Bucket::admits_flow` refuses every flow, also one without debt, while the total debt is at its limit. Those fixes stay, because the old bugs needed no low limit.
- **Open.** Not tried: exempt the `control` class, and a flow without debt for transactions that name few records.
- **Tests.** The case `guards/copy-debt-blocks-other-principals`, an expected failure.
