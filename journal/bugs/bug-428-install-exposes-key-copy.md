# Bug 428: `manage install` made a copy of a key world-readable

- **Found by** the independent test of operations.
- **Cause.** Only `*.key` and `backup-*` were secret, so `signing.key.bak` got mode 644.
- **Fix.** Only the public files that `init` writes get that mode. The next `install` also corrects the files that are on the host already.
- **Test.** `deployment/install-exposes-copy-of-key`.
