//! The scenario file. `docs/reference/benchmarks.md` describes each key.

mod random_faults;
mod trace;
mod validation;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use leasehold_checker::{ClientShape, RecordedMatch, TickPattern, Trace, UpdateOffset};
use leasehold_config::{ConfigError, InvalidKey, load_toml};
use leasehold_protocol::{Budget, Parameters};
use serde::{Deserialize, Serialize};

pub use random_faults::RandomFaults;

const INPUTS_PER_S: f64 = 10.0;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub drain_s: f64,
    #[serde(default)]
    pub cluster: ClusterSettings,
    #[serde(default, rename = "match_group")]
    pub match_groups: Vec<MatchGroup>,
    #[serde(default)]
    pub readers: Readers,
    #[serde(default)]
    pub writers: Writers,
    #[serde(default)]
    pub visitors: VisitorSettings,
    #[serde(default)]
    pub feed: FeedSettings,
    #[serde(default)]
    pub spectators: SpectatorSettings,
    #[serde(default)]
    pub watchers: WatcherSettings,
    #[serde(default, rename = "event")]
    pub events: Vec<ScenarioEvent>,
    pub random_faults: Option<RandomFaults>,
    #[serde(default)]
    pub expect: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    pub machine_count: u32,
    pub executor_count: usize,
    pub executor_host_count: usize,
    pub zone_count: usize,
    pub executor_skew: f64,
    pub replica_count: usize,
    pub archive_count: usize,
    pub relay_count: usize,
    pub ledger_record_count: u64,
    pub writes_per_s: u32,
    pub max_write_bytes: u32,
    pub max_delegations_per_write: u32,
    pub lease_ttl_blocks: u64,
    pub checkpoint_models: bool,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        let Parameters { budget, lease_ttl_blocks, .. } = Parameters::default();
        Self {
            machine_count: 1,
            executor_count: 2,
            executor_host_count: 1,
            zone_count: 1,
            executor_skew: 0.0,
            replica_count: 0,
            archive_count: 0,
            relay_count: 0,
            ledger_record_count: 0,
            writes_per_s: budget.writes_per_s,
            max_write_bytes: budget.max_write_bytes,
            max_delegations_per_write: budget.max_delegations_per_write,
            lease_ttl_blocks,
            checkpoint_models: true,
        }
    }
}

impl ClusterSettings {
    pub fn to_parameters(&self) -> Parameters {
        let Self { writes_per_s, max_write_bytes, max_delegations_per_write, .. } = *self;
        let budget = Budget { writes_per_s, max_write_bytes, max_delegations_per_write };
        Parameters { budget, lease_ttl_blocks: self.lease_ttl_blocks, ..Parameters::default() }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MatchGroup {
    pub count: u32,
    pub lifetime_s: [f64; 2],
    pub record_count: [u32; 2],
    pub record_bytes: [u32; 2],
    pub ticks_per_s: f64,
    pub update_fraction: f64,
    pub skew: f64,
    pub update_bytes: u32,
    pub update_offset: UpdateOffset,
    pub checkpoint_interval_s: f64,
    pub weight: u8,
    pub owner_count: u32,
    pub client: ClientShape,
    pub subscribe: bool,
    pub update_interval_ms: u16,
    pub overlap_fraction: f64,
    pub replay: bool,
    pub standby: bool,
    pub reassign: bool,
    pub recovery_timeout_s: Option<f64>,
    pub transfers_per_tick: u16,
    pub live_unit_count: u32,
    pub private_fraction: f64,
    pub key_layout: KeyLayout,
    #[serde(rename = "trace")]
    pub trace_path: Option<PathBuf>,
    #[serde(skip)]
    pub trace: Option<Trace>,
}

/// Which of the free records a new match takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyLayout {
    /// The most recently returned ones, which are mostly consecutive.
    Adjacent,
    /// Each one is drawn uniformly.
    Scattered,
}

impl Default for MatchGroup {
    fn default() -> Self {
        Self {
            count: 0,
            lifetime_s: [300.0, 1800.0],
            record_count: [50, 50],
            record_bytes: [64, 64],
            ticks_per_s: 10.0,
            update_fraction: 1.0,
            skew: 0.0,
            update_bytes: 12,
            update_offset: UpdateOffset::Random,
            checkpoint_interval_s: 1.0,
            weight: 1,
            owner_count: 1,
            client: ClientShape::MatchServer,
            subscribe: false,
            update_interval_ms: 0,
            overlap_fraction: 0.0,
            replay: false,
            standby: false,
            reassign: false,
            recovery_timeout_s: None,
            transfers_per_tick: 0,
            live_unit_count: 0,
            private_fraction: 0.0,
            key_layout: KeyLayout::Adjacent,
            trace_path: None,
            trace: None,
        }
    }
}

impl MatchGroup {
    pub fn to_tick_pattern(&self) -> TickPattern {
        let Self { update_fraction, skew, update_bytes, update_offset, client, .. } = *self;
        TickPattern {
            update_fraction,
            skew,
            update_bytes,
            update_offset,
            client,
            transfers_per_tick: self.transfers_per_tick,
            trace: self.trace.clone(),
        }
    }

    /// Loads the trace, and sets the keys that it replaces to its means, which size the run.
    fn load_trace(&mut self, directory: &Path) -> anyhow::Result<()> {
        let Some(path) = &self.trace_path else { return Ok(()) };
        let trace = trace::load_trace(&directory.join(path))?;
        let matches: Vec<_> = trace.iterate_matches().collect();
        let compute_mean = |get_value: fn(&RecordedMatch) -> f64| {
            matches.iter().map(|recorded| get_value(recorded)).sum::<f64>() / matches.len() as f64
        };
        let counts = matches.iter().map(|recorded| recorded.count_records() as u32);
        self.record_count = [counts.clone().min(), counts.max()].map(Option::unwrap_or_default);
        self.update_bytes = compute_mean(|m| m.compute_mean_value_bytes() as f64).max(1.0) as u32;
        self.record_bytes = [self.update_bytes; 2];
        self.update_fraction =
            compute_mean(|m| m.compute_mean_update_count() / m.count_records() as f64);
        self.trace = Some(trace);
        Ok(())
    }

    /// Returns the records that a match has beside `record_count`: the one that guards read.
    pub fn count_guarded_records(&self) -> u32 {
        (self.transfers_per_tick > 0).into()
    }

    /// Returns the rate at which a match's clients send: its ticks, or its program's inputs.
    pub fn get_sends_per_s(&self) -> f64 {
        if self.client.has_program() { INPUTS_PER_S } else { self.ticks_per_s }
    }

    pub fn has_subscribed_players(&self) -> bool {
        self.subscribe || self.client == ClientShape::ProgramPlayers
    }

    /// Returns the rate that sustains `count` live matches.
    pub fn get_arrivals_per_s(&self) -> f64 {
        f64::from(self.count) * 2.0 / (self.lifetime_s[0] + self.lifetime_s[1])
    }

    pub fn get_mean_record_count(&self) -> f64 {
        let Some(trace) = &self.trace else {
            let sum = self.record_count[0] + self.record_count[1];
            return f64::from(sum) / 2.0 + f64::from(self.count_guarded_records());
        };
        let counts = trace.iterate_matches().map(RecordedMatch::count_records);
        counts.sum::<usize>() as f64 / trace.iterate_matches().count() as f64
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Readers {
    pub reads_per_s: f64,
    pub skew: f64,
    pub whole_match_fraction: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Writers {
    pub writes_per_s: f64,
    pub skew: f64,
    pub delegated_fraction: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VisitorSettings {
    pub joins_per_s: f64,
    pub stay_s: f64,
    pub record_count: u32,
}

impl Default for VisitorSettings {
    fn default() -> Self {
        Self { joins_per_s: 0.0, stay_s: 10.0, record_count: 3 }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedSettings {
    pub consumer_count: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SpectatorSettings {
    pub count: u32,
    pub match_count: u32,
    pub skew: f64,
    pub delay_s: f64,
}

impl Default for SpectatorSettings {
    fn default() -> Self {
        Self { count: 0, match_count: 1, skew: 0.0, delay_s: 0.0 }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WatcherSettings {
    pub count: u32,
    pub skew: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScenarioEvent {
    pub at_s: f64,
    pub action: Action,
    pub target: Option<Target>,
    #[serde(default = "get_default_event_count")]
    pub count: u32,
    #[serde(default)]
    pub duration_s: f64,
}

fn get_default_event_count() -> u32 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Wipe,
    Restore,
    Pause,
    Partition,
    PartitionClients,
    Isolate,
    PartitionInbound,
    PartitionOutbound,
    Drain,
    StartMatches,
    EndMatches,
    AddReads,
    AddWrites,
    StopFeed,
}

impl Action {
    pub fn is_fault(self) -> bool {
        !matches!(
            self,
            Self::StartMatches
                | Self::EndMatches
                | Self::AddReads
                | Self::AddWrites
                | Self::StopFeed
        )
    }

    /// Whether it cuts each link of its target, in one direction or in both.
    pub fn cuts_all_links(self) -> bool {
        matches!(self, Self::Isolate | Self::PartitionInbound | Self::PartitionOutbound)
    }

    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Restore)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    LedgerLeader,
    LedgerFollower,
    LedgerAll,
    ExecutorBusiest,
    ExecutorRandom,
    /// The executor whose lease is the oldest. Repeated, it makes a rolling restart.
    ExecutorOldest,
    /// Executors on the host of the busiest one.
    ExecutorHost,
    ExecutorAll,
    /// Every node in the leader's zone.
    Zone,
    ArchiveRandom,
    /// The relay with the most spectators.
    RelayBusiest,
}

impl Target {
    pub fn has_ledger_nodes(self) -> bool {
        matches!(
            self,
            Self::LedgerLeader
                | Self::LedgerFollower
                | Self::LedgerAll
                | Self::Zone
                | Self::ArchiveRandom
        )
    }

    pub fn has_executors(self) -> bool {
        self == Self::Zone || !self.has_ledger_nodes() && self != Self::RelayBusiest
    }

    /// Whether it names all nodes of a kind, so that an event's `count` has no effect.
    pub fn is_whole_set(self) -> bool {
        matches!(self, Self::LedgerAll | Self::ExecutorAll | Self::Zone)
    }
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_toml(path, |scenario: &mut Self| {
            for (index, group) in scenario.match_groups.iter_mut().enumerate() {
                group.load_trace(path.parent().unwrap_or(path)).map_err(|error| {
                    InvalidKey::new(format!("match_group[{index}].trace"), format!("{error:#}"))
                })?;
            }
            validation::validate_scenario(scenario)
        })
    }

    pub fn list_events(&self, action: Action) -> impl Iterator<Item = &ScenarioEvent> {
        self.events.iter().filter(move |event| event.action == action)
    }

    pub fn has_faults(&self) -> bool {
        self.random_faults.is_some() || self.events.iter().any(|event| event.action.is_fault())
    }

    /// Returns sequences of faults. The faults of one sequence never overlap.
    pub fn list_fault_sequences(&self) -> Vec<Vec<ScenarioEvent>> {
        let scripted = self.events.iter().filter(|event| event.action.is_fault());
        let random = self.random_faults.iter().flat_map(|random| random.draw_sequences(self));
        scripted.map(|&event| vec![event]).chain(random).collect()
    }
}
