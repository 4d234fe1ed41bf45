//! Runs many matches from one task, with the pipelined API. An executor failure loses no tick, and
//! a restarted server continues its matches.

use std::time::Duration;

use leasehold_client::{Client, Error, Event, Result, Transaction, TransactionBuffer};
use tokio::task::JoinSet;

const MATCH_COUNT: usize = 20;
const TICK_COUNT: u64 = 30;

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    let season = std::env::args().nth(1).unwrap_or_else(|| "1".to_owned());
    run_matches(&Client::from_file(profile)?, &season).await
}

pub async fn run_matches(client: &Client, season: &str) -> Result<()> {
    let stream = client.create_event_stream();
    let mut openings = JoinSet::new();
    for index in 0..MATCH_COUNT {
        let name = format!("match/{season}/{index}");
        let (clock, pool) = (format!("{name}/clock"), format!("{name}/pool"));
        // If the name exists, this attaches to it and fences the previous process.
        let builder = client
            .delegate(name)
            .keys([&clock, &pool])
            .transaction(Transaction::new().add(&pool, 10))
            .replay(true)
            .events(&stream, index as u64);
        openings.spawn(async move { (index, builder.await) });
    }
    // Each match in progress has its handle and its number of ticks.
    let mut matches = vec![None; MATCH_COUNT];
    for (index, result) in openings.join_all().await {
        match result {
            Ok(game) => {
                let ticks = game.get_snapshot().get_integer(game.get_keys().get_key(0));
                matches[index] = Some((game, ticks.unwrap_or(0)));
            }
            Err(Error::Ended(_)) => println!("match {index} ended before this process started"),
            Err(error) => return Err(error),
        }
    }

    let mut timer = tokio::time::interval(Duration::from_millis(100));
    let mut tick = TransactionBuffer::new();
    while matches.iter().any(Option::is_some) {
        tokio::select! {
            _ = timer.tick() => for (game, ticks) in matches.iter_mut().flatten() {
                tick.clear().put(0, &(*ticks + 1).to_le_bytes());
                let result = if *ticks + 1 < TICK_COUNT {
                    game.submit(&tick)
                } else {
                    game.submit_finish(&tick, b"prize/ann")
                };
                // A refusal is final for this tick: the match is finishing, or an event follows.
                *ticks += u64::from(result.is_ok());
            },
            (index, event) = stream.next_event() => match (event, &mut matches[index as usize]) {
                (Event::RolledBack { .. }, Some((game, ticks))) => {
                    if let Some(rollback) = game.acknowledge_rollback() {
                        let clock = game.get_keys().get_key(0);
                        *ticks = rollback.state.get_integer(clock).unwrap_or(0);
                    }
                }
                (Event::Closed(reason), entry) => {
                    println!("match {index}: {reason}");
                    *entry = None;
                }
                _ => {}
            },
        }
    }
    Ok(())
}
