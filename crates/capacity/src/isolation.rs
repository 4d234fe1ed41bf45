//! Times a quiet match while another client of the same executor sends or reads at an extreme.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_protocol::limits::MAX_OPERATION_BYTES;
use tokio::runtime::{Builder, Runtime};

use crate::workload::{PATCH_BYTES, RECORD_BYTES, RECORD_COUNT};

const PHASE_DURATION: Duration = Duration::from_secs(5);
const PROBE_PERIOD: Duration = Duration::from_millis(1);
/// What the hot match keeps in flight.
const PIPELINE_BYTES: usize = 2 * 1024 * 1024;
const ENCODED_PATCH_BYTES: usize = 4 + PATCH_BYTES;
/// The name, the patches per transaction of the hot match, and whether it has a stalled subscriber.
const PHASES: [(&str, usize, bool); 4] = [
    ("None", 0, false),
    ("A hot match", RECORD_COUNT, false),
    ("A hot match with the largest transactions", MAX_OPERATION_BYTES / ENCODED_PATCH_BYTES, false),
    ("A hot match whose subscriber stops reading", RECORD_COUNT, true),
];

/// A client with its own connection, which does I/O only while its runtime is driven.
pub(crate) struct Participant {
    runtime: Runtime,
    handle: Delegation,
}

impl Participant {
    fn start(
        cluster: &Cluster,
        open_handle: impl AsyncFnOnce(Client) -> leasehold_client::Result<Delegation>,
    ) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let open = async { open_handle(Client::new(&cluster.get_profile())?).await };
        Ok(Self { handle: runtime.block_on(open)?, runtime })
    }

    pub(crate) fn start_match(cluster: &Cluster, name: &str) -> Result<Self> {
        let keys = (0..RECORD_COUNT).map(|index| format!("{name}/{index}"));
        let values = keys.clone().fold(Transaction::new(), |t, key| t.put(key, [0; RECORD_BYTES]));
        Self::start(cluster, async |client| {
            client.delegate(name).keys(keys).transaction(values).await
        })
    }

    fn create_patches(&self, patch_count: usize) -> Transaction {
        let keys = self.handle.get_keys();
        let keys = (0..patch_count).map(|index| keys.get_key((index % RECORD_COUNT) as u16));
        keys.fold(Transaction::new(), |patches, key| patches.patch(key, 0, [1; PATCH_BYTES]))
    }

    /// Returns the sorted acknowledgement times in milliseconds.
    pub(crate) fn measure_latencies(&self) -> Result<Vec<f64>> {
        let (end, mut latencies) = (Instant::now() + PHASE_DURATION, Vec::new());
        while Instant::now() < end {
            let (transaction, start) = (self.create_patches(RECORD_COUNT), Instant::now());
            self.runtime.block_on(async { self.handle.apply(transaction).await })?;
            latencies.push(start.elapsed().as_secs_f64() * 1e3);
            std::thread::sleep(PROBE_PERIOD);
        }
        latencies.sort_by(f64::total_cmp);
        Ok(latencies)
    }

    /// Sends as fast as the executor applies. Returns the number of applied updates.
    fn send_until_stopped(&self, patch_count: usize, is_stopped: &AtomicBool) -> Result<usize> {
        let mut buffer = leasehold_client::TransactionBuffer::new();
        for index in 0..patch_count {
            buffer.patch((index % RECORD_COUNT) as u16, 0, &[1; PATCH_BYTES]);
        }
        let mut update_count = 0;
        while patch_count > 0 && !is_stopped.load(Ordering::Relaxed) {
            for _ in 0..PIPELINE_BYTES / buffer.as_bytes().len() {
                self.handle.submit(&buffer)?;
                update_count += patch_count;
            }
            self.runtime.block_on(async { self.handle.apply(self.create_patches(1)).await })?;
        }
        Ok(update_count)
    }
}

pub fn measure_isolation(binary: &Path, core: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(binary, directory.path());
    let cluster = &Cluster::start(ClusterOptions {
        executor_count: 1,
        executor_cores: vec![core],
        ..options
    })?;
    println!("| Other load | Its updates/s | Quiet match: p50 ms | p99 ms | Worst ms |");
    println!("|---|---|---|---|---|");
    for (index, (label, patch_count, has_subscriber)) in PHASES.into_iter().enumerate() {
        let name = format!("hot-{index}");
        let hot = Participant::start_match(cluster, &name)?;
        let subscribe = async |client: Client| client.attach(&name).read_only().subscribe().await;
        let _subscriber =
            has_subscriber.then(|| Participant::start(cluster, subscribe)).transpose()?;
        let quiet = Participant::start_match(cluster, &format!("quiet-{index}"))?;
        let is_stopped = AtomicBool::new(false);
        let (latencies, update_count) = std::thread::scope(|scope| {
            let sender = scope.spawn(|| hot.send_until_stopped(patch_count, &is_stopped));
            let latencies = quiet.measure_latencies();
            is_stopped.store(true, Ordering::Relaxed);
            anyhow::Ok((latencies?, sender.join().expect("no panic")?))
        })?;
        let [p50, p99, worst] =
            [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
        let rate = update_count as f64 / PHASE_DURATION.as_secs_f64();
        println!("| {label} | {rate:.0} | {p50:.2} | {p99:.2} | {worst:.2} |");
    }
    Ok(())
}
