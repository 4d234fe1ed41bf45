//! Refuses values that have the right type but cannot be run.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use leasehold_checker::ClientShape;
use leasehold_cluster::{
    MAX_ARCHIVE_COUNT, MAX_EXECUTOR_COUNT, MAX_RELAY_COUNT, MAX_REPLICA_COUNT,
};
use leasehold_config::InvalidKey;
use leasehold_protocol::limits::{
    MAX_RECORD_BYTES, MAX_RECORDS, MAX_RECOVERY_TIMEOUT, MAX_WEIGHT, VOTER_COUNT,
};
use leasehold_skirmish::rules::UNIT_BYTES;

use super::{Action, MatchGroup, Scenario, ScenarioEvent, Target};
use crate::report::MEASURED_NAMES;

/// A week, which keeps every time in nanoseconds far from overflow.
const MAX_SECONDS: f64 = 604_800.0;
const SECONDS: RangeInclusive<f64> = 0.0..=MAX_SECONDS;
const POSITIVE_SECONDS: RangeInclusive<f64> = 0.001..=MAX_SECONDS;
const FRACTION: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=20.0;
const RATE: RangeInclusive<f64> = 0.0..=10_000_000.0;
const MAX_COUNT: u32 = 10_000_000;
const MAX_CONSUMER_COUNT: u32 = 256;
const MAX_GROUP_COUNT: usize = 99;
const MIN_FAULT_ZONE_COUNT: usize = 3;

/// Checks the keys of one table, whose path with a trailing dot it holds.
struct Table(String);

impl Table {
    fn refuse(&self, key: &str, message: impl std::fmt::Display) -> Result<(), InvalidKey> {
        Err(InvalidKey::new(format!("{}{key}", self.0), message))
    }

    fn check_value<T: PartialOrd + Debug>(
        &self,
        key: &str,
        value: T,
        allowed: RangeInclusive<T>,
    ) -> Result<(), InvalidKey> {
        if allowed.contains(&value) {
            return Ok(());
        }
        self.refuse(key, format!("{value:?} is outside {allowed:?}"))
    }

    fn check_range<T: PartialOrd + Debug + Copy>(
        &self,
        key: &str,
        [minimum, maximum]: [T; 2],
        allowed: RangeInclusive<T>,
    ) -> Result<(), InvalidKey> {
        self.check_value(key, minimum, allowed.clone())?;
        self.check_value(key, maximum, minimum..=*allowed.end())
    }
}

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<(), InvalidKey> {
    let Scenario { cluster, readers, writers, visitors, .. } = scenario;
    let root = Table(String::new());
    root.check_value("warmup_s", scenario.warmup_s, SECONDS)?;
    root.check_value("duration_s", scenario.duration_s, POSITIVE_SECONDS)?;
    root.check_value("drain_s", scenario.drain_s, SECONDS)?;
    root.check_value("cluster.machine_count", cluster.machine_count, 1..=MAX_COUNT)?;
    root.check_value("cluster.executor_count", cluster.executor_count, 1..=MAX_EXECUTOR_COUNT)?;
    root.check_value(
        "cluster.executor_host_count",
        cluster.executor_host_count,
        1..=cluster.executor_count,
    )?;
    root.check_value("cluster.zone_count", cluster.zone_count, 1..=VOTER_COUNT)?;
    root.check_value("cluster.executor_skew", cluster.executor_skew, SKEW)?;
    root.check_value("cluster.replica_count", cluster.replica_count, 0..=MAX_REPLICA_COUNT)?;
    root.check_value("cluster.archive_count", cluster.archive_count, 0..=MAX_ARCHIVE_COUNT)?;
    root.check_value("cluster.relay_count", cluster.relay_count, 0..=MAX_RELAY_COUNT)?;
    root.check_value("feed.consumer_count", scenario.feed.consumer_count, 0..=MAX_CONSUMER_COUNT)?;
    if scenario.feed.consumer_count > 0 && cluster.archive_count == 0 {
        return root
            .refuse("feed.consumer_count", "a consumer needs cluster.archive_count above 0");
    }
    root.check_value("cluster.ledger_record_count", cluster.ledger_record_count, 0..=1 << 31)?;
    cluster.to_parameters().validate().or_else(|error| root.refuse("cluster", error))?;
    root.check_value("readers.reads_per_s", readers.reads_per_s, RATE)?;
    root.check_value("readers.skew", readers.skew, SKEW)?;
    root.check_value("readers.whole_match_fraction", readers.whole_match_fraction, FRACTION)?;
    root.check_value("writers.writes_per_s", writers.writes_per_s, RATE)?;
    root.check_value("writers.skew", writers.skew, SKEW)?;
    root.check_value("writers.delegated_fraction", writers.delegated_fraction, FRACTION)?;
    root.check_value("visitors.joins_per_s", visitors.joins_per_s, RATE)?;
    root.check_value("visitors.stay_s", visitors.stay_s, SECONDS)?;
    root.check_value("visitors.record_count", visitors.record_count, 1..=MAX_RECORDS as u32)?;
    if let Some(random) = &scenario.random_faults {
        root.check_range("random_faults.gap_s", random.gap_s, 0.1..=MAX_SECONDS)?;
        root.check_range("random_faults.duration_s", random.duration_s, SECONDS)?;
    }
    if scenario.match_groups.len() > MAX_GROUP_COUNT {
        return root.refuse("match_group", format!("there are more than {MAX_GROUP_COUNT} groups"));
    }
    for (index, group) in scenario.match_groups.iter().enumerate() {
        validate_group(scenario, group, &Table(format!("match_group[{index}].")))?;
    }
    validate_audience(scenario, &root)?;
    for (index, event) in scenario.events.iter().enumerate() {
        validate_event(scenario, event, &Table(format!("event[{index}].")))?;
    }
    scenario.expect.iter().try_for_each(|(key, &limit)| validate_expectation(key, limit))
}

fn validate_audience(scenario: &Scenario, root: &Table) -> Result<(), InvalidKey> {
    let Scenario { spectators, watchers, match_groups, .. } = scenario;
    root.check_value("spectators.count", spectators.count, 0..=MAX_COUNT)?;
    root.check_value("spectators.match_count", spectators.match_count, 1..=MAX_RECORDS as u32)?;
    root.check_value("spectators.skew", spectators.skew, SKEW)?;
    root.check_value("spectators.delay_s", spectators.delay_s, SECONDS)?;
    root.check_value("watchers.count", watchers.count, 0..=MAX_COUNT)?;
    root.check_value("watchers.skew", watchers.skew, SKEW)?;
    let ticking_groups = match_groups.iter().filter(|group| group.ticks_per_s > 0.0);
    let ticking_count: u32 = ticking_groups.map(|group| group.count).sum();
    let has_nodes = scenario.cluster.relay_count > 0 && scenario.cluster.archive_count > 0;
    if spectators.delay_s > 0.0 && !has_nodes {
        root.refuse("spectators.delay_s", "it needs a relay_count and an archive_count above 0")
    } else if spectators.delay_s > 0.0
        && spectators.delay_s >= scenario.warmup_s.min(scenario.drain_s)
    {
        root.refuse("spectators.delay_s", "it must be below warmup_s and drain_s")
    } else if spectators.count > 0 && ticking_count < spectators.match_count {
        root.refuse("spectators.match_count", format!("only {ticking_count} matches tick"))
    } else if watchers.count > 0 && match_groups.iter().all(|group| group.count == 0) {
        root.refuse("watchers.count", "a watcher needs a match_group with a count above 0")
    } else {
        Ok(())
    }
}

fn validate_group(
    scenario: &Scenario,
    group: &MatchGroup,
    table: &Table,
) -> Result<(), InvalidKey> {
    table.check_value("count", group.count, 0..=MAX_COUNT)?;
    table.check_range("lifetime_s", group.lifetime_s, SECONDS)?;
    table.check_value("lifetime_s", group.lifetime_s[1], POSITIVE_SECONDS)?;
    table.check_range("record_count", group.record_count, 1..=MAX_RECORDS as u32)?;
    table.check_range("record_bytes", group.record_bytes, 1..=MAX_RECORD_BYTES as u32)?;
    table.check_value("ticks_per_s", group.ticks_per_s, 0.0..=100_000.0)?;
    table.check_value("update_fraction", group.update_fraction, FRACTION)?;
    table.check_value("skew", group.skew, SKEW)?;
    table.check_value("update_bytes", group.update_bytes, 1..=u32::MAX)?;
    table.check_value("checkpoint_interval_s", group.checkpoint_interval_s, POSITIVE_SECONDS)?;
    if let Some(timeout_s) = group.recovery_timeout_s {
        let range = 0.0..=MAX_RECOVERY_TIMEOUT.as_secs_f64();
        table.check_value("recovery_timeout_s", timeout_s, range)?;
    }
    table.check_value("weight", group.weight, 1..=MAX_WEIGHT)?;
    table.check_value("owner_count", group.owner_count, 1..=10_000)?;
    table.check_value("overlap_fraction", group.overlap_fraction, FRACTION)?;
    table.check_value("private_fraction", group.private_fraction, FRACTION)?;
    table.check_value("live_unit_count", group.live_unit_count, 0..=MAX_RECORDS as u32)?;
    if group.live_unit_count > 0 && group.client == ClientShape::SingleUpdate {
        return table.refuse("live_unit_count", "units need a client other than \"single_update\"");
    }
    if group.subscribe && group.client != ClientShape::PerPlayer {
        return table.refuse("subscribe", "it needs client = \"per_player\"");
    }
    if group.update_interval_ms > 0 && !group.has_subscribed_players() {
        return table.refuse("update_interval_ms", "the group has no subscribed players");
    }
    if group.replay && (group.client.has_players() || group.client.has_program()) {
        return table
            .refuse("replay", "replay needs one writer, but client has players or a program");
    }
    if group.client.has_program() {
        if group.trace.is_some() || group.transfers_per_tick > 0 || group.live_unit_count > 0 {
            return table.refuse(
                "client",
                "a program replaces trace, transfers_per_tick and live_unit_count",
            );
        }
        table.check_value("ticks_per_s", group.ticks_per_s, 0.1..=100.0)?;
        table.check_range(
            "record_bytes",
            group.record_bytes,
            UNIT_BYTES as u32..=MAX_RECORD_BYTES as u32,
        )?;
    }
    if group.transfers_per_tick > 0 {
        if group.trace.is_some() {
            return table.refuse("transfers_per_tick", "a trace replaces all updates");
        }
        table.check_value("transfers_per_tick", group.transfers_per_tick, 0..=1000)?;
        let least_count = 2 * group.client.get_writer_count() as u32;
        table.check_range(
            "record_count",
            group.record_count,
            least_count..=MAX_RECORDS as u32 - 1,
        )?;
        table.check_range("record_bytes", group.record_bytes, 8..=MAX_RECORD_BYTES as u32)?;
    }
    let limit = scenario.cluster.to_parameters().budget.get_max_delegation_bytes();
    let least_bytes = group.record_count[0] as usize * group.record_bytes[0] as usize;
    if least_bytes > limit {
        let message =
            format!("a match has {least_bytes} bytes or more, above the limit of {limit}");
        return table.refuse("record_count", message);
    }
    Ok(())
}

fn validate_event(
    scenario: &Scenario,
    event: &ScenarioEvent,
    table: &Table,
) -> Result<(), InvalidKey> {
    table.check_value("at_s", event.at_s, 0.0..=scenario.duration_s + scenario.drain_s)?;
    table.check_value("duration_s", event.duration_s, SECONDS)?;
    table.check_value("count", event.count, 1..=MAX_COUNT)?;
    let loses_disk = event.action.loses_disk();
    match (event.action.is_fault(), event.target) {
        (true, None) => table.refuse("action", "a fault needs a target"),
        (false, Some(_)) => table.refuse("target", "a load action has no target"),
        (false, None) if event.action == Action::StopFeed => match scenario.feed.consumer_count {
            0 => table.refuse("action", "the action needs feed.consumer_count above 0"),
            _ => Ok(()),
        },
        (false, None) if event.action != Action::AddWrites && scenario.match_groups.is_empty() => {
            table.refuse("action", "the action needs a match_group")
        }
        (false, None) => Ok(()),
        (true, Some(Target::LedgerAll)) if loses_disk => {
            table.refuse("target", "the fault model lets at most 2 ledger nodes lose their disk")
        }
        (true, Some(Target::Zone)) if scenario.cluster.zone_count < MIN_FAULT_ZONE_COUNT => {
            let message = format!(
                "with cluster.zone_count below {MIN_FAULT_ZONE_COUNT}, one zone has most voters"
            );
            table.refuse("target", message)
        }
        (true, Some(Target::Zone)) => table.check_value("count", event.count, 1..=1),
        (true, Some(Target::LedgerAll)) => table.check_value("count", event.count, 1..=5),
        (true, Some(Target::LedgerLeader)) => table.check_value("count", event.count, 1..=1),
        (true, Some(Target::LedgerFollower)) => {
            table.check_value("count", event.count, 1..=if loses_disk { 2 } else { 4 })
        }
        (true, Some(Target::ArchiveRandom)) => {
            // History is lost with the disks of all archives.
            let max_count = scenario.cluster.archive_count.saturating_sub(loses_disk.into());
            if event.count as usize <= max_count {
                return Ok(());
            }
            table.refuse("target", format!("cluster.archive_count allows {max_count} such faults"))
        }
        (true, Some(Target::RelayBusiest)) => match scenario.cluster.relay_count {
            0 => table.refuse("target", "the target needs cluster.relay_count above 0"),
            relay_count => table.check_value("count", event.count, 1..=relay_count as u32),
        },
        (true, Some(_)) => {
            table.check_value("count", event.count, 1..=scenario.cluster.executor_count as u32)
        }
    }
}

fn validate_expectation(key: &str, limit: f64) -> Result<(), InvalidKey> {
    let table = Table("expect.".to_owned());
    let name = key.strip_prefix("max_").or_else(|| key.strip_prefix("min_"));
    if !name.is_some_and(|name| MEASURED_NAMES.contains(&name)) {
        let names = MEASURED_NAMES.join(", ");
        return table.refuse(key, format!("expected max_ or min_, followed by one of: {names}"));
    }
    table.check_value(key, limit, 0.0..=f64::INFINITY)
}
