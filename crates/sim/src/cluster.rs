//! The shape of one run's cluster, which its seed determines.

use std::ops::Range;

use leasehold_protocol::Budget;
use leasehold_protocol::limits::VOTER_COUNT;
use rand::Rng;
use rand::rngs::SmallRng;

/// Each role has a fixed range of indexes. A run uses the first ones, and never starts the others.
pub type ProcessIndex = usize;
pub const VOTERS: Range<ProcessIndex> = 0..VOTER_COUNT;
/// The voters, then the read replicas.
pub const LEDGER_NODES: Range<ProcessIndex> = 0..10;
pub const EXECUTORS: Range<ProcessIndex> = LEDGER_NODES.end..LEDGER_NODES.end + 20;
/// Each is a principal that owns matches.
pub const CLIENTS: Range<ProcessIndex> = EXECUTORS.end..EXECUTORS.end + 3;
pub const PROCESS_COUNT: usize = CLIENTS.end;

/// Leaves room for checkpoints beside each executor's renewals.
const MIN_WRITES_PER_S_PER_EXECUTOR: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct ExecutorSettings {
    pub host: usize,
    pub region: Option<&'static str>,
    pub zone: Option<&'static str>,
    /// The simulated load of one delegation, in percent of the event loop.
    pub delegation_percent: u32,
    pub capacity: u32,
    pub capacity_bytes: u64,
    pub training_bytes: Option<u64>,
}

#[derive(Debug)]
pub struct Cluster {
    pub ledger_nodes: Range<ProcessIndex>,
    pub executors: Range<ProcessIndex>,
    pub budget: Budget,
    /// Whether the owners set quotas near their usage.
    pub has_tight_quotas: bool,
    /// The probability that a client sends an invalid request in one step.
    pub refusal_probability: f64,
    /// The probability that a new match has a program, once its owner has deployed one.
    pub program_probability: f64,
    pub has_balancer: bool,
    /// The active version of the genesis.
    pub first_version: leasehold_protocol::ClusterVersion,
    executor_settings: Vec<ExecutorSettings>,
}

pub fn draw_element<T: Clone>(rng: &mut SmallRng, elements: &[T]) -> T {
    elements[rng.random_range(0..elements.len())].clone()
}

impl Cluster {
    /// Most clusters are small, because a run's cost grows with its nodes. Placement uses affinity
    /// only from nine executors on.
    pub fn draw(rng: &mut SmallRng) -> Self {
        let executor_counts = [1..=2, 2..=2, 2..=3, 3..=3, 3..=4, 4..=8, 9..=12, 9..=20];
        let executor_counts = draw_element(rng, &executor_counts);
        let executor_count: usize = rng.random_range(executor_counts);
        let replica_count = draw_element(rng, &[0, 0, 1, 1, 1, 2, 3, 5]);
        let host_count = draw_element(rng, &[1, 2, 3, executor_count, executor_count]);
        let small_probability = draw_element(rng, &[0.0, 0.0, 0.3, 1.0]);
        let regions = &["a", "b", "c"][..draw_element(rng, &[0, 0, 0, 1, 2, 2, 3]).min(host_count)];
        let zones = &["x", "y", "z"][..[0, 2, 0, 3][executor_count % 4]];
        let cost_percent = draw_element(rng, &[0, 0, 5, 15]);
        let draw_settings = |index| {
            let is_small = rng.random_bool(small_probability);
            ExecutorSettings {
                host: index % host_count,
                region: regions.iter().cycle().nth(index % host_count).copied(),
                zone: zones.iter().cycle().nth(index % host_count).copied(),
                // Uneven, so that the ledger rebalances.
                delegation_percent: cost_percent * draw_element(rng, &[1, 1, 3]),
                capacity: if is_small { draw_element(rng, &[3, 8, 100]) } else { 100 },
                capacity_bytes: match is_small {
                    true => draw_element(rng, &[8_000, 40_000, 200_000]),
                    false => u64::MAX,
                },
                // Small, so that short runs publish, replace and inherit models.
                training_bytes: draw_element(rng, &[None, Some(300), Some(300), Some(3_000)]),
            }
        };
        let executor_settings = (0..executor_count).map(draw_settings).collect();
        // Small blocks make a few matches overload the ledger.
        let (writes_per_s, max_write_bytes) =
            draw_element(rng, &[(2000, 4096), (50, 4096), (25, 8192), (15, 16_384)]);
        Self {
            ledger_nodes: 0..VOTER_COUNT + replica_count,
            executors: EXECUTORS.start..EXECUTORS.start + executor_count,
            budget: Budget {
                writes_per_s: (MIN_WRITES_PER_S_PER_EXECUTOR * executor_count as u32)
                    .max(writes_per_s),
                max_write_bytes,
                max_delegations_per_write: draw_element(rng, &[1, 64]),
            },
            has_tight_quotas: rng.random_ratio(1, 3),
            refusal_probability: draw_element(rng, &[0.0, 0.005, 0.02, 0.06]),
            program_probability: draw_element(rng, &[0.0, 0.3, 0.3, 0.8]),
            has_balancer: false,
            first_version: crate::upgrade::NEW_RELEASE.max,
            executor_settings,
        }
    }

    /// Three executors without limits, the default budget, and no failing programs.
    pub fn create_plain(_: &mut SmallRng) -> Self {
        let create_settings = |host| ExecutorSettings {
            host,
            region: None,
            zone: None,
            delegation_percent: 0,
            capacity: 100,
            capacity_bytes: u64::MAX,
            training_bytes: None,
        };
        Self {
            ledger_nodes: VOTERS,
            executors: EXECUTORS.start..EXECUTORS.start + 3,
            budget: Budget::default(),
            has_tight_quotas: false,
            refusal_probability: 0.0,
            program_probability: 0.0,
            has_balancer: false,
            first_version: crate::upgrade::NEW_RELEASE.max,
            executor_settings: (0..3).map(create_settings).collect(),
        }
    }

    pub fn contains(&self, process: ProcessIndex) -> bool {
        [&self.ledger_nodes, &self.executors, &CLIENTS].iter().any(|it| it.contains(&process))
    }

    /// The last client does not, because it probes each ledger node.
    pub fn uses_balancer(&self, client: ProcessIndex) -> bool {
        self.has_balancer && client + 1 < CLIENTS.end
    }

    pub fn list_processes(&self) -> Vec<ProcessIndex> {
        (0..PROCESS_COUNT).filter(|&process| self.contains(process)).collect()
    }

    pub fn get_settings(&self, executor: ProcessIndex) -> ExecutorSettings {
        self.executor_settings[executor - EXECUTORS.start]
    }

    /// Returns the executors on the host of `executor`, itself included.
    pub fn list_host_executors(&self, executor: ProcessIndex) -> Vec<ProcessIndex> {
        let host = self.get_settings(executor).host;
        self.executors.clone().filter(|&other| self.get_settings(other).host == host).collect()
    }

    /// The port is the process index.
    pub fn get_address(&self, executor: ProcessIndex) -> String {
        format!("host-{}:{executor}", self.get_settings(executor).host)
    }
}

pub fn parse_address(address: &str) -> ProcessIndex {
    let process = address.split_once(':').and_then(|(_, port)| port.parse().ok());
    process.expect("an executor's port is its process index")
}

pub fn get_executor_name(process: ProcessIndex) -> String {
    format!("executor-{process}")
}

pub fn parse_executor_name(name: &str) -> ProcessIndex {
    let process = name.strip_prefix("executor-").and_then(|index| index.parse().ok());
    process.expect("an executor's name ends with its process index")
}
