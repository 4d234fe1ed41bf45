# Packages for other platforms

Every SDK needed Rust and a checkout, and `npm pack` installed 2 GB of toolchain unasked.

| Question | Choice | What lost |
|---|---|---|
| The cross linker | Zig, for all four platforms. Each library took about 2 minutes on 6 busy cores. | MinGW and GCC for arm64 worked too, but give neither an old glibc nor macOS. |
| The standard library | rustup's targets, or `--build-std` on request | conda-forge has no Windows target, and only 1.94 for two of the others. So every run so far used `--build-std`. |
| macOS | One universal library | With two, Unity would have two plugins of one name. |
| Unity's `.meta` files | Generated, with GUIDs that derive from the paths | Committed ones would describe libraries that the repository does not have. |
| Events in Unity | A component polls in `Update`, and takes only those that were unread at its start | Posting each to the synchronization context would bypass the bound on unread updates. |
| npm from a git URL | The workspace's `package.json` exports the SDK | With `#path:`, npm 11.19 reads the subdirectory's manifest, drops the path from the resolved URL, and installs the root. |
| CI | It packages its own release build with `--prebuilt` | The cross builds are in `.ci/release`. |

The workspace's `npm run build` still offers conda-forge's WebAssembly toolchain, because scripts on machines without rustup's targets rely on it. On a terminal it asks first.

With `RUSTFLAGS=-Cdebuginfo=0` in the environment, all 818 compilations for a target in a verbose `build-release` had the [compiler workaround](guard-pages.md).
