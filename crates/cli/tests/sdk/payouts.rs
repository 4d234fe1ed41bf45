//! Credits and refunds, and the payout example. `LEASEHOLD_PAYOUT_MATCHES` selects a longer run, and
//! `LEASEHOLD_PAYOUT_SPREAD_MS` the time over which the matches with temporary records end.

#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/payout_service.rs"]
mod payout_service;

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::protocol::{Consistency, Permission, Query};
use leasehold_client::{Client, ReadOptions, TokenOptions, Transaction};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use crate::fixture::*;

const MATCHES_PER_S: u32 = 200;
const WALLET_COUNT: u64 = 20;
const FEE: u64 = 10;

fn read_match_count() -> Result<u64> {
    Ok(std::env::var("LEASEHOLD_PAYOUT_MATCHES").map_or(Ok(600), |text| text.parse())?)
}

/// Returns the balance and the held credit of each key.
async fn read_balances(
    client: &Client,
    keys: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<Vec<(u64, u64)>> {
    let records = client.read(keys).await?;
    Ok(records.iter().map(|it| (records.get_integer(it.key).unwrap(), it.held_credit)).collect())
}

/// Returns the index of the winner's wallet, if the match has a winner.
async fn play_match(client: Client, index: u64) -> Result<Option<u64>> {
    let (name, pool) = (format!("match/{index}"), format!("match/{index}/pool"));
    let builder = client.delegate(name).keys([&pool]).fee("entrants", &pool, FEE);
    match index % 7 {
        0 => drop(builder.duration(Duration::from_secs(1)).detached().await?),
        1 => {
            let game = builder.await?;
            game.revoke().await?;
            client.close(game.get_number()).await?;
        }
        _ => {
            let winner = format!("wallet/{}", index % WALLET_COUNT);
            builder.await?.finish_with_result(Transaction::new(), winner.as_bytes()).await?;
            return Ok(Some(index % WALLET_COUNT));
        }
    }
    Ok(None)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn payout_example_pays_or_refunds_each_match_once_although_it_crashes() -> Result<()> {
    let match_count = read_match_count()?;
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    client.write(Transaction::new().add("entrants", (match_count * FEE) as i64)).await?;
    let wallets: Vec<_> = (0..WALLET_COUNT).map(|index| format!("wallet/{index}")).collect();
    let long_match = client.delegate("long").keys(wallets.iter().step_by(4)).await?;
    // No result may stop the service.
    let invalid = client.delegate("invalid").keys(["invalid/pool"]).await?;
    invalid.finish_with_result(create_increment("invalid/pool"), b"\xff").await?;

    let mut services = JoinSet::new();
    for _ in 0..2 {
        let profile = fixture.cluster.get_profile();
        services.spawn(async move {
            loop {
                let lifetime = Duration::from_millis(rand::random_range(50..1500));
                let client = Client::new(&profile).unwrap();
                let exit = timeout(lifetime, payout_service::run_service(&client, "wallet/")).await;
                assert!(exit.is_err(), "the service exited: {exit:?}");
            }
        });
    }
    let (mut matches, mut timer) =
        (JoinSet::new(), interval(Duration::from_secs(1) / MATCHES_PER_S));
    let start_time = Instant::now();
    for index in 0..match_count {
        timer.tick().await;
        matches.spawn(play_match(client.clone(), index));
    }
    let (mut prizes, mut refund) = (vec![0; wallets.len()], 0);
    for winner in with_timeout(matches.join_all()).await {
        *winner?.map_or(&mut refund, |index| &mut prizes[index as usize]) += FEE;
    }
    let play_duration = start_time.elapsed();
    with_timeout(async {
        while fixture.read_integer("payout/cursor").await? < match_count + 1 {
            assert!(services.try_join_next().is_none());
            sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    })
    .await?;
    println!(
        "{match_count} matches ended in {play_duration:?}, settled in {:?}",
        start_time.elapsed()
    );

    let is_locked = |index| index % 4 == 0;
    let split = |(index, &prize)| if is_locked(index) { (0, prize) } else { (prize, 0) };
    let expected: Vec<_> = prizes.iter().enumerate().map(split).collect();
    assert_eq!(read_balances(client, &wallets).await?, expected);
    assert_eq!(fixture.read_integer("entrants").await?, refund);
    long_match.finish(Transaction::new()).await?;
    let expected: Vec<_> = prizes.iter().map(|&prize| (prize, 0)).collect();
    assert_eq!(read_balances(client, &wallets).await?, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_owners_finish_credits_and_only_keys_that_it_may_write() -> Result<()> {
    let fixture = Fixture::start(|options| {
        options.principals = vec![("game".to_owned(), vec![Permission::Write("game/".to_owned())])];
    })?;
    let client = Client::new(&fixture.cluster.get_principal_profile("game")?)?;
    let deposit = Transaction::new().add("game/pool", 1024);
    let game = client.delegate("match").keys(["game/pool"]).transaction(deposit).await?;
    let credit = |target, amount| Transaction::new().credit("game/pool", target, amount);
    assert_error_code(game.apply(credit("game/ann", 1)).await, "invalid");
    assert_error_code(game.finish(credit("bank", 1)).await, "unauthorized");
    assert_error_code(game.finish(credit("game/ann", 1025)).await, "operation_failed");
    let scope = TokenOptions { may_finish: true, ..TokenOptions::default() };
    let player = fixture.create_keyless_client()?.join(game.issue_token(1, &scope)?).await?;
    assert_error_code(player.finish(credit("game/ann", 1)).await, "unauthorized");

    let targets: Vec<_> = (0..1024).map(|index| format!("game/{index}")).collect();
    let payout = targets.iter().fold(Transaction::new(), |all, it| all.credit("game/pool", it, 1));
    assert_error_code(
        game.finish(payout.clone().credit("game/pool", "game/0", 0)).await,
        "too_large",
    );
    with_timeout(game.finish(payout)).await?;
    assert_eq!(read_balances(&client, &targets).await?, [(1, 0); 1024]);
    assert_eq!(fixture.read_integer("game/pool").await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replayed_finish_pays_its_credit_once() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    client.write(Transaction::new().add("ann", 10)).await?;
    let builder = client.delegate("match").keys(["pool"]).fee("ann", "pool", 10);
    let game = builder.replay(true).checkpoint_interval(LONG_INTERVAL).await?;
    game.apply(create_increment("pool")).await?;
    fixture.cluster.kill_node(fixture.find_executor(&game))?;
    with_timeout(game.finish(Transaction::new().credit("pool", "bob", 11))).await?;
    assert_eq!(read_balances(client, ["ann", "pool", "bob"]).await?, [(0, 0), (0, 0), (11, 0)]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn matches_that_end_together_pay_their_winners_and_the_treasury() -> Result<()> {
    let (match_count, fixture) = (read_match_count()?, Fixture::start(|_| {})?);
    let client = &fixture.client;
    client.write(Transaction::new().add("entrants", (match_count * FEE) as i64)).await?;
    // Each winner's wallet is locked by the next match, which ends before or after this one.
    let get_wallet = |index: u64| format!("wallet/{}", index % match_count);
    let get_pool = |index: u64| format!("pool/{index}");
    let openings = (0..match_count).map(|index| {
        let (pool, wallet) = (get_pool(index), get_wallet(index));
        client.delegate(&pool).keys([&pool, &wallet]).fee("entrants", &pool, FEE).into_future()
    });
    let games = with_timeout(try_join_all(openings)).await?;

    let start_time = Instant::now();
    let finishes = (0..).zip(&games).map(|(index, game)| {
        let prize = Transaction::new().credit(get_pool(index), get_wallet(index + 1), FEE - 1);
        game.finish(prize.credit(get_pool(index), "treasury", 1))
    });
    with_timeout(try_join_all(finishes)).await?;
    println!("{match_count} matches paid in {:?}", start_time.elapsed());
    assert_eq!(fixture.read_integer("treasury").await?, match_count);
    for wallets in Vec::from_iter((0..match_count).map(get_wallet)).chunks(1024) {
        assert_eq!(read_balances(client, wallets).await?, vec![(FEE - 1, 0); wallets.len()]);
    }
    Ok(())
}

/// Returns the longest wait for one of the next 12 heights.
async fn measure_block_interval(client: Client) -> Result<Duration> {
    let (mut height, mut max_interval) = (client.get_height().await?, Duration::ZERO);
    for _ in 0..12 {
        let (start_time, consistency) = (Instant::now(), Consistency::MinHeight(height + 1));
        let options = ReadOptions { consistency, ..ReadOptions::default() };
        height = client.query(Query::Parameters, options).await?.0;
        max_interval = max_interval.max(start_time.elapsed());
    }
    Ok(max_interval)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn matches_that_end_together_leave_no_temporary_record() -> Result<()> {
    const UNIT_COUNT: usize = 50;
    let spread_ms =
        std::env::var("LEASEHOLD_PAYOUT_SPREAD_MS").map_or(Ok(0), |text| text.parse())?;
    let spread = Duration::from_millis(spread_ms);
    let (match_count, fixture) = (read_match_count()?, Fixture::start(|_| {})?);
    let client = &fixture.client;
    client.write(Transaction::new().add("entrants", (match_count * FEE) as i64)).await?;
    let start_match = async |index| {
        let (prefix, pool) = (format!("match/{index}/"), format!("match/{index}/pool"));
        let request = client.delegate(&prefix).temporary(&prefix).remainder(&pool, "treasury");
        let game = request.fee("entrants", &pool, FEE).await?;
        let spawn = |all: Transaction, unit| all.put(format!("{prefix}unit/{unit}"), [7; 64]);
        game.apply((0..UNIT_COUNT).fold(Transaction::new(), spawn)).await?.committed().await?;
        anyhow::Ok((game, pool))
    };
    let games = with_timeout(try_join_all((0..match_count).map(start_match))).await?;

    // A client and a task of its own keep the finishes from delaying the measurement.
    let block_timer = tokio::spawn(measure_block_interval(fixture.create_keyless_client()?));
    let start_time = Instant::now();
    let finishes = (0..).zip(&games).map(async |(index, (game, pool))| {
        sleep(spread * index / games.len() as u32).await;
        game.finish(Transaction::new().credit(pool, format!("wallet/{index}"), FEE - 1)).await
    });
    with_timeout(try_join_all(finishes)).await?;
    println!("{match_count} matches ended in {:?}", start_time.elapsed());
    println!("the longest interval between blocks was {:?}", block_timer.await??);
    assert_eq!(fixture.read_integer("treasury").await?, match_count);
    assert!(client.list_records("match/", None, 1).await?.records.keys.is_empty());
    Ok(())
}
