# Bug 112: a second restore from a stale copy of deployment/ repeats numbers, and an outcome reader skips silently

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** Both restored chains are generation 1. Delegation 1000000000001 is issued twice, and a cursor of the lost chain skips an outcome instead of getting `chain_mismatch`.
- **Cause.** cli/src/operator/backup.rs:116 takes the generation from the local genesis alone; manage.sh `install_node` overwrites a host's genesis of another chain with an equal or greater generation.
- **Fix.** Before it installs anything, `manage` reads the hosts' chain IDs and generations, and refuses a generation that a host has already used for another chain. It also refuses to bring back a chain that a restore has replaced. Each `restore` takes the next generation, so the remedy needs no option. Executor hosts get `chain.toml` for this.
- **Test.** The case `backups/copied-deployment-repeats-generation`.
