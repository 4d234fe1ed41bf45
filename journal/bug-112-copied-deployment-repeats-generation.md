# Bug 112: a second restore from a stale copy of deployment/ repeats numbers, and an outcome reader skips silently

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** Both restored chains are generation 1. Delegation 1000000000001 is issued twice, and a cursor of the lost chain skips an outcome instead of getting `chain_mismatch`.
- **Cause.** cli/src/operator/backup.rs:116 takes the generation from the local genesis alone; manage.sh `install_node` overwrites a host's genesis of another chain with an equal or greater generation.
- **Open.** Fix idea, untried: `manage install` refuses that, naming the generation (the script accepts this), with a `restore --generation` option.
- **Test.** The case `operator/copied-deployment-repeats-generation`.
