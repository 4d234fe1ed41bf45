//! Times a quiet match while another owner's programs on its executor exhaust each limit.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use leasehold_client::Client;
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_protocol::Permission;

use crate::MAX_P99_MS;
use crate::exhausting_programs::{call_until_stopped, list_phases};
use crate::isolation::Participant;

const MATCH_COUNT: usize = 8;
/// For a phase's deployment and delegations. A slow compilation is still running afterwards.
const START_DELAY: Duration = Duration::from_millis(1500);

/// Fails if the quiet match's p99 exceeds the limit in any phase.
pub fn measure_isolation(binary: &Path, core: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = &Cluster::start(ClusterOptions {
        executor_count: 1,
        executor_cores: vec![core],
        principals: vec![("other".to_owned(), vec![Permission::Write("other/".to_owned())])],
        ..ClusterOptions::new(binary, directory.path())
    })?;
    let quiet = Participant::start_match(cluster, "quiet")?;
    let mut worst_p99 = 0f64;
    let mut print_row = |label: &str, call_count: usize, latencies: Vec<f64>| {
        let [p50, p99, worst] =
            [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
        worst_p99 = p99.max(worst_p99);
        println!("| {label} | {call_count} | {p50:.2} | {p99:.2} | {worst:.2} |");
    };
    println!(
        "| The other owner's {MATCH_COUNT} matches | Their calls | Quiet match: p50 ms | p99 ms | Worst ms |"
    );
    println!("|---|---|---|---|---|");
    print_row("None", 0, quiet.measure_latencies()?);
    let profile = cluster.get_principal_profile("other")?;
    for (phase_index, phase) in list_phases()?.iter().enumerate() {
        let (call_count, is_stopped) = (AtomicUsize::new(0), AtomicBool::new(false));
        let run_matches = try_join_all((0..MATCH_COUNT).map(async |index| {
            let (client, name) = (Client::new(&profile)?, format!("other/{phase_index}/{index}"));
            call_until_stopped(client, name, phase, &call_count, &is_stopped).await
        }));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| runtime.block_on(run_matches));
            std::thread::sleep(START_DELAY);
            let latencies = quiet.measure_latencies();
            is_stopped.store(true, Ordering::Relaxed);
            sender.join().expect("no panic")?;
            print_row(phase.label, call_count.load(Ordering::Relaxed), latencies?);
            anyhow::Ok(())
        })?;
    }
    ensure!(worst_p99 <= MAX_P99_MS, "a p99 of {worst_p99:.2} ms is above {MAX_P99_MS} ms");
    Ok(())
}
