//! Measures a local cluster with many records: starts, reads, disk writes, a restart, a catch-up, a
//! backup and a restore. See `docs/reference/benchmarks.md`.

mod load;

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_config::{GenesisFile, HashedFile};
use leasehold_protocol::ChainId;
use leasehold_protocol::import::ImportWriter;
use rustix::fs::{Advice, fadvise};

use self::load::{Load, compute_value, format_key};

const TIMEOUT: Duration = Duration::from_secs(3600);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Arguments {
    /// Each has a key of 20 bytes and a value of 64. The directory needs 600 bytes for each.
    #[arg(value_parser = clap::value_parser!(u64).range(2_500_000..))]
    record_count: u64,
    /// Gets a temporary directory with the cluster. In memory, nothing is cold.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// The duration of the reads and the hand-backs. Disk writes need several minutes to include compactions.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The matches that are starting or ending at once.
    #[arg(long, default_value_t = 3200)]
    concurrency: u32,
}

/// Removes the files of the record stores from the page cache.
fn evict_files(path: &Path, is_in_store: bool) {
    for item in fs::read_dir(path).into_iter().flatten().flatten() {
        let is_in_store = is_in_store || item.file_name().as_encoded_bytes().starts_with(b"store-");
        if item.path().is_dir() {
            evict_files(&item.path(), is_in_store);
        } else if is_in_store && let Ok(file) = File::open(item.path()) {
            _ = fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}

/// Runs `step`, and prints its result with the greatest anonymous memory of a voter. If `is_cold`,
/// no block of a store stays in the page cache for longer than `SAMPLE_INTERVAL`.
fn measure_step(
    cluster: &Cluster,
    name: &str,
    is_cold: bool,
    step: impl FnOnce() -> Result<String>,
) -> Result<()> {
    let is_finished = AtomicBool::new(false);
    let (result, memory_bytes) = thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            let mut max_bytes = 0;
            while !is_finished.load(Ordering::Relaxed) {
                if is_cold {
                    evict_files(cluster.get_directory(), false);
                }
                let usages = cluster.list_ledgers().map(|node| cluster.get_usage(node));
                max_bytes = usages.map(|usage| usage.anonymous_bytes).fold(max_bytes, u64::max);
                thread::sleep(SAMPLE_INTERVAL);
            }
            max_bytes
        });
        let result = step();
        is_finished.store(true, Ordering::Relaxed);
        (result, sampler.join().expect("the sampler does not panic"))
    });
    let name = format!("{name}, {}", if is_cold { "cold" } else { "warm" });
    println!("{name:<32}{:>6} MiB  {}", memory_bytes >> 20, result.context(name.clone())?);
    Ok(())
}

fn format_rate(byte_count: u64, duration: Duration) -> String {
    format!("{duration:.1?}, {:.0} MB/s", byte_count as f64 / 1e6 / duration.as_secs_f64())
}

fn write_import(path: &Path, record_count: u64) -> Result<u64> {
    let mut writer = ImportWriter::new(BufWriter::with_capacity(1 << 20, File::create(path)?))?;
    for index in 0..record_count {
        writer.write_record(&format_key(index), &compute_value(index))?;
    }
    writer.finish()?.get_ref().sync_all()?;
    Ok(fs::metadata(path)?.len())
}

fn find_follower(cluster: &Cluster) -> Result<NodeId> {
    let leader = cluster.find_leader(TIMEOUT)?;
    cluster.list_ledgers().find(|&node| node != leader).context("the cluster has no follower")
}

/// A node reads all of its records after a start, which would count as the cost of the first reads.
fn wait_for_scrubs(cluster: &Cluster) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    for node in cluster.list_ledgers() {
        while !cluster.read_log_tail(node, usize::MAX).contains("verified the records") {
            ensure!(Instant::now() < deadline, "{node} has not verified its records");
            thread::sleep(SAMPLE_INTERVAL);
        }
    }
    Ok(())
}

fn measure_reads(cluster: &Cluster, load: &Load, is_cold: bool, is_live: bool) -> Result<()> {
    let node = find_follower(cluster)?;
    let name = if is_live { "reads of live matches" } else { "point reads" };
    measure_step(cluster, name, is_cold, || {
        let old_time = cluster.get_usage(node).cpu_time;
        let read_count = load.read_records(node, is_live)? as f64;
        let cpu_time = cluster.get_usage(node).cpu_time - old_time;
        let [core_rate, rate] =
            [cpu_time, load.duration].map(|time| read_count / time.as_secs_f64());
        Ok(format!("{core_rate:.0} per core-second, {rate:.0} per second"))
    })
}

fn measure_starts(cluster: &Cluster, load: &Load, is_cold: bool) -> Result<()> {
    measure_step(cluster, "starts", is_cold, || {
        Ok(format!("{:.0} per second", load.start_matches()?))
    })?;
    let node = find_follower(cluster)?;
    measure_step(cluster, "starts and hand-backs", is_cold, || {
        let (old_bytes, start_time) = (cluster.get_usage(node).written_bytes, Instant::now());
        let rate = load.run_matches()? as f64 / load.duration.as_secs_f64();
        let written_bytes = cluster.get_usage(node).written_bytes - old_bytes;
        let write_rate = format_rate(written_bytes, start_time.elapsed());
        Ok(format!("{rate:.0} per second; a follower's disk writes: {write_rate}"))
    })
}

/// Returns the time until `node` serves again.
fn restart_node(cluster: &Cluster, node: NodeId) -> Result<Duration> {
    let start_time = Instant::now();
    cluster.restart_node(node)?;
    cluster.wait_until_serving(node, TIMEOUT).map(|()| start_time.elapsed())
}

fn save_backup(cluster: &Cluster, binary: &Path, path: &Path) -> Result<String> {
    let (mut command, start_time) = (Command::new(binary), Instant::now());
    command.arg("backup").arg(path).arg("--profile").arg(cluster.get_profile_path("admin"));
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(format_rate(fs::metadata(path)?.len(), start_time.elapsed()))
}

/// All five voters load the first state at once.
fn start_cluster(options: &ClusterOptions, name: &str, byte_count: u64) -> Result<Cluster> {
    let start_time = Instant::now();
    let cluster = Cluster::start(options.clone())?;
    let rate = format_rate(byte_count, start_time.elapsed());
    let usages = cluster.list_ledgers().map(|node| cluster.get_usage(node).peak_memory_bytes);
    println!("{name:<32}{:>6} MiB  {rate}", usages.max().unwrap_or(0) >> 20);
    Ok(cluster)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::Builder::new().prefix("large-state-").tempdir_in(&arguments.dir)?;
    let directory = &std::path::absolute(directory.path())?;
    let (import_path, backup_path) = (directory.join("records.import"), directory.join("backup"));
    let import_bytes = write_import(&import_path, arguments.record_count)?;
    let binary = std::env::current_exe()?.with_file_name("leasehold");
    let options = ClusterOptions {
        executor_count: 4,
        import: Some(import_path.clone()),
        ready_timeout: TIMEOUT,
        ..ClusterOptions::new(&binary, directory)
    };
    let cluster = start_cluster(&options, "import", import_bytes)?;
    wait_for_scrubs(&cluster)?;
    let load = Load::new(&cluster, &arguments)?;
    measure_reads(&cluster, &load, false, true)?;
    measure_reads(&cluster, &load, false, false)?;
    measure_starts(&cluster, &load, false)?;
    measure_reads(&cluster, &load, true, false)?;
    measure_starts(&cluster, &load, true)?;
    for is_cold in [true, false] {
        let node = find_follower(&cluster)?;
        cluster.kill_node(node)?;
        measure_step(&cluster, "restart", is_cold, || {
            Ok(format!("{:.1?}", restart_node(&cluster, node)?))
        })?;
        cluster.wipe_node(node)?;
        measure_step(&cluster, "catch-up of an empty voter", is_cold, || {
            Ok(format_rate(import_bytes, restart_node(&cluster, node)?))
        })?;
        _ = fs::remove_file(&backup_path);
        measure_step(&cluster, "backup", is_cold, || save_backup(&cluster, &binary, &backup_path))?;
    }
    println!("longest direct write during all steps: {:.2?}", load.stop_writer()?);

    cluster.list_ledgers().try_for_each(|node| cluster.wipe_node(node))?;
    drop(cluster);
    fs::remove_file(import_path)?;
    let genesis_path = directory.join("genesis.toml");
    let genesis = GenesisFile {
        chain_id: ChainId(rand::random()),
        import: None,
        backup: Some(HashedFile::compute(&backup_path)?),
        generation: 1,
        ..GenesisFile::load(&genesis_path)?
    };
    genesis.save(&genesis_path)?;
    let cluster = start_cluster(&options, "restore", fs::metadata(&backup_path)?.len())?;
    let load = Load::new(&cluster, &Arguments { seconds: 1, ..arguments })?;
    load.read_records(find_follower(&cluster)?, false).map(drop)
}
