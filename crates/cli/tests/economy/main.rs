//! An application with entry fees, a marketplace and a payout service that crashes, under random
//! faults. Every read of the whole economy must keep the gold total and hold each item once, and
//! each match must be paid exactly once.
//!
//! `LEASEHOLD_ECONOMY_SECONDS` and `LEASEHOLD_ECONOMY_SEED` select a longer or another run.

mod accounts;
mod faults;
mod game;
mod services;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::{Client, Profile};
use leasehold_cluster::{Cluster, ClusterOptions, Proxies};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

const GAME_SERVER_COUNT: u64 = 30;
/// No fault outlasts it, so no request has an unknown outcome.
const TIMEOUT: Duration = Duration::from_secs(120);

/// What the application's tasks share with the test.
struct Run {
    profile: Profile,
    is_stopping: AtomicBool,
    /// For each match, the number of transactions that the SDK reported as committed.
    committed_counts: Mutex<BTreeMap<String, u64>>,
    statistics: Mutex<BTreeMap<&'static str, u64>>,
}

impl Run {
    fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.profile)?.with_timeout(TIMEOUT))
    }

    fn is_running(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    fn count_event(&self, name: &'static str) {
        *self.statistics.lock().unwrap().entry(name).or_default() += 1;
    }
}

fn read_variable(name: &str, default: u64) -> Result<u64> {
    std::env::var(name).map_or(Ok(default), |text| Ok(text.parse()?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_each_match_once_and_duplicates_nothing_under_random_faults() -> Result<()> {
    let duration = Duration::from_secs(read_variable("LEASEHOLD_ECONOMY_SECONDS", 25)?);
    let mut random = StdRng::seed_from_u64(read_variable("LEASEHOLD_ECONOMY_SEED", 1)?);
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
    let cluster =
        Cluster::start(ClusterOptions { executor_count: 3, proxies: Proxies::ALL, ..options })?;
    let run = Arc::new(Run {
        profile: cluster.get_profile(),
        is_stopping: AtomicBool::new(false),
        committed_counts: Mutex::default(),
        statistics: Mutex::default(),
    });
    let client = run.create_client()?;
    client.write(accounts::create_accounts()).await?;

    let mut tasks = JoinSet::new();
    for index in 0..GAME_SERVER_COUNT {
        tasks.spawn(game::run_game_server(run.clone(), index, StdRng::from_rng(&mut random)));
    }
    tasks.spawn(services::run_marketplace(run.clone(), StdRng::from_rng(&mut random)));
    tasks.spawn(services::run_crashing_payouts(run.clone(), StdRng::from_rng(&mut random)));
    tasks.spawn(services::run_auditor(run.clone()));
    faults::inject_faults(&cluster, &run, duration, &mut random)?;
    run.is_stopping.store(true, Ordering::Relaxed);
    tokio::time::timeout(TIMEOUT, tasks.join_all()).await?.into_iter().collect::<Result<()>>()?;

    let committed_counts = run.committed_counts.lock().unwrap().clone();
    tokio::time::timeout(TIMEOUT, check_payouts(&run, &client, committed_counts)).await??;
    ensure!(cluster.list_unexpected_exits().is_empty(), "{:?}", cluster.list_unexpected_exits());
    let statistics = run.statistics.lock().unwrap();
    println!("{statistics:#?}");
    for name in ["successors", "trades", "audits", "payout service crashes"] {
        ensure!(statistics.contains_key(name), "the run had no {name}");
    }
    Ok(())
}

/// Pays the remaining matches, and compares every outcome with what its game server was told.
async fn check_payouts(
    run: &Run,
    client: &Client,
    mut unseen: BTreeMap<String, u64>,
) -> Result<()> {
    let (match_count, mut feed) = (unseen.len() as u64, client.follow_outcomes(None, 0));
    let mut names = Vec::new();
    while !unseen.is_empty() {
        let entry = feed.next_outcome().await?;
        let expected = unseen.remove(&entry.name);
        ensure!(expected == Some(entry.committed_sequence.0), "{entry:?}, expected {expected:?}");
        names.push(entry.name);
    }
    services::pay_matches(run, client, match_count).await?;
    for name in names {
        let key = accounts::get_payment_count_key(&name);
        let payment_count = client.read([&key]).await?.get_integer(&key);
        ensure!(payment_count == Some(1), "{name} was paid {payment_count:?} times");
    }
    let records = accounts::audit_economy(client).await?;
    ensure!(
        !records.keys.iter().any(|key| key.starts_with(accounts::POOL_PREFIX)),
        "a pool is unpaid"
    );
    let expected_treasury = accounts::TREASURY_GOLD - match_count * accounts::BONUS;
    ensure!(records.get_integer(accounts::TREASURY) == Some(expected_treasury));
    Ok(())
}
