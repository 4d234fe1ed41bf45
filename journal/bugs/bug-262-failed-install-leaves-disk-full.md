# Bug 262: a failed `manage install` left the disk full, and the running voters exited

- **Found by** the independent test of the operator's tools.
- **Symptom.** Each installation copied the chain's import or backup again. Where it did not fit, the partial copy stayed in a hidden directory, and the voter on that disk exited at its next write. One command did that to all five.
- **Cause.** Only a successful installation removed its staging directory.
- **Fix.** The first state is left out if the host's copy has the same checksum. The host compares `df` with the size before each copy, also of the binary, and removes its partial files at any exit. The sizing counts the first state.
- **Not covered.** A copy that just fits leaves the node little space.
- **Cost.** One more connection for each ledger node of such a chain, and a read of the file on both sides instead of its transfer.
- **Test.** The case `storage/failed-install-leaves-disk-full`.
