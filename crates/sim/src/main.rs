use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use leasehold_guard_pages as _;
use leasehold_sim::{RunOptions, run_seeds};

#[cfg(not(feature = "guard-pages"))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a Leasehold cluster under faults, once per seed, and checks its promises.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failed runs.
    #[arg(long, default_value = "1")]
    max_failures: NonZeroUsize,
    #[command(flatten)]
    options: RunOptions,
}

fn main() -> ExitCode {
    let Arguments { first_seed, count, threads, max_failures, options } = Arguments::parse();
    let threads = threads.or_else(|| std::thread::available_parallelism().ok());
    let start_time = Instant::now();
    let seeds = first_seed..first_seed.saturating_add(count);
    let report = run_seeds(seeds, threads.map_or(1, usize::from), max_failures.get(), &options);
    for (name, count) in &report.counters {
        println!("{name:<40} {count:>14}");
    }
    println!("not reached: {:?}", report.list_unreached_paths());
    for failure in &report.failures {
        println!("seed {} failed: {}", failure.seed, failure.message.lines().next().unwrap_or(""));
    }
    let (failure_count, elapsed) = (report.failures.len(), start_time.elapsed());
    println!("{} passed, {failure_count} failed, in {elapsed:.1?}", report.passed_count);
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
