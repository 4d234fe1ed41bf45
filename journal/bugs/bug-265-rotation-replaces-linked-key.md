# Bug 265: `key rotate` replaced a symbolic link, and left the old key in its target

- **Found by** the independent test of the operator's tools, as a lead.
- **Symptom.** The link became a regular file. A program that read the target kept the old key, which `key retire` then withdrew.
- **Cause.** The new key was renamed onto the path as given.
- **Fix.** `key rotate` and `key retire` follow a link, and keep their files beside its target.
- **Cost.** If the target's directory is read-only, `key rotate` fails before it changes anything.
- **Test.** `commands::rotates_the_target_of_a_linked_key_file`.
