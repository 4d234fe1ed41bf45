//! Derives the timeline, the records and their division among shards from a scenario.
//!
//! A shard is one generator thread with its own matches, records, readers and writers.

use std::fmt::Write;
use std::ops::Range;

use anyhow::Result;
use leasehold_checker::{ClientShape, Contents, Nanos, RecordId};
use leasehold_protocol::KeyList;

use crate::clock::{SECOND, to_nanos};
use crate::scenario::{Action, Scenario};

const WRITER_RECORD_BYTES: u32 = 64;
const MIN_WRITER_RECORD_COUNT: u64 = 1000;
/// Ended matches keep their records for as long as a ledger outage and the recovery take.
const MAX_HANDBACK_S: f64 = 60.0;
/// Bounds the time series, and so the memory of a long run.
const MAX_BUCKET_COUNT: f64 = 600.0;

#[derive(Clone, Debug)]
pub struct Timeline {
    /// Requests scheduled in this range are measured.
    pub window: Range<Nanos>,
    /// A later outcome counts as none.
    pub drain_end: Nanos,
    pub bucket_nanos: Nanos,
}

impl Timeline {
    pub fn new(scenario: &Scenario) -> Self {
        let start = to_nanos(scenario.warmup_s);
        let end = start + to_nanos(scenario.duration_s);
        Self {
            window: start..end,
            drain_end: end + to_nanos(scenario.drain_s),
            bucket_nanos: (scenario.duration_s / MAX_BUCKET_COUNT).ceil() as Nanos * SECOND,
        }
    }

    pub fn get_event_time(&self, at_s: f64) -> Nanos {
        self.window.start + to_nanos(at_s)
    }

    pub fn get_bucket(&self, time: Nanos) -> u32 {
        (time.min(self.drain_end).saturating_sub(self.window.start) / self.bucket_nanos) as u32
    }

    pub fn get_bucket_range(&self, bucket: u32) -> Range<Nanos> {
        let start = self.window.start + Nanos::from(bucket) * self.bucket_nanos;
        start..start + self.bucket_nanos
    }
}

pub struct Plan {
    pub scenario: Scenario,
    pub timeline: Timeline,
    pub contents: Contents,
    pub shard_count: u32,
    /// Begins every key and delegation name.
    pub key_prefix: String,
    /// The records that each shard has in each pool.
    pool_sizes: Vec<u32>,
}

impl Plan {
    pub fn new(scenario: Scenario, shard_count: u32, key_prefix: String) -> Self {
        let groups = &scenario.match_groups;
        let mut pool_sizes: Vec<u32> =
            (0..groups.len()).map(|index| size_match_pool(&scenario, index, shard_count)).collect();
        let match_record_count =
            pool_sizes.iter().map(|&size| u64::from(size) * u64::from(shard_count)).sum();
        let other_count = scenario.cluster.ledger_record_count.saturating_sub(match_record_count);
        pool_sizes
            .push(other_count.max(MIN_WRITER_RECORD_COUNT).div_ceil(shard_count.into()) as u32);
        let sizes = groups.iter().map(|group| group.record_bytes);
        let contents = Contents {
            seed: scenario.seed,
            record_bytes: sizes.chain([[WRITER_RECORD_BYTES; 2]]).collect(),
            patterns: groups.iter().map(|group| group.to_tick_pattern()).collect(),
        };
        let timeline = Timeline::new(&scenario);
        Self { scenario, timeline, contents, shard_count, key_prefix, pool_sizes }
    }

    pub fn get_writer_pool(&self) -> u32 {
        self.scenario.match_groups.len() as u32
    }

    pub fn get_record_indexes(&self, pool: u32, shards: Range<u32>) -> Range<u32> {
        let size = self.pool_sizes[pool as usize];
        shards.start * size..shards.end * size
    }

    /// Returns the records of `shards` in key order.
    pub fn list_records(&self, shards: Range<u32>) -> impl Iterator<Item = RecordId> {
        (0..=self.get_writer_pool()).flat_map(move |pool| {
            let indexes = self.get_record_indexes(pool, shards.clone());
            let records = indexes.map(move |index| RecordId { pool, index });
            let public = records.clone().filter(|&record| !self.is_private(record));
            public.chain(records.filter(|&record| self.is_private(record)))
        })
    }

    /// A match takes consecutive records, so the private ones are spread evenly over the indexes.
    pub fn is_private(&self, RecordId { pool, index }: RecordId) -> bool {
        let group = self.scenario.match_groups.get(pool as usize);
        let fraction = group.map_or(0.0, |group| group.private_fraction);
        (f64::from(index + 1) * fraction) as u32 > (f64::from(index) * fraction) as u32
    }

    /// Returns the prefix of all private records of a match group. It sorts after the public ones.
    pub fn format_private_prefix(&self, pool: u32) -> String {
        format!("{}{pool:02}/p", self.key_prefix)
    }

    pub fn format_key(&self, record: RecordId) -> String {
        if self.is_private(record) {
            return format!("{}{:08}", self.format_private_prefix(record.pool), record.index);
        }
        let mut key = String::with_capacity(self.key_prefix.len() + 11);
        key.push_str(&self.key_prefix);
        write!(key, "{record}").expect("writing to a String cannot fail");
        key
    }

    pub fn create_key_list(&self, records: &[RecordId]) -> Result<KeyList> {
        Ok(KeyList::new(records.iter().map(|&record| self.format_key(record)))?)
    }

    /// Returns the part of `total` that falls to `shard`.
    pub fn divide_count(&self, total: u32, shard: u32) -> u32 {
        total / self.shard_count + u32::from(shard < total % self.shard_count)
    }
}

/// The number of live matches is Poisson distributed, so the pool covers 5 standard deviations.
fn size_match_pool(scenario: &Scenario, group_index: usize, shard_count: u32) -> u32 {
    let group = &scenario.match_groups[group_index];
    let started = scenario.list_events(Action::StartMatches).filter(|_| group_index == 0);
    let total = f64::from(group.count)
        + group.get_arrivals_per_s() * MAX_HANDBACK_S
        + started.map(|event| f64::from(event.count)).sum::<f64>();
    let mean = total / f64::from(shard_count);
    let margin = (5.0 * mean.sqrt() + 4.0) * f64::from(group.record_count[1]);
    (mean * group.get_mean_record_count() + margin) as u32
}

/// Returns the number of generator threads that keeps each at about half a core.
pub fn estimate_shard_count(scenario: &Scenario) -> u32 {
    // The cost of each step on a generator thread, in microseconds.
    const UPDATE_US: f64 = 0.03;
    const TRANSACTION_US: f64 = 0.15;
    const CANDIDATE_US: f64 = 0.1;
    const UPDATE_KIB_US: f64 = 2.0;
    const TICK_US: f64 = 4.0;
    /// Includes slack for the burst in which a resumed match sends all its buffered ticks.
    const REPLAY_US: f64 = 4.0;
    const SOCKET_WRITE_US: f64 = 12.0;
    const SOCKET_READ_US: f64 = 6.0;
    const READ_US: f64 = 15.0;
    const SIGNED_WRITE_US: f64 = 60.0;
    const BUDGET_US_PER_S: f64 = 500_000.0;

    let sum_counts = |action| scenario.list_events(action).map(|e| f64::from(e.count)).sum::<f64>();
    let mut total_us = (scenario.readers.reads_per_s + sum_counts(Action::AddReads)) * READ_US
        + (scenario.writers.writes_per_s + sum_counts(Action::AddWrites)) * SIGNED_WRITE_US;
    // With many executors, few ticks share a write to a socket.
    let shared_write_us =
        SOCKET_WRITE_US * (scenario.cluster.executor_count as f64 / 500.0).min(1.0);
    for (index, group) in scenario.match_groups.iter().enumerate() {
        let update_count = group.get_mean_record_count() * group.update_fraction;
        let update_count = if group.client.has_program() { 1.0 } else { update_count };
        let shape_us = match group.client {
            ClientShape::MatchServer | ClientShape::Program => shared_write_us,
            // Each player receives the input and a tick.
            ClientShape::ProgramPlayers => SOCKET_WRITE_US + 10.0 * SOCKET_READ_US,
            ClientShape::PerPlayer => 5.0 * (SOCKET_WRITE_US + TICK_US),
            ClientShape::SingleUpdate => shared_write_us + update_count * TRANSACTION_US,
        };
        let started_count = if index == 0 { sum_counts(Action::StartMatches) } else { 0.0 };
        let ticks_per_s = (f64::from(group.count) + started_count) * group.get_sends_per_s();
        let tick_us = TICK_US + f64::from(group.replay) * REPLAY_US;
        let update_us = UPDATE_US + f64::from(group.update_bytes) / 1024.0 * UPDATE_KIB_US;
        // A tick that updates only some records draws them from all.
        let candidate_count = if group.update_fraction < 1.0 && group.trace.is_none() {
            group.get_mean_record_count()
        } else {
            0.0
        };
        total_us += ticks_per_s
            * (tick_us + update_count * update_us + candidate_count * CANDIDATE_US + shape_us);
    }
    (total_us / BUDGET_US_PER_S).ceil().max(1.0) as u32
}
