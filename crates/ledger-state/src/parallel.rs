//! Parallel steps whose results do not depend on the threads. Small inputs use no other thread.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Less input than this is processed faster than other threads wake up.
const PARALLEL_MIN_BYTES: usize = 64 * 1024;
/// A block of 40,000 modeled checkpoints takes about 0.5 s of processor time.
const MAX_THREADS: usize = 8;

/// The threads have a low priority, so that a burst of execution delays no read and no other
/// process. Consensus has its own threads, so a starved pool delays blocks but no heartbeat.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREADS))
        .thread_name(|index| format!("execute-{index}"))
        .start_handler(|_| leasehold_os::mark_background())
        .build()
        .expect("the process can start threads")
});

/// Maps `inputs`, which take as long as `byte_count` bytes of plain transactions, in order.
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
