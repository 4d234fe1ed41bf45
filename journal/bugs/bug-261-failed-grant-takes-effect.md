# Bug 261: `principal grant` reported a plain failure for a grant that took effect

- **Found by** the independent test of the operator's tools.
- **Symptom.** With the disk of `deployment/` full, the command printed only "No space left on device", and the key was an administrator's.
- **Cause.** It writes `principal-log.toml` after the commit, and returned the bare error.
- **Fix.** Each step that can fail after the commit says that the change took effect: that write, the read of the principal after `grant` and `withdraw`, and the
  changes of the key files in `key rotate` and `key retire`. A withdrawal that neither the ledger nor the log has accepted now reports both errors.
- **Test.** The case `access/failed-grant-takes-effect`, which also covers `key rotate` and a withdrawal during an outage.
