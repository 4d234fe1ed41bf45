//! An application with joins and leaves, entry fees, prizes, a rake, a marketplace and a payout service that crashes,
//! under random faults. Every block must keep the gold total and hold each item once, and in the end
//! each wallet must have exactly what its payers were told.
//!
//! `LEASEHOLD_ECONOMY_SECONDS` and `LEASEHOLD_ECONOMY_SEED` select a longer or another run.
//! `LEASEHOLD_ECONOMY_MATCHES` sets the number of live matches; 1,000 or more also saturate the ledger.
//! A run that fails prints what is stuck, and keeps the cluster's directory.

mod accounts;
mod audit;
mod faults;
mod game;
mod postgres;
mod progress;
#[path = "../common/postgres.rs"]
mod server;
mod services;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leasehold_client::protocol::Outcome;
use leasehold_client::{Client, Profile};
use leasehold_cluster::{Cluster, ClusterOptions, Proxies};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

use crate::accounts::{INITIAL_GOLD, Population, TREASURY, get_wallet_key};
use crate::progress::Progress;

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
    progress: Progress,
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

    async fn track_task(
        self: Arc<Self>,
        name: String,
        operation: &'static str,
        task: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.progress.track_step((&name, operation), None, task).await.context(name)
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
    test_economy(0, run_economy).await
}

/// `test` gets the arguments of `run_economy`.
async fn test_economy(
    archive_count: usize,
    test: impl AsyncFnOnce(&Cluster, &Arc<Run>, usize, &mut JoinSet<Result<()>>) -> Result<()>,
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
    let options = ClusterOptions { archive_count, ..options };
    let cluster =
        Cluster::start(ClusterOptions { executor_count: 3, proxies: Proxies::ALL, ..options })?;
    let match_count = read_variable("LEASEHOLD_ECONOMY_MATCHES", 30)? as usize;
    let (population, is_large) =
        (Population::new(match_count), match_count >= SATURATING_MATCH_COUNT);
    let run = Arc::new(Run {
        profile: cluster.get_profile(),
        population,
        tick_interval: Duration::from_millis(if is_large { 100 } else { 20 }),
        is_stopping: AtomicBool::new(false),
        balances: Mutex::new(vec![INITIAL_GOLD; population.wallet_count]),
        committed_counts: Mutex::default(),
        statistics: Mutex::default(),
        progress: Progress::default(),
    });
    // The tasks outlive a failure, so that their handles are reported as they are.
    let mut tasks = JoinSet::new();
    let result = test(&cluster, &run, match_count, &mut tasks).await;
    println!("{:#?}", run.statistics.lock().unwrap());
    if result.is_err() {
        run.progress.print_steps(&run.create_client()?).await;
        progress::save_metrics(&cluster);
        println!("unexpected exits: {:?}", cluster.list_unexpected_exits());
        println!("logs and metrics: {}", directory.keep().join("logs").display());
    }
    result
}

async fn run_economy(
    cluster: &Cluster,
    run: &Arc<Run>,
    match_count: usize,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<()> {
    let duration = Duration::from_secs(read_variable("LEASEHOLD_ECONOMY_SECONDS", 25)?);
    let mut random = StdRng::seed_from_u64(read_variable("LEASEHOLD_ECONOMY_SEED", 1)?);
    let client = run.create_client()?;
    run.population.create_records(&client).await?;

    let clients = (0..MAX_CLIENT_COUNT).map(|_| run.create_client()).collect::<Result<Vec<_>>>()?;
    for (index, client) in clients.into_iter().cycle().take(match_count).enumerate() {
        tasks.spawn(game::run_game_server(
            run.clone(),
            client,
            index,
            StdRng::from_rng(&mut random),
        ));
    }
    for index in 0..8 + match_count / 50 {
        let random = StdRng::from_rng(&mut random);
        let trader = services::run_trader(run.clone(), client.clone(), random);
        tasks.spawn(run.clone().track_task(format!("trader {index}"), "a trade", trader));
    }
    let filler_client = run.create_client()?;
    for index in (0..FILLER_COUNT).filter(|_| match_count >= SATURATING_MATCH_COUNT) {
        let filler = services::run_filler(run.clone(), filler_client.clone(), index);
        tasks.spawn(run.clone().track_task(format!("filler {index}"), "a write", filler));
    }
    let payouts = services::run_crashing_payouts(run.clone(), StdRng::from_rng(&mut random));
    tasks.spawn(run.clone().track_task("payout service".into(), "a crash", payouts));
    let (blocks, listings) = (audit::audit_blocks(run.clone()), audit::audit_listings(run.clone()));
    tasks.spawn(run.clone().track_task("block audit".into(), "a block", blocks));
    tasks.spawn(run.clone().track_task("listing audit".into(), "a page", listings));
    faults::inject_faults(cluster, run, duration, &mut random)?;
    run.is_stopping.store(true, Ordering::Relaxed);
    let join_tasks = async {
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(TIMEOUT, join_tasks)
        .await
        .context("tasks did not end after the faults")??;

    let committed_counts = run.committed_counts.lock().unwrap().clone();
    let payouts = tokio::time::timeout(TIMEOUT, check_payouts(run, &client, committed_counts));
    payouts.await.context("the check of the payouts did not end")??;
    ensure!(cluster.list_unexpected_exits().is_empty(), "{:?}", cluster.list_unexpected_exits());
    let statistics = run.statistics.lock().unwrap();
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
    while let Some(name) = unseen.keys().next() {
        let entry =
            run.progress.track_step((name, "its outcome"), None, feed.next_outcome()).await?;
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
    let wait_for_payouts =
        run.progress.track_step(("payout check", "the last payout"), None, wait_for_payouts);
    tokio::select! {
        exit = services::payout_service::run_service(client, accounts::WALLET_PREFIX) => exit?,
        result = wait_for_payouts => result?,
    }
    let treasury = read_integer(TREASURY).await?;
    ensure!(treasury == Some(finished_count * game::RAKE), "{treasury:?} from {finished_count}");
    let balances = run.balances.lock().unwrap().clone();
    for (index, expected) in balances.into_iter().enumerate() {
        let key = get_wallet_key(index);
        let records = run.progress.track_step((&key, "a read"), None, client.read([&key])).await?;
        let balance = records.get_integer(&key);
        ensure!(balance == Some(expected), "{key} has {balance:?}, expected {expected}");
    }
    Ok(())
}
