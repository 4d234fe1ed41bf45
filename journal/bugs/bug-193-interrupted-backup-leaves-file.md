# Bug 193: an interrupted `backup` left a hidden partial file

- **Found by** the independent test of the operator's tools.
- **Symptom.** After SIGINT or SIGTERM, a `.tmp*` file of hundreds of megabytes, with private records, stayed in the target directory.
- **Cause.** Only a destructor removed it.
- **Fix.** The file is created without a name (`O_TMPFILE`), and linked once it is verified. Unlike a signal handler, that also covers SIGKILL.
- **Not covered.** On a file system without `O_TMPFILE`, the verified file is copied through a temporary name, which is [bug 244](bug-244-interrupted-backup-leaves-copy.md).
- **Test.** `has_no_name_until_it_is_saved_privately_and_replaces_no_file`.
