# Bug 58: on a slow link, a large checkpoint never committed and a module never loaded

- **Found by** the review of the design, and the test of the known limits.
- **Symptom.** At 68 to 72 kbit/s, a finish of 512 KiB stayed pending, and a match with a module of 200 KB was not served in 100 s.
- **Cause.** A commit was valid for at most 150 blocks, and the upload takes 165. A module's part of 16 KiB was requested again every second, and takes two.
- **Fix.** From block version 5 a commit may be valid for 750 blocks. On a slow link its validity assumes 28 kbit/s. Uploads interleave, so small commits no longer wait for it. A connection is replaced only after a time without any answer. A module is read in ranges sized to the link, which are repeated after a new route, a refusal or 10 s.
- **What failed.** A validity from the measured bandwidth: the measurement flickered, and one short validity discarded the upload.
- **Cost.** A voter holds up to eight incomplete commits per executor. `Query::ModulePart` names a range.
- **Tests.** `crates/executor/tests/engine/uploads.rs` and `modules.rs`; the cases `checkpoints/large-checkpoint-never-commits` and `programs/module-never-loads-on-slow-link`, whose program needed more than the default fuel.
