# Bug 383: a failed sync at an archive's start discarded its history and recordings

- **Found by** the independent test that follows up public bug reports of our libraries.
- **How it showed.** With EIO from `fsync` during two starts, an only archive lost both, although its disk lost nothing.
- **Cause.** Every EIO of fjall's open, creation and compaction counted as corruption, but those also write and sync.
- **Fix.** Each caller chooses the conversion by what its operation does (`store/src/errors.rs`). A write never reports corruption. After an EIO of an open or a compaction the files are read again, and only a failed read counts. Otherwise the node exits.
- **Cost.** Such a failure reads the whole database once before the exit.
- **Test.** The case `storage/failed-syncs-discard-archive`.
