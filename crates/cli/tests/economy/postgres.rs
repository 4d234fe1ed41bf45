//! The same economy with a PostgreSQL mirror, whose sink, database and archives fail at random.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::protocol::Height;
use leasehold_client::{Client, Delegation, Error, Profile, Transaction};
use leasehold_cluster::{Cluster, NodeId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::accounts::{Account, PREFIX};
use crate::server::{Postgres, Sink, retry_until_ok};
use crate::{Run, read_variable, run_economy, test_economy};

/// Part of every private key and value, and of no other.
const SECRET: &str = "secret";
/// One leaves in each round.
const SEAT_COUNT: usize = 500;
const HANDS: &str = "poker/hand/";

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs PostgreSQL"]
async fn mirrors_each_public_change_once_under_random_faults() -> Result<()> {
    test_economy(2, run_mirrored_economy).await
}

async fn run_mirrored_economy(
    cluster: &Cluster,
    run: &Arc<Run>,
    match_count: usize,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<()> {
    let mut postgres = Postgres::start().await?;
    let (profile_path, url) = (cluster.get_profile_path("client"), postgres.get_url());
    let start_sink = || Sink::start(&profile_path, &url, &[]);
    let sink = start_sink()?;
    postgres.wait_for_height(Height::ZERO).await?;
    let first_height = postgres.record_writes().await?;
    drop(sink);
    let seats = (0..SEAT_COUNT).map(|seat| format!("poker/seat/{seat}"));
    let request = run.create_client()?.delegate("poker").keys(seats.chain(["poker/table".into()]));
    let game = request.temporary(HANDS).private(HANDS).replay(true).await?;
    tasks.spawn(play_private_match(run.clone(), game.clone()));

    // `run_economy` blocks its thread while it injects its own faults.
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        let faults = scope
            .spawn(|| runtime.block_on(inject_faults(cluster, run, &mut postgres, start_sink)));
        let economy =
            scope.spawn(|| runtime.block_on(run_economy(cluster, run, match_count, tasks)));
        let result = economy.join();
        run.is_stopping.store(true, Ordering::Relaxed);
        result.expect("the economy does not panic")?;
        faults.join().expect("the fault thread does not panic")
    })?;

    // Only now, because the economy accounts for every outcome. This one deletes the hands.
    game.finish(Transaction::new()).await?;
    let _sink = start_sink()?;
    let reader = Client::new(&Profile { key: None, ..run.profile.clone() })?;
    // The ledger still pays queued credits and ends abandoned matches.
    retry_until_ok(async || postgres.compare_with_ledger(&reader, "").await).await?;
    let write_count = postgres.compare_writes(&reader, first_height).await?;
    let query = "SELECT FROM writes WHERE position($1 IN key || coalesce(value, '')) > 0";
    let leaks = postgres.connect().await?.query(query, &[&SECRET.as_bytes()]).await?;
    ensure!(leaks.is_empty(), "{} of {write_count} writes have a private record", leaks.len());
    let statistics = run.statistics.lock().unwrap();
    for name in
        ["sink kills", "database kills", "archive kills", "audited mirrors", "private rounds"]
    {
        ensure!(statistics.contains_key(name), "the run had no {name}");
    }
    Ok(())
}

async fn inject_faults(
    cluster: &Cluster,
    run: &Run,
    postgres: &mut Postgres,
    start_sink: impl Fn() -> Result<Sink>,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(read_variable("LEASEHOLD_ECONOMY_SEED", 1)?);
    for round in (0..).take_while(|_| run.is_running()) {
        // Two, so that they also compete.
        let _sinks = [start_sink()?, start_sink()?];
        sleep(Duration::from_millis(random.random_range(20..1500))).await;
        if round % 5 == 2 {
            postgres.kill_server();
            postgres.start_server().await?;
            run.count_event("database kills");
        } else if round % 5 == 4 {
            let node = NodeId::Archive(random.random_range(0..2));
            let is_serving = |node| cluster.check_history(node).is_ok();
            match random.random_bool(0.5) && cluster.list_archives().all(is_serving) {
                true => cluster.wipe_node(node)?,
                false => cluster.kill_node(node)?,
            }
            cluster.restart_node(node)?;
            run.count_event("archive kills");
        }
        sleep(Duration::from_millis(random.random_range(0..500))).await;
        audit_mirror(run, postgres).await?;
        run.count_event("sink kills");
    }
    Ok(())
}

/// Each of the mirror's states has all gold, and each item once.
async fn audit_mirror(run: &Run, postgres: &Postgres) -> Result<()> {
    let query = "SELECT key, value, held_credit::bigint FROM leasehold_records
        WHERE position($1 IN key) = 1";
    let (mut gold, mut items, mut funded_count) = (0, Vec::new(), 0);
    for row in postgres.connect().await?.query(query, &[&PREFIX.as_bytes()]).await? {
        let (key, account) = (str::from_utf8(row.get(0))?, Account::decode(row.get(1)));
        gold += account.gold + row.get::<_, i64>(2) as u64;
        items.extend(account.items);
        funded_count += usize::from(key.contains("/account/") || key.contains("/wallet/"));
    }
    let population = run.population;
    if funded_count == population.account_count + population.wallet_count {
        items.sort();
        let expected_items = Vec::from_iter((0..population.account_count as u64).step_by(2));
        ensure!(gold == population.count_gold(), "the mirror has {gold} gold");
        ensure!(items == expected_items, "the mirror has the items {items:?}");
        run.count_event("audited mirrors");
    }
    Ok(())
}

/// Each release settles the match while it has private records.
async fn play_private_match(run: Arc<Run>, game: Delegation) -> Result<()> {
    for round in (0..SEAT_COUNT).take_while(|_| run.is_running()) {
        let play_round = async {
            let deal = Transaction::new().put(format!("{HANDS}{SECRET}-{}", round % 8), SECRET);
            let seat = format!("poker/seat/{round}");
            game.apply(deal.add("poker/table", 1).add(&seat, 1)).await?;
            game.apply(Transaction::new().release(seat)).await?.committed().await
        };
        match play_round.await {
            Ok(_) => run.count_event("private rounds"),
            Err(Error::RolledBack(_)) => drop(game.acknowledge_rollback()),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
