//! Runs a share of a scenario against an existing cluster, and merges the shares' reports.
//!
//! The processes of one run never talk to each other: they agree on the scenario and the start
//! time. Faults are injected from outside, and named to the merge.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold_checker::RecordId;
use leasehold_client::{Client, Transaction};
use leasehold_config::{Profile, load_signing_key};
use leasehold_protocol::check_key;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, read_unix_seconds};
use crate::memory::prefault_memory;
use crate::plan::{Plan, estimate_shard_count};
use crate::report::{Partial, Report, load_faults};
use crate::run::{Environment, Run, RunOptions, Signers, create_runtime};
use crate::scenario::Scenario;

const PARTIAL_REPORT_VERSION: u32 = 4;
const MIN_PARTIAL_REPORT_VERSION: u32 = 3;
const SETUP_TIMEOUT: Duration = Duration::from_secs(600);
/// One write of initial values holds about this much, and all processes have this many in flight.
const SETUP_WRITE_BYTES: usize = 32 * 1024;
const SETUP_WRITE_WINDOW: u32 = 256;

/// Process `index` of `count`, written `INDEX/COUNT`. Indexes start at 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share =
            text.split_once('/').and_then(parse).filter(|s| s.index < s.count && s.count <= 4096);
        share.ok_or_else(|| {
            "expected INDEX/COUNT, with INDEX below COUNT and COUNT at most 4096".to_owned()
        })
    }
}

#[derive(Clone, Debug)]
pub struct ExistingCluster {
    pub profile: PathBuf,
    /// Dealt in turn to the direct writer, the added writer and the owners, after the profile's key.
    pub keys: Vec<PathBuf>,
    /// The run's records and names go under this prefix and its start time.
    pub key_prefix: String,
    pub share: Share,
    /// When the warm-up begins. Several processes need it; one starts once its records are written.
    pub start_unix_s: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct PartialReport {
    version: u32,
    identity: RunIdentity,
    process_index: u32,
    partial: Partial,
}

/// What all processes of one run have in common.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct RunIdentity {
    /// Covers the scenario and its traces, but not its expectations, which the merge may change.
    scenario_hash: String,
    start_unix_ms: u64,
    process_count: u32,
    shard_count: u32,
}

fn hash_scenario(scenario: &Scenario) -> String {
    let text = format!("{:?}", Scenario { expect: Default::default(), ..scenario.clone() });
    blake3::hash(text.as_bytes()).to_string()
}

pub fn run_on_existing_cluster(
    scenario: Scenario,
    cluster: &ExistingCluster,
    options: &RunOptions,
) -> Result<PartialReport> {
    leasehold_os::raise_open_file_limit();
    let (Share { index, count }, profile) = (cluster.share, Profile::load(&cluster.profile)?);
    ensure!(
        count == 1 || cluster.start_unix_s.is_some(),
        "{count} processes need a common start time"
    );
    let thread_count =
        options.thread_count.unwrap_or(estimate_shard_count(&scenario).div_ceil(count));
    let key_prefix = format!(
        "{}{}/",
        cluster.key_prefix,
        cluster.start_unix_s.unwrap_or_else(read_unix_seconds) as u64
    );
    // The longest name is longer than any key.
    check_key(&format!("{key_prefix}{0}-{0}-{0}", u32::MAX))
        .context("the key prefix is not usable")?;
    let plan = Plan::new(scenario, thread_count * count, key_prefix);
    let mut keys = vec![profile.load_key()?.context("the profile has no key")?];
    for path in &cluster.keys {
        keys.push(load_signing_key(path)?);
    }
    let auditor_key = keys[0].clone();
    let mut keys = keys.iter().cycle();
    let signers = Signers::create(&plan, |_| keys.next().cloned().context("no key"))?;
    let shards = index * thread_count..(index + 1) * thread_count;
    let mut environment = Environment {
        profile,
        signers,
        auditor_key,
        executors: Vec::new(),
        shards,
        announces_faults: false,
    };
    create_runtime()?.block_on(prepare_cluster(&plan, &mut environment, count))?;
    prefault_memory(&plan, thread_count);
    let clock = match cluster.start_unix_s {
        None => Clock::start_soon(),
        Some(time) => Clock::start_at(time).with_context(|| {
            format!(
                "the records were written {:.1} s after the start time",
                read_unix_seconds() - time
            )
        })?,
    };
    if options.shows_progress {
        eprintln!(
            "the measured window begins at Unix time {:.3}",
            clock.start_unix_s + plan.scenario.warmup_s
        );
    }
    let run = Run::new(plan, environment, clock, options)?;
    // Another process, or a fault from outside, may still need the load.
    let needs_whole_drain = count > 1 || !run.plan.scenario.list_fault_sequences().is_empty();
    let _pending_work = needs_whole_drain.then(|| run.add_pending_work());
    run.execute_shards(options)?;
    let partial = run.take_partial();
    let identity = RunIdentity {
        scenario_hash: hash_scenario(&run.plan.scenario),
        start_unix_ms: (clock.start_unix_s * 1e3).round() as u64,
        process_count: count,
        shard_count: run.plan.shard_count,
    };
    Ok(PartialReport { version: PARTIAL_REPORT_VERSION, identity, process_index: index, partial })
}

/// Checks the budget, lists the executors, and writes this process's records.
async fn prepare_cluster(
    plan: &Plan,
    environment: &mut Environment,
    process_count: u32,
) -> Result<()> {
    let client = Client::new(&environment.profile)?;
    let actual = client.get_parameters().await.context("cannot reach the ledger")?.budget;
    let expected = plan.scenario.cluster.to_parameters().budget;
    ensure!(actual == expected, "the ledger has {actual:?}, but the scenario has {expected:?}");
    environment.executors =
        client.list_leases().await?.into_iter().map(|lease| lease.executor).collect();
    environment.executors.sort();
    environment.executors.dedup();
    let mut records = plan.list_records(environment.shards.clone()).peekable();
    let transactions = std::iter::from_fn(|| {
        records.peek().is_some().then(|| create_setup_write(plan, &mut records))
    });
    let client = client.with_timeout(SETUP_TIMEOUT);
    let writes = stream::iter(transactions).map(|transaction| client.write(transaction));
    let writes = writes.buffer_unordered(SETUP_WRITE_WINDOW.div_ceil(process_count) as usize);
    writes.try_for_each(async |_| Ok(())).await.context("cannot write the initial records")
}

fn create_setup_write(plan: &Plan, records: &mut impl Iterator<Item = RecordId>) -> Transaction {
    let (mut transaction, mut byte_count, mut value) = (Transaction::new(), 0, Vec::new());
    while byte_count < SETUP_WRITE_BYTES
        && let Some(record) = records.next()
    {
        plan.contents.fill_initial_value(record, &mut value);
        let key = plan.format_key(record);
        // The ledger charges at least 64 bytes' worth for a key.
        byte_count += (key.len() + value.len()).max(64);
        transaction = transaction.put(key, &value);
    }
    transaction
}

impl PartialReport {
    pub fn load(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let load = || {
            let json = std::fs::read(path)?;
            let Header { version } = serde_json::from_slice(&json)?;
            ensure!(
                (MIN_PARTIAL_REPORT_VERSION..=PARTIAL_REPORT_VERSION).contains(&version),
                "its version is {version}, and this program reads {MIN_PARTIAL_REPORT_VERSION} to \
                 {PARTIAL_REPORT_VERSION}"
            );
            let mut report: Self = serde_json::from_slice(&json)?;
            if version == 3 {
                // It does not tell which reverts lost nothing or had no standby, so all count.
                for effects in report
                    .partial
                    .interruptions
                    .values_mut()
                    .flat_map(|by_time| by_time.values_mut())
                {
                    effects.unrecovered_reverts = effects.reverted_delegations;
                    effects.protected_reverts = effects.reverted_delegations;
                }
            }
            Ok(report)
        };
        load().with_context(|| format!("cannot read the partial report {}", path.display()))
    }
}

/// A missing process, or fewer named faults than the scenario has, makes the run invalid.
pub fn merge_reports(
    scenario: &Scenario,
    reports: impl IntoIterator<Item = Result<PartialReport>>,
    faults_path: Option<&Path>,
) -> Result<Report> {
    let mut reports = reports.into_iter();
    let first = reports.next().context("there is no partial report")??;
    let PartialReport { identity, mut partial, process_index, .. } = first;
    ensure!(
        identity.scenario_hash == hash_scenario(scenario),
        "the partial reports are of another scenario"
    );
    let mut missing: std::collections::BTreeSet<_> = (0..identity.process_count).collect();
    missing.remove(&process_index);
    for report in reports {
        let PartialReport { identity: other, process_index: index, partial: other_partial, .. } =
            report?;
        ensure!(
            other == identity,
            "shard {index} has another scenario, start time or thread count"
        );
        ensure!(missing.remove(&index), "shard {index} is given twice");
        partial.merge(other_partial);
    }
    if !missing.is_empty() {
        partial.invalidate(format!("the partial reports of the shards {missing:?} are missing"));
    }
    let faults = faults_path.map(|path| load_faults(path, identity.start_unix_ms as f64 / 1e3));
    let faults = faults.transpose()?.unwrap_or_default();
    let expected_count = scenario.events.iter().filter(|event| event.action.is_fault()).count();
    if faults.len() < expected_count.max(scenario.random_faults.is_some().into()) {
        partial
            .invalidate(format!("{} faults were named, fewer than the scenario has", faults.len()));
    }
    Ok(Report::new(scenario, partial, &faults))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use leasehold_checker::RecordedMatch;

    use super::*;

    #[test]
    fn identity_distinguishes_traces_without_holding_them() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/peak-hot.toml");
        let hashes = [1, 1, 2].map(|byte| {
            let mut scenario = Scenario::load(&path).unwrap();
            let recorded = RecordedMatch::new(&[[("key".into(), Some(vec![byte; 1000]))].into()]);
            scenario.match_groups[0].trace = Some(vec![Arc::new(recorded)].try_into().unwrap());
            hash_scenario(&scenario)
        });
        assert_eq!((&hashes[0], hashes[0].len()), (&hashes[1], 64));
        assert_ne!(hashes[0], hashes[2]);
    }
}
