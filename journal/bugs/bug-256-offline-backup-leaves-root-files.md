# Bug 256: `--save-backup` as root left root's files in a data directory

- **Found by** a reading of the code.
- **Symptom.** The procedure for a dispute runs the command as root, and then starts the node as its own user. Files that the command had created belonged to root.
- **Cause.** The command opens the storage as a node does, which creates missing files and sets unusable ones aside.
- **Fix.** It loads the state on a thread whose user and group are those of the data directory. The thread keeps root's capabilities, so it reads whatever it could read before. The backup itself still belongs to root.
- **Limit.** Without `CAP_SETPCAP`, `CAP_SETUID` or `CAP_SETGID`, the command warns and continues as root.
- **Test.** `creates_files_in_the_data_directory_as_its_owner`. It shows the bug only if it runs as root.
