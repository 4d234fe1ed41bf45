# Bug 103: the flag against the miscompilation does not reach every build

**Found by** a review of `.cargo/config.toml`. **Open.**

**Cause.** `RUSTFLAGS` replaces the configured flags, and an application never reads this repository's configuration.

A library has no stable way to set a code generation option:

| Option | Why it is no fix |
|---|---|
| A build script | It can pass `cfg`s and linker arguments, but no `-C` option. It could only fail the build, which breaks every application of the last release. |
| A build script that fails only the node's binary | `cargo install --git`, and a build from another directory, read no `.cargo/config.toml` either. Both would stop working on the only compiler that the project is tested with. |
| `rustflags` in a profile, or `#[optimize]` | Both are unstable, and Cargo ignores a dependency's profiles. |
| `opt-level = "s"`, which does not vectorize | It survives `RUSTFLAGS`, but reaches no application. |
| A `rustc-wrapper` script that appends the flag | It reaches no application, yields to `RUSTC_WRAPPER`, and a shell script would break every build of the C SDK on Windows. |
| A later `rust-version` | This is the fix, once the project builds with a compiler that has the correction. |

`scripts/build-release` and the build of the Python package ignore `RUSTFLAGS`, so every packaged library has the flag.
Until the fix, the source avoids the one known instance, and `scripts/check-guard-pages` runs the optimized code without the flag in CI ([guard pages](../guard-pages.md)).

**Other instances.** The fault needs a wide load whose last lane no iteration uses. The C SDK and its dependencies were built for x86-64 without the flag and without LTO, with `RUSTFLAGS=--emit=llvm-ir`.
In the 109 crates, 22 wide loads feed a `strided.vec` shuffle, and the last lane of each is used. The 8 other wide loads copy whole pairs. So that build has no instance for the source to avoid.
This does not cover the node's own crates, another target processor, or generic code that an application instantiates.

**Test.** `checks/rustflags-drop-compiler-workaround`, which is expected to fail.
