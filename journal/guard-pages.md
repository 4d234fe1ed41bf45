# A crash in safe code

A voter that replayed its log died of SIGSEGV in `RecordSet::compute_checksum`. Rust 1.95 and 1.96 vectorize the collection of every second
`u32` of a slice into wide loads, and with 32, 40, 48 or 56 elements the last one ends 4 bytes beyond the slice. That faults only if the next page is
unmapped, so no test saw it, and the tests' optimization level does not vectorize at all.

| Option | Result |
|---|---|
| Write that loop differently | The optimizer may bring it back, and other loops stay exposed. |
| A span is one `u64` | Done. A loop over spans has no gap left to load across, whoever builds the crate with whatever flags. |
| `-enable-interleaved-mem-accesses=false` for LLVM | Done, in `.cargo/config.toml`. By itself it also ends the crash, and it covers every other loop and all dependencies. It does not reach a build with its own `RUSTFLAGS`, or an application that links the SDK. |
| An allocator with a guard page after each allocation | Done, to find other instances. It turns the rare crash into a certain one: the unchanged code fails at once. |

`scripts/check-guard-pages` runs the optimized codecs and the simulator on that allocator, without the flag, so that it checks what an application would build.
