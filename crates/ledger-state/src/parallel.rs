//! Parallel steps whose results do not depend on the threads. Small inputs use no other thread.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Less input than this is processed faster than other threads wake up.
pub const PARALLEL_MIN_BYTES: usize = 64 * 1024;
/// More threads shorten a block by a few milliseconds, but take the cores from the reads that
/// arrive meanwhile: see `journal/read-latency.md`.
const MAX_THREADS: usize = 3;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREADS))
        .thread_name(|index| format!("execute-{index}"))
        .build()
        .expect("the process can start threads")
});

/// Maps `inputs`, whose size is `byte_count`, in order.
pub fn map_inputs<T: Sync, U: Send>(
    inputs: &[T],
    byte_count: usize,
    map: impl Fn(&T) -> U + Send + Sync,
) -> Vec<U> {
    if byte_count < PARALLEL_MIN_BYTES {
        return inputs.iter().map(map).collect();
    }
    let min_length = (inputs.len() * PARALLEL_MIN_BYTES / 4).div_ceil(byte_count);
    POOL.install(|| inputs.par_iter().with_min_len(min_length).map(map).collect())
}

/// Runs `background` in the pool while the calling thread runs `foreground`.
pub fn run_concurrently<B: Send, F>(
    background: impl FnOnce() -> B + Send,
    foreground: impl FnOnce() -> F,
) -> (B, F) {
    let mut background_result = None;
    let foreground_result = POOL.in_place_scope(|scope| {
        scope.spawn(|_| background_result = Some(background()));
        foreground()
    });
    (background_result.expect("the scope waits for its task"), foreground_result)
}
