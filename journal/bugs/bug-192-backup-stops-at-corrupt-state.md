# Bug 192: `backup` did not try the next node after a failed verification

- **Found by** the independent test of the operator's tools, with an injected memory error.
- **Symptom.** One wrong byte in the preferred node's memory failed every backup, with an error that named only a local file.
- **Cause.** Only a failed download continued with the next node.
- **Fix.** The verification is part of each node's attempt, and its error names the node.
- **Test.** The case `backups/backup-stops-at-node-with-memory-error`.
