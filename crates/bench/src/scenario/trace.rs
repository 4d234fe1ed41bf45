//! Reads recorded game state: gzip JSON Lines, with one line per tick.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use flate2::read::MultiGzDecoder;
use leasehold_checker::{RecordedMatch, RecordedTick, Trace};
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use serde::Deserialize;

#[derive(Deserialize)]
struct TraceLine {
    #[serde(rename = "match")]
    match_number: u64,
    tick: usize,
    #[serde(default)]
    put: BTreeMap<String, String>,
    #[serde(default)]
    delete: Vec<String>,
}

pub(super) fn load_trace(path: &Path) -> Result<Trace> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut matches = BTreeMap::new();
    for (number, line) in (1..).zip(BufReader::new(MultiGzDecoder::new(file)).lines()) {
        (line.map_err(Error::from).and_then(|line| append_tick(&line, &mut matches)))
            .with_context(|| format!("{}, line {number}", path.display()))?;
    }
    let matches = matches.values().map(|ticks| Arc::new(RecordedMatch::new(ticks)));
    Trace::try_from(matches.collect::<Vec<_>>()).map_err(Error::msg)
}

fn append_tick(line: &str, matches: &mut BTreeMap<u64, Vec<RecordedTick>>) -> Result<()> {
    let TraceLine { match_number, tick, put, delete } = serde_json::from_str(line)?;
    let ticks = matches.entry(match_number).or_default();
    ensure!(tick == ticks.len(), "tick is {tick}, but the match's next is {}", ticks.len());
    let mut changes: RecordedTick = delete.into_iter().map(|key| (key, None)).collect();
    for (key, text) in put {
        let value = STANDARD.decode(text).with_context(|| format!("the value of {key:?}"))?;
        ensure!(value.len() <= MAX_RECORD_BYTES, "{key:?} exceeds {MAX_RECORD_BYTES} bytes");
        changes.insert(key, Some(value));
    }
    ticks.push(changes);
    Ok(())
}
