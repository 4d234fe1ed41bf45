//! What the engine reports to metrics and tests.

use std::time::Duration;

use leasehold_protocol::{Height, LeaseId, ProgramHash};

use super::ProgramFaults;

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub applied_transactions: u64,
    pub applied_updates: u64,
    pub rejected_transactions: u64,
    pub overloaded_transactions: u64,
    pub committed_checkpoints: u64,
    pub failed_checkpoints: u64,
    /// Counts a checkpoint each time that it is encoded.
    pub modeled_checkpoints: u64,
    pub published_model_bytes: u64,
    pub commit_writes: u64,
    pub commit_bytes: u64,
    pub expired_commits: u64,
    pub suspensions: u64,
    pub withdrawn_revokes: u64,
    pub lost_leases: u64,
    pub reverted_delegations: u64,
    pub declined_recoveries: u64,
    pub slow_consumers: u64,
    /// Groups with members that this executor took over.
    pub promotions: u64,
    /// Groups that this executor took over in a planned switch.
    pub switches: u64,
    pub standby_detachments: u64,
    /// Counts ticks too, and calls that failed.
    pub program_calls: u64,
    pub program_fuel: u64,
    pub program_traps: u64,
    pub applied_ticks: u64,
    pub missed_ticks: u64,
    /// Ticks that ran, and were not applied.
    pub failed_ticks: u64,
    pub dropped_program_log_lines: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RecordingStatus {
    pub connected_archive_count: usize,
    /// The chunks that some archive lacks, and those of the replicas.
    pub retained_bytes: usize,
    /// Those of the former that every archive lacks.
    pub unarchived_bytes: usize,
    /// The total of such chunks that the byte limit has dropped.
    pub dropped_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct EngineStatus {
    pub lease: Option<LeaseId>,
    pub height: Height,
    /// The time until the self-fence. Zero while the executor is suspended or has no lease.
    pub lease_margin: Duration,
    /// The voters whose UDP probes are arriving.
    pub probing_voter_count: usize,
    pub is_draining: bool,
    pub utilization_percent: u8,
    pub delegation_count: usize,
    /// The programs that are compiled, or are being compiled.
    pub program_count: usize,
    /// Of the programs with a recent fault. Those beyond a limit share the entry without a hash.
    pub program_faults: Vec<(Option<ProgramHash>, ProgramFaults)>,
    /// The sum of the lengths of all applied values.
    pub value_bytes: u64,
    /// The size of the checkpoint model in use, or 0.
    pub model_bytes: usize,
    /// Of the delegations that asked for a standby, those with and without one.
    pub protected_count: usize,
    pub unprotected_count: usize,
    /// The delegations that this executor stands by for, and the sum of their value lengths.
    pub replica_count: usize,
    pub replica_bytes: u64,
    /// The frozen states that wait for the offer of a recovery.
    pub retained_count: usize,
    pub recordings: RecordingStatus,
    pub connection_count: usize,
    /// Of all connections. The server, which has those buffers, adds it.
    pub buffered_bytes: usize,
    /// The age of the oldest applied transaction that is not committed.
    pub commit_lag: Duration,
    pub counters: Counters,
}
