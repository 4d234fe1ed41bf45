# Bug 319: an outcome names a key that only the `public` list makes private

**Cause.** An outcome replaces a private key by its prefix, and such a key has none.

**Fix.** The empty prefix stands for it.

**Test.** `privacy/outcome-names-unlisted-key`.
