# Bug 103: the flag against the miscompilation does not reach every build

**Found by** a review of `.cargo/config.toml`. **Open.**

**Cause.** `RUSTFLAGS` replaces the configured flags, and an application never reads this repository's configuration.

A library has no stable way to set a code generation option:

| Option | Why it is no fix |
|---|---|
| A build script | It can pass `cfg`s and linker arguments, but no `-C` option. It could only fail the build, which breaks every application of the last release. |
| `rustflags` in a profile, or `#[optimize]` | Both are unstable, and Cargo ignores a dependency's profiles. |
| `opt-level = "s"`, which does not vectorize | It survives `RUSTFLAGS`, but reaches no application. |
| A `rustc-wrapper` script that appends the flag | It reaches no application, yields to `RUSTC_WRAPPER`, and a shell script would break every build of the C SDK on Windows. |
| A later `rust-version` | This is the fix, once the project builds with a compiler that has the correction. |

Until then the source avoids the one known instance, and `scripts/check-guard-pages` runs the optimized code without the flag in CI ([guard pages](guard-pages.md)).

**Test.** `checks/rustflags-drop-compiler-workaround`, which is expected to fail.
