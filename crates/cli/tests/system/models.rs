//! Checkpoint models across the failures of real processes.

use std::time::Duration;

use anyhow::Result;
use leasehold_client::{Delegation, Transaction};
use leasehold_cluster::NodeId;

use crate::support::*;

pub const RECORD_COUNT: u64 = 500;
const EXECUTOR: NodeId = NodeId::Executor(0);

fn format_key(index: u64) -> String {
    format!("unit/{index}")
}

/// Every tick changes the length, so the plain delta has the whole value and is never the shorter.
pub fn format_value(index: u64, tick: u64) -> String {
    let (position, padding) = (1_000_000 + index * index + 37 * tick, " ".repeat(40));
    let state = ["walking to the next checkpoint", "resting"][((index + tick) % 2) as usize];
    format!(r#"{{"position":{position},"state":"{state}",{padding}"team":{}}}"#, index % 2)
}

/// Commits one tick of every match, and checks the last one's records on the ledger.
async fn commit_tick(system: &System, games: &[Delegation], tick: u64) -> Result<()> {
    let mut pending = Vec::new();
    for game in games {
        let put_record = |transaction: Transaction, (index, key)| {
            transaction.put(key, format_value(index, tick))
        };
        pending.push(
            game.apply((0..).zip(game.get_keys().iter()).fold(Transaction::new(), put_record))
                .await?,
        );
    }
    for applied in pending {
        applied.committed().await?;
    }
    let key = format_key(RECORD_COUNT * games.len() as u64 - 1);
    let expected = format_value(RECORD_COUNT - 1, tick);
    assert_eq!(system.client.read([&key]).await?.get_value(&key), Some(expected.as_bytes()));
    Ok(())
}

pub fn count_modeled_checkpoints(system: &System) -> Result<u64> {
    let url = format!("{}/metrics", system.get_node(EXECUTOR).http);
    let metrics = ureq::get(url).call()?.body_mut().read_to_string()?;
    let read_counter = |name: &str| {
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix(&format!("leasehold_executor_{name}_total ")));
        value.expect("the executor has the metric").parse::<u64>()
    };
    assert_eq!(read_counter("failed_checkpoints")?, 0);
    Ok(read_counter("modeled_checkpoints")?)
}

#[test]
fn keeps_using_a_model_after_ledger_nodes_lose_power_or_their_disk() {
    run_system(
        |options| options.executor_count = 1,
        async |system| {
            let mut games = Vec::new();
            for game in 0..16 {
                let keys = (0..RECORD_COUNT).map(|index| format_key(game * RECORD_COUNT + index));
                let builder = system.client.delegate(game.to_string()).keys(keys);
                games.push(builder.checkpoint_interval(Duration::from_millis(1)).await?);
            }
            let mut tick = 1;
            while count_modeled_checkpoints(system)? == 0 {
                tick += 1;
                commit_tick(system, &games, tick).await?;
            }
            let ledgers: Vec<_> = system.list_ledgers().collect();
            system.kill_nodes(&ledgers)?;
            system.wipe_node(ledgers[0])?;
            ledgers.iter().try_for_each(|&node| system.restart_node(node))?;
            let modeled_count = count_modeled_checkpoints(system)?;
            commit_tick(system, &games, tick + 1).await?;
            assert!(count_modeled_checkpoints(system)? > modeled_count);
            Ok(())
        },
    );
}
