# Bug 268: `backup` blamed every node for a full local disk

- **Found by** the independent test of the operator's tools, as a lead.
- **Symptom.** The command printed "cannot back up from NAME" and downloaded the state again from each node.
- **Cause.** Every error but `unauthorized` counted as the node's.
- **Fix.** A failed write ends the command with "cannot write the backup on this machine".
- **Test.** `commands::blames_no_node_for_a_backup_that_cannot_be_written`.
