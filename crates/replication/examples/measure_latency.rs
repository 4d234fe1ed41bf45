//! Measures commit and read latency on five voters in one process, with a full block per 400 ms:
//! first in steady state, then while a snapshot is written, then while a wiped voter fetches it.
//!
//! `cargo run --release -p leasehold-replication --example measure_latency -- SNAPSHOT_MIB`

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leasehold_consensus::{Event, LogPosition, Role};
use leasehold_protocol::ChainId;
use leasehold_protocol::StateHash;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_replication::{
    AgreedState, Application, Replication, ReplicationConfig, SnapshotReader, StateSource, Storage,
};

const BLOCK_BYTES: usize = 800 * 4096;
const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// The position and the size in MiB of the state that a wiped voter fetches.
static SNAPSHOT: OnceLock<(LogPosition, usize)> = OnceLock::new();

fn write_state(output: &mut dyn Write) -> io::Result<()> {
    let chunk = vec![7; 1 << 20];
    (0..SNAPSHOT.wait().1).try_for_each(|_| output.write_all(&chunk))
}

struct Discard;

impl Application for Discard {
    fn handle_event(&mut self, _: Event) -> Option<StateHash> {
        None
    }

    fn create_state_source(&self) -> StateSource {
        Box::new(|_| {
            Some(AgreedState { position: SNAPSHOT.get()?.0, write_state: Box::new(write_state) })
        })
    }

    fn restore_snapshot(&mut self, mut snapshot: SnapshotReader) -> io::Result<()> {
        io::copy(&mut snapshot, &mut io::sink()).map(drop)
    }

    fn handle_failure(&mut self, error: io::Error) {
        panic!("{error}");
    }
}

fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        sleep(POLL_INTERVAL);
    }
}

/// Repeats `operation` at most once per `interval` until `is_stopped`, and describes its latency.
fn sample_latency(is_stopped: &AtomicBool, interval: Duration, operation: impl Fn()) -> String {
    let mut samples = Vec::new();
    while samples.is_empty() || !is_stopped.load(Ordering::Relaxed) {
        let start = Instant::now();
        operation();
        samples.push(start.elapsed());
        sleep(interval.saturating_sub(start.elapsed()));
    }
    samples.sort();
    let [median, p99, max] = [50, 99, 100].map(|rank| samples[(samples.len() - 1) * rank / 100]);
    format!("median {median:.2?}, p99 {p99:.2?}, max {max:.2?} of {}", samples.len())
}

fn measure_phase(name: &str, leader: &Replication, follower: &Replication, work: impl FnOnce()) {
    let block = Bytes::from((0..BLOCK_BYTES).map(|_| rand::random()).collect::<Vec<u8>>());
    let commit_block = || {
        let status = leader.get_status();
        assert_eq!(status.role, Role::Leader, "an election interrupted the measurement");
        leader.propose(status.term, block.clone());
        wait_until(|| leader.get_status().commit_index > status.last_index);
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let read = || _ = runtime.block_on(follower.read_index()).unwrap();
    let (is_stopped, start) = (AtomicBool::new(false), Instant::now());
    thread::scope(|scope| {
        let commits = scope.spawn(|| sample_latency(&is_stopped, BLOCK_TIME, commit_block));
        let reads = scope.spawn(|| sample_latency(&is_stopped, Duration::from_millis(2), read));
        work();
        println!("{name}, {:.1?}", start.elapsed());
        is_stopped.store(true, Ordering::Relaxed);
        println!("  commit: {}\n  read:   {}", commits.join().unwrap(), reads.join().unwrap());
    });
}

fn main() -> io::Result<()> {
    let snapshot_mib: usize = std::env::args().nth(1).map_or(256, |text| text.parse().unwrap());
    let directory = tempfile::tempdir()?;
    let listeners: Vec<_> = (0..5).map(|_| TcpListener::bind("127.2.0.1:0").unwrap()).collect();
    let addresses: Vec<SocketAddr> =
        listeners.into_iter().map(|listener| listener.local_addr().unwrap()).collect();
    let start_node = |node: usize, name: &str| {
        let (chain_id, index) = (ChainId([1; 8]), node as u16);
        let (storage, _) = Storage::open(&directory.path().join(name), chain_id, index).unwrap();
        let voters = addresses.iter().map(ToString::to_string).collect();
        let mut config = ReplicationConfig::new(index, chain_id, addresses[node], voters, None);
        config.consensus.retained_log_bytes = 0;
        Replication::start(config, storage, Discard).unwrap()
    };
    let nodes: Vec<_> = (0..5).map(|node| start_node(node, &node.to_string())).collect();
    wait_until(|| nodes.iter().all(|node| node.get_status().commit_index > 0));
    let leader_index = usize::from(nodes[0].get_status().leader.unwrap());
    let [leader, follower, wiped] = [0, 1, 2].map(|offset| &nodes[(leader_index + offset) % 5]);

    measure_phase("steady state", leader, follower, || sleep(Duration::from_secs(8)));
    let status = leader.get_status();
    let position = LogPosition { term: status.term, index: status.commit_index };
    SNAPSHOT.get_or_init(|| (position, snapshot_mib));
    measure_phase("writing a snapshot", leader, follower, || {
        leader.set_restart_point(leader.write_snapshot(position, write_state).unwrap());
    });
    wiped.stop();
    let replacement = start_node((leader_index + 2) % 5, "wiped");
    measure_phase("catching up from an empty disk", leader, follower, || {
        wait_until(|| replacement.get_status().role == Role::Follower);
    });
    nodes.iter().chain([&replacement]).for_each(Replication::stop);
    Ok(())
}
