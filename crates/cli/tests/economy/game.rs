//! A game server that plays one match after another from its own memory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use leasehold_client::protocol::Error as Refusal;
use leasehold_client::{Applied, Client, Delegation, Error, State, Transaction};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::Run;
use crate::accounts::{Account, ENTRY_FEE, PLAYER_COUNT, get_player_key, get_pool_key};

const MATCH_PLAYER_COUNT: usize = 3;
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// A server that resumes by itself waits this long, so that the marketplace gets to trade first.
const RESUME_DELAY: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    Replay,
    AutomaticResume,
    DelayedResume,
}

pub async fn run_game_server(run: Arc<Run>, index: u64, mut random: StdRng) -> Result<()> {
    let client = run.create_client()?;
    let recovery =
        [Recovery::Replay, Recovery::AutomaticResume, Recovery::DelayedResume][index as usize % 3];
    for match_index in (0..).take_while(|_| run.is_running()) {
        let name = format!("match/{index}/{match_index}");
        let players = sample(&mut random, PLAYER_COUNT, MATCH_PLAYER_COUNT).into_vec();
        let committed_count = match start_match(&client, &name, &players, recovery).await {
            Ok(game) => {
                run.count_event("matches");
                game.set_auto_resume(recovery != Recovery::DelayedResume);
                play_match(&run, &game, &players, recovery, &mut random).await?
            }
            Err(Error::Refused(Refusal::Delegated { .. })) => continue,
            // It reverted before it opened, and a trade took its records.
            Err(Error::Ended(_)) => 0,
            Err(error) => bail!("{name} did not start: {error}"),
        };
        run.committed_counts.lock().unwrap().insert(name, committed_count);
    }
    Ok(())
}

async fn start_match(
    client: &Client,
    name: &str,
    players: &[usize],
    recovery: Recovery,
) -> Result<Delegation, Error> {
    let (pool, keys) = (get_pool_key(name), players.iter().map(|&player| get_player_key(player)));
    let builder = client.delegate(name).keys(keys.clone().chain([pool.clone()]));
    let builder = keys.fold(builder, |builder, key| builder.transfer(key, &pool, ENTRY_FEE));
    builder.auto_resume(true).replay(recovery == Recovery::Replay).await
}

fn load_accounts(state: &State) -> Vec<Account> {
    state.values.iter().take(MATCH_PLAYER_COUNT).map(Account::decode).collect()
}

/// Returns the number of transactions that the SDK reported as committed.
async fn play_match(
    run: &Run,
    game: &Delegation,
    players: &[usize],
    recovery: Recovery,
    random: &mut StdRng,
) -> Result<u64> {
    let (mut accounts, first_number) = (load_accounts(game.get_snapshot()), game.get_number());
    let (tick_count, mut applied) = (random.random_range(50..300), Vec::<Applied>::new());
    let is_finished = loop {
        let result = if applied.len() < tick_count && run.is_running() {
            tokio::time::sleep(TICK_INTERVAL).await;
            game.apply(play_tick(game, &mut accounts, random)).await.map(|tick| applied.push(tick))
        } else {
            let winner = players[random.random_range(0..MATCH_PLAYER_COUNT)] as u8;
            match game.finish_with_result(Transaction::new(), &[winner]).await {
                Ok(_) => break true,
                Err(error) => Err(error),
            }
        };
        match result {
            Ok(()) => continue,
            Err(Error::RolledBack(_)) => run.count_event("rollbacks"),
            Err(Error::Ended(_) | Error::Conflict(_)) => {}
            Err(error) => bail!("delegation {} failed: {error}", game.get_number()),
        }
        if recovery == Recovery::DelayedResume {
            tokio::time::sleep(RESUME_DELAY).await;
        }
        game.acknowledge_rollback();
        match game.resume().await {
            Ok(state) => accounts = load_accounts(&state),
            Err(Error::Conflict(_)) => break false,
            Err(error) => bail!("delegation {} did not resume: {error}", game.get_number()),
        }
    };
    if game.get_number() != first_number {
        run.count_event("successors");
    }
    if !is_finished {
        run.count_event("resume conflicts");
    }
    let mut committed_count = u64::from(is_finished);
    for tick in applied {
        match tick.committed().await {
            Ok(_) => committed_count += 1,
            Err(Error::RolledBack(_)) => run.count_event("ticks rolled back"),
            Err(error) => bail!("an applied transaction ended with: {error}"),
        }
    }
    Ok(committed_count)
}

fn play_tick(game: &Delegation, accounts: &mut [Account], random: &mut StdRng) -> Transaction {
    let indexes = sample(random, MATCH_PLAYER_COUNT, 2);
    let indexes = [indexes.index(0), indexes.index(1)];
    let [seller, buyer] = accounts.get_disjoint_mut(indexes).expect("the indexes differ");
    seller.sell_item(buyer, random);
    // Overwrites alone would converge on the memory's totals, even from stale memory. The fee is
    // added to the pool instead, so one stale, lost or repeated tick changes the total for good.
    seller.pay_fee();
    let fee = Transaction::new().add(game.get_keys().get_key(MATCH_PLAYER_COUNT as u16), 1);
    indexes.into_iter().fold(fee, |transaction, index| {
        transaction.put(game.get_keys().get_key(index as u16), accounts[index].encode())
    })
}
