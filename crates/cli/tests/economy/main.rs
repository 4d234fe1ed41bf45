//! An application with joins and leaves, entry fees, prizes, a rake, a marketplace and a payout service that crashes,
//! under random faults. Every block must keep the gold total and hold each item once, and in the end
//! each wallet must have exactly what its payers were told.
//!
//! `LEASEHOLD_ECONOMY_SECONDS` and `LEASEHOLD_ECONOMY_SEED` select a longer or another run.
//! `LEASEHOLD_ECONOMY_MATCHES` sets the number of live matches; 1,000 or more also saturate the ledger.

mod accounts;
mod audit;
mod faults;
mod game;
mod services;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::protocol::Outcome;
use leasehold_client::{Client, Profile};
use leasehold_cluster::{Cluster, ClusterOptions, Proxies};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

use crate::accounts::{INITIAL_GOLD, Population, TREASURY, get_wallet_key};

/// The game servers share at most this many clients.
const MAX_CLIENT_COUNT: usize = 30;
const SATURATING_MATCH_COUNT: usize = 1000;
/// Together they queue two blocks of writes.
const FILLER_COUNT: usize = 160;
/// No fault outlasts it, so no request has an unknown outcome.
const TIMEOUT: Duration = Duration::from_secs(120);

/// What the application's tasks share with the test.
struct Run {
    profile: Profile,
    population: Population,
    tick_interval: Duration,
    is_stopping: AtomicBool,
    /// Each wallet's balance, from the payments that the SDK reported.
    balances: Mutex<Vec<u64>>,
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

    fn record_payments(&self, payments: impl IntoIterator<Item = (usize, i64)>) {
        let mut balances = self.balances.lock().unwrap();
        for (wallet, delta) in payments {
            balances[wallet] = balances[wallet].strict_add_signed(delta);
        }
    }

    fn count_event(&self, name: &'static str) {
        *self.statistics.lock().unwrap().entry(name).or_default() += 1;
    }
}

fn read_variable(name: &str, default: u64) -> Result<u64> {
    std::env::var(name).map_or(Ok(default), |text| Ok(text.parse()?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn pays_each_match_once_and_duplicates_nothing_under_random_faults() -> Result<()> {
    let duration = Duration::from_secs(read_variable("LEASEHOLD_ECONOMY_SECONDS", 25)?);
    let mut random = StdRng::seed_from_u64(read_variable("LEASEHOLD_ECONOMY_SEED", 1)?);
    let match_count = read_variable("LEASEHOLD_ECONOMY_MATCHES", 30)? as usize;
    let (population, is_large) =
        (Population::new(match_count), match_count >= SATURATING_MATCH_COUNT);
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
    let cluster =
        Cluster::start(ClusterOptions { executor_count: 3, proxies: Proxies::ALL, ..options })?;
    let run = Arc::new(Run {
        profile: cluster.get_profile(),
        population,
        tick_interval: Duration::from_millis(if is_large { 100 } else { 20 }),
        is_stopping: AtomicBool::new(false),
        balances: Mutex::new(vec![INITIAL_GOLD; population.wallet_count]),
        committed_counts: Mutex::default(),
        statistics: Mutex::default(),
    });
    let client = run.create_client()?;
    population.create_records(&client).await?;

    let mut tasks = JoinSet::new();
    let clients = (0..MAX_CLIENT_COUNT).map(|_| run.create_client()).collect::<Result<Vec<_>>>()?;
    for (index, client) in clients.into_iter().cycle().take(match_count).enumerate() {
        tasks.spawn(game::run_game_server(
            run.clone(),
            client,
            index,
            StdRng::from_rng(&mut random),
        ));
    }
    for _ in 0..8 + match_count / 50 {
        let random = StdRng::from_rng(&mut random);
        tasks.spawn(services::run_trader(run.clone(), client.clone(), random));
    }
    let filler_client = run.create_client()?;
    for index in (0..FILLER_COUNT).filter(|_| is_large) {
        tasks.spawn(services::run_filler(run.clone(), filler_client.clone(), index));
    }
    tasks.spawn(services::run_crashing_payouts(run.clone(), StdRng::from_rng(&mut random)));
    tasks.spawn(audit::audit_blocks(run.clone()));
    tasks.spawn(audit::audit_listings(run.clone()));
    faults::inject_faults(&cluster, &run, duration, &mut random)?;
    run.is_stopping.store(true, Ordering::Relaxed);
    tokio::time::timeout(TIMEOUT, tasks.join_all()).await?.into_iter().collect::<Result<()>>()?;

    let committed_counts = run.committed_counts.lock().unwrap().clone();
    tokio::time::timeout(TIMEOUT, check_payouts(&run, &client, committed_counts)).await??;
    ensure!(cluster.list_unexpected_exits().is_empty(), "{:?}", cluster.list_unexpected_exits());
    let statistics = run.statistics.lock().unwrap();
    println!("{statistics:#?}");
    for name in [
        "successors",
        "joins",
        "late fees",
        "leaves",
        "trades",
        "audited blocks",
        "blocks with held credits",
        "payout service crashes",
    ] {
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
    let (mut feed, mut last_cursor, mut finished_count) = (client.follow_outcomes(None, 0), 0, 0);
    while !unseen.is_empty() {
        let entry = feed.next_outcome().await?;
        let expected = unseen.remove(&entry.name);
        ensure!(expected == Some(entry.committed_sequence.0), "{entry:?}, expected {expected:?}");
        finished_count += u64::from(matches!(entry.outcome, Outcome::Finished { .. }));
        last_cursor = entry.cursor;
    }
    let read_integer = async |key| anyhow::Ok(client.read([key]).await?.get_integer(key));
    let wait_for_payouts = async {
        while read_integer("payout/cursor").await? < Some(last_cursor) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        exit = services::payout_service::run_service(client) => exit?,
        result = wait_for_payouts => result?,
    }
    let treasury = read_integer(TREASURY).await?;
    ensure!(treasury == Some(finished_count * game::RAKE), "{treasury:?} from {finished_count}");
    let balances = run.balances.lock().unwrap().clone();
    for (index, expected) in balances.into_iter().enumerate() {
        let key = get_wallet_key(index);
        let balance = client.read([&key]).await?.get_integer(&key);
        ensure!(balance == Some(expected), "{key} has {balance:?}, expected {expected}");
    }
    Ok(())
}
