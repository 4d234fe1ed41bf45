//! Derives the timeline, the records and their division among shards from a scenario.
//!
//! A shard is one generator thread with its own matches, records, readers and writers.

use std::fmt::Write;
use std::ops::Range;

use anyhow::Result;
use leasehold_checker::{ClientShape, Contents, Nanos, RecordId};
use leasehold_protocol::KeyList;

use crate::clock::{SECOND, to_nanos};
use crate::scenario::{Action, KeyLayout, Scenario};

const WRITER_RECORD_BYTES: u32 = 64;
const MIN_WRITER_RECORD_COUNT: u64 = 1000;
/// Direct writers get this fraction of the spare records if a group has scattered keys.
const WRITER_SHARE_DIVISOR: u64 = 100;
/// The length of a scattered key, unless `key_prefix` leaves too few bytes for its index.
const SCATTERED_KEY_BYTES: usize = 20;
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
        let mut other_count =
            scenario.cluster.ledger_record_count.saturating_sub(match_record_count);
        let scattered_pools = Vec::from_iter(
            (0..groups.len()).filter(|&pool| groups[pool].key_layout == KeyLayout::Scattered),
        );
        let spare_count = other_count - other_count / WRITER_SHARE_DIVISOR;
        for &pool in &scattered_pools {
            let added_size = spare_count / scattered_pools.len() as u64 / u64::from(shard_count);
            pool_sizes[pool] += added_size as u32;
            other_count -= added_size * u64::from(shard_count);
        }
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

    pub fn get_writer_indexes(&self, shard: u32) -> Range<u32> {
        let size = self.pool_sizes[self.get_writer_pool() as usize];
        shard * size..(shard + 1) * size
    }

    pub fn is_scattered(&self, pool: u32) -> bool {
        let group = self.scenario.match_groups.get(pool as usize);
        group.is_some_and(|group| group.key_layout == KeyLayout::Scattered)
    }

    /// Returns the records of `shards` in one pool, by ascending index. The shards of a scattered
    /// pool are interleaved, so that each match spreads over the whole pool.
    pub fn list_pool_records(
        &self,
        pool: u32,
        shards: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = RecordId> + Clone + use<> {
        let (size, shard_count) = (self.pool_sizes[pool as usize], self.shard_count);
        let (run_count, run_length) = if self.is_scattered(pool) { (size, 1) } else { (1, size) };
        let list_run = move |run: u32| {
            let get_start = |shard| (run * shard_count + shard) * run_length;
            get_start(shards.start)..get_start(shards.end)
        };
        (0..run_count).flat_map(list_run).map(move |index| RecordId { pool, index })
    }

    /// Returns the records of `shards` in key order.
    pub fn list_records(&self, shards: Range<u32>) -> impl Iterator<Item = RecordId> {
        (0..=self.get_writer_pool()).flat_map(move |pool| {
            let records = self.list_pool_records(pool, shards.clone());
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
        let RecordId { pool, index } = record;
        let mut key = String::with_capacity(self.key_prefix.len() + 14);
        let marker = if self.is_private(record) { "p" } else { "" };
        write!(key, "{}{pool:02}/{marker}", self.key_prefix).expect("a String accepts any write");
        let min_key_bytes = if self.is_scattered(pool) { SCATTERED_KEY_BYTES } else { 0 };
        let digit_count = min_key_bytes.saturating_sub(key.len()).max(8);
        write!(key, "{index:0digit_count$}").expect("a String accepts any write");
        key
    }

    /// Returns the key of the record that names the match of the spectators with `rank`.
    pub fn format_broadcast_key(&self, rank: u32) -> String {
        format!("{}b/{rank}", self.key_prefix)
    }

    /// Returns what the keys of `pool` begin with.
    pub fn format_pool_prefix(&self, pool: u32) -> String {
        format!("{}{pool:02}/", self.key_prefix)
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
    const COPY_US: f64 = 2.0;
    const READ_US: f64 = 15.0;
    const SIGNED_WRITE_US: f64 = 60.0;
    const BUDGET_US_PER_S: f64 = 500_000.0;
    /// An executor's fault causes work for all of its matches at once, however rarely they tick.
    const MAX_MATCH_COUNT: f64 = 20_000.0;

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
            ClientShape::PerPlayer if group.subscribe => {
                let read_count = if group.update_interval_ms == 0 { 5.0 } else { 1.0 };
                5.0 * (SOCKET_WRITE_US + TICK_US + read_count * SOCKET_READ_US + 5.0 * COPY_US)
            }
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
    let match_count: f64 = scenario.match_groups.iter().map(|group| f64::from(group.count)).sum();
    (total_us / BUDGET_US_PER_S).max(match_count / MAX_MATCH_COUNT).ceil().max(1.0) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn scattered_groups_take_the_spare_records_and_interleave_their_shards() {
        let text = r#"
            name = "layouts"
            seed = 1
            warmup_s = 1
            duration_s = 1
            drain_s = 1
            cluster = { ledger_record_count = 300_000 }
            match_group = [
                { count = 10, key_layout = "scattered", private_fraction = 0.3 },
                { count = 10 },
            ]
        "#;
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let plan = Plan::new(Scenario::load(file.path()).unwrap(), 3, "bench/".to_owned());
        let keys = Vec::from_iter(plan.list_records(0..3).map(|record| plan.format_key(record)));
        assert!(keys.is_sorted_by(|left, right| left < right));
        assert!((300_000..300_003).contains(&keys.len()), "{}", keys.len());
        let shard_records = (0..3).flat_map(|shard| plan.list_records(shard..shard + 1));
        let shard_keys = Vec::from_iter(shard_records.map(|record| plan.format_key(record)));
        assert_eq!(shard_keys.len(), keys.len());
        assert_eq!(BTreeSet::from_iter(shard_keys), BTreeSet::from_iter(keys));

        let scattered = Vec::from_iter(plan.list_pool_records(0, 1..2));
        assert!(scattered.len() > 95_000, "{}", scattered.len());
        assert!(scattered.iter().map(|record| record.index).take(3).eq([1, 4, 7]));
        assert!(scattered.iter().all(|&record| plan.format_key(record).len() == 20));
        assert_eq!(plan.format_key(RecordId { pool: 1, index: 7 }), "bench/01/00000007");
    }
}
