# Bug 244: without `O_TMPFILE`, an interrupted `backup` left its temporary file

- **Found by** a review of the fix of bug 193.
- **Symptom.** A signal during the final copy, as on NFS, left a `.tmp*` file with private records.
- **Cause.** Only a destructor removed it.
- **Fix.** A shell in its own process group waits for the end of a pipe from the command, and then removes the name. Unlike a signal handler, that also covers SIGKILL.
- **Not covered.** The file stays, with mode 0600, if the host loses power, if both processes are killed, or if there is no `sh`.
- **Cost.** One process on such a file system.
- **Test.** The case `backups/interrupted-backup-leaves-copy`.
