//! The history file: JSON lines, of which the first is a header and each other is one event.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use leasehold_checker::{Checker, Contents, Event, Nanos, RecordId, Violations};
use serde::{Deserialize, Serialize};

/// Each version only adds fields that have defaults, so an older history reads as a case of it.
pub const HISTORY_VERSION: u32 = 4;

#[derive(Serialize, Deserialize)]
pub struct HistoryHeader {
    pub history_version: u32,
    pub contents: Contents,
    /// The remaining fields are for people: the checker does not use them.
    #[serde(default)]
    pub start_unix_s: f64,
    #[serde(default)]
    pub key_prefix: String,
}

/// Shards have disjoint records, and each one's lines are in the order of `at`.
#[derive(Serialize, Deserialize)]
pub struct HistoryLine<E> {
    #[serde(default)]
    pub shard: u32,
    pub at: Nanos,
    #[serde(flatten)]
    pub event: E,
}

#[derive(Debug, Default, Serialize)]
pub struct HistoryVerdict {
    pub event_count: u64,
    pub verified_read_count: u64,
    pub undetermined_count: u64,
    pub late_explanation_count: u64,
    pub unjudged_count: u64,
    pub violation_count: u64,
    pub violations: Violations,
}

pub fn check_history(path: &Path) -> Result<HistoryVerdict> {
    let describe = |number: usize| format!("{}, line {number}", path.display());
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut lines = BufReader::new(file).lines();
    let header = lines.next().transpose()?.unwrap_or_default();
    let contents = parse_header(&header).with_context(|| describe(1))?;
    let (mut checkers, mut verdict) = (BTreeMap::new(), HistoryVerdict::default());
    for (number, line) in (2..).zip(lines) {
        let HistoryLine { shard, at, event } =
            parse_line(&line?, &contents).with_context(|| describe(number))?;
        let (checker, latest) =
            checkers.entry(shard).or_insert_with(|| (Checker::new(contents.clone()), 0));
        ensure!(std::mem::replace(latest, at) <= at, "{}: `at` decreases", describe(number));
        checker.handle_event(at, event);
        checker.observations.clear();
        verdict.event_count += 1;
    }
    for (mut checker, latest) in checkers.into_values() {
        checker.finish(latest);
        verdict.verified_read_count += checker.verified_read_count;
        verdict.undetermined_count += checker.undetermined_count;
        verdict.late_explanation_count += checker.late_explanation_count;
        verdict.unjudged_count += checker.unjudged_count;
        verdict.violations.merge(checker.violations);
    }
    Ok(HistoryVerdict { violation_count: verdict.violations.count(), ..verdict })
}

fn parse_header(line: &str) -> Result<Contents> {
    let HistoryHeader { history_version, contents, .. } = serde_json::from_str(line)?;
    ensure!(
        (1..=HISTORY_VERSION).contains(&history_version),
        "history_version is {history_version}, and this program reads 1 to {HISTORY_VERSION}"
    );
    let has_valid_sizes =
        contents.record_bytes.iter().all(|&[minimum, maximum]| (1..=maximum).contains(&minimum));
    ensure!(has_valid_sizes, "record_bytes has an empty range, or one that starts at 0");
    ensure!(contents.patterns.iter().all(|pattern| pattern.update_bytes > 0), "update_bytes is 0");
    Ok(contents)
}

fn parse_line(line: &str, contents: &Contents) -> Result<HistoryLine<Event>> {
    let line: HistoryLine<Event> = serde_json::from_str(line)?;
    let records: &[RecordId] = match &line.event {
        Event::Delegated(grant) => {
            ensure!(
                (grant.group as usize) < contents.patterns.len(),
                "the header has no such group"
            );
            ensure!(!grant.records.is_empty(), "the delegation has no records");
            &grant.records
        }
        Event::Read(read) => &read.records,
        Event::Written { record, .. } | Event::WriteUndecided { record, .. } => {
            std::slice::from_ref(record)
        }
        _ => &[],
    };
    let has_known_pools =
        records.iter().all(|record| (record.pool as usize) < contents.record_bytes.len());
    ensure!(has_known_pools, "the header has no such pool");
    Ok(line)
}
