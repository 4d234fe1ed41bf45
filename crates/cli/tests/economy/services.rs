//! The services that use the ledger directly.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::protocol::{Error as Refusal, Outcome, OutcomeEntry};
use leasehold_client::{Client, Error, Transaction};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;

use crate::Run;
use crate::accounts::{
    Account, BONUS, PLAYER_COUNT, TREASURY, audit_economy, get_payment_count_key, get_player_key,
    get_pool_key, get_prize_key,
};

const CURSOR: &str = "payments/cursor";
const TRADES_PER_ROUND: usize = 8;

/// Trades between players that no delegation locks, which includes those of reverted matches.
pub async fn run_marketplace(run: Arc<Run>, mut random: StdRng) -> Result<()> {
    let client = run.create_client()?;
    while run.is_running() {
        let records = client.read((0..PLAYER_COUNT).map(get_player_key)).await?;
        let mut free: Vec<_> =
            records.iter().filter(|record| record.delegation.is_none()).collect();
        free.shuffle(&mut random);
        let mut trades = JoinSet::new();
        for pair in free.as_chunks::<2>().0.iter().take(TRADES_PER_ROUND) {
            let [mut seller, mut buyer] = pair.map(|record| Account::decode(record.value));
            seller.sell_item(&mut buyer, &mut random);
            let trade = pair.iter().zip([seller, buyer]).fold(
                Transaction::new(),
                |trade, (record, account)| {
                    let version = record.version.expect("the account exists");
                    trade.expect_version(record.key, version).put(record.key, account.encode())
                },
            );
            let client = client.clone();
            trades.spawn(async move { client.write(trade).await });
        }
        for result in trades.join_all().await {
            match result {
                Ok(_) => run.count_event("trades"),
                Err(Error::Refused(
                    Refusal::Delegated { .. } | Refusal::OperationFailed { .. },
                )) => {
                    run.count_event("trades refused");
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(())
}

/// A crash drops the client with its connections, usually while a payment is in flight.
pub async fn run_crashing_payouts(run: Arc<Run>, mut random: StdRng) -> Result<()> {
    while run.is_running() {
        let (client, lifetime) =
            (run.create_client()?, Duration::from_millis(random.random_range(50..2000)));
        if let Ok(result) =
            tokio::time::timeout(lifetime, pay_matches(&run, &client, u64::MAX)).await
        {
            result?;
        }
        run.count_event("payout service crashes");
    }
    Ok(())
}

/// Pays the outcomes up to `last_cursor`. The stored cursor advances in the same transaction as
/// the payments, under a guard, which is what makes each of them happen once.
pub async fn pay_matches(run: &Run, client: &Client, last_cursor: u64) -> Result<()> {
    loop {
        let stored = client.read([CURSOR]).await?;
        let cursor = stored.get_integer(CURSOR).expect("the cursor is an integer");
        if cursor >= last_cursor {
            return Ok(());
        }
        let mut feed = client.follow_outcomes(None, cursor);
        let mut entries = vec![feed.next_outcome().await?];
        while entries.len() < 32
            && let Ok(entry) = tokio::time::timeout(Duration::ZERO, feed.next_outcome()).await
        {
            entries.push(entry?);
        }
        let pools = client.read(entries.iter().map(|entry| get_pool_key(&entry.name))).await?;
        let mut transaction = Transaction::new().expect_unchanged(&stored);
        for entry in &entries {
            let pool_gold =
                pools.get_integer(&get_pool_key(&entry.name)).expect("the pool was read");
            transaction = add_payment(transaction, entry, pool_gold);
        }
        match client.write(transaction).await {
            Ok(_) => {}
            Err(Error::Refused(Refusal::OperationFailed { operation_index: 0, .. })) => {
                run.count_event("repeated payments refused");
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// The pool of a match without a winner goes to a prize record that no player has.
fn add_payment(transaction: Transaction, entry: &OutcomeEntry, pool_gold: u64) -> Transaction {
    let prize = get_prize_key(match &entry.outcome {
        Outcome::Finished { result } => result[0].into(),
        Outcome::TimedOut | Outcome::Abandoned(_) => PLAYER_COUNT,
    });
    let pool = get_pool_key(&entry.name);
    transaction
        .transfer(&pool, &prize, pool_gold)
        .delete(pool)
        .transfer(TREASURY, prize, BONUS)
        .add(get_payment_count_key(&entry.name), 1)
        .put(CURSOR, entry.cursor.to_le_bytes())
}

pub async fn run_auditor(run: Arc<Run>) -> Result<()> {
    let (client, mut last_height) = (run.create_client()?, 0);
    while run.is_running() {
        let height = audit_economy(&client).await?.height;
        anyhow::ensure!(
            height >= last_height,
            "a read at height {height} followed one at {last_height}"
        );
        last_height = height.0;
        run.count_event("audits");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
