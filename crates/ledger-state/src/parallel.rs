//! Parallel steps whose results do not depend on the threads. Small inputs use no other thread.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Less input than this is processed faster than other threads wake up.
pub const PARALLEL_MIN_BYTES: usize = 64 * 1024;
/// More threads shorten a block by a few milliseconds, but take the cores from the reads that
/// arrive meanwhile: see `journal/read-latency.md`.
const MAX_THREADS: usize = 3;

/// From this much input on, the steps would outlast the commit delay on `MAX_THREADS`. A block of
/// plain checkpoints stays below it, and so does one commit of modeled ones. A leader executes
/// 3,000 of those at once only if it has fallen behind.
const WIDE_MIN_BYTES: usize = 12 * 1024 * 1024;
const MAX_WIDE_THREADS: usize = 8;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| create_pool("execute", MAX_THREADS, || {}));
static WIDE_POOL: LazyLock<ThreadPool> =
    LazyLock::new(|| create_pool("decode", MAX_WIDE_THREADS, leasehold_os::mark_batch));

fn create_pool(name: &'static str, max_threads: usize, start_thread: fn()) -> ThreadPool {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPoolBuilder::new()
        .num_threads(core_count.min(max_threads))
        .thread_name(move |index| format!("{name}-{index}"))
        .start_handler(move |_| start_thread())
        .build()
        .expect("the process can start threads")
}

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
    let pool = if byte_count < WIDE_MIN_BYTES { &POOL } else { &WIDE_POOL };
    pool.install(|| inputs.par_iter().with_min_len(min_length).map(map).collect())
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
