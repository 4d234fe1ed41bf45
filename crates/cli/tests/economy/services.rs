//! The services that use the ledger directly.

#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/payout_service.rs"]
pub mod payout_service;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::protocol::Error as Refusal;
use leasehold_client::{Client, Error, Transaction};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::Run;
use crate::accounts::{Account, get_account_key, get_wallet_key};

const PRICE: u64 = 3;

/// Trades between accounts that no delegation locks, which includes those of reverted matches. The
/// seller's wallet may be locked.
pub async fn run_trader(run: Arc<Run>, client: Client, mut random: StdRng) -> Result<()> {
    while run.is_running() {
        let indexes = sample(&mut random, run.population.account_count, 2);
        let records = client.read(indexes.iter().map(get_account_key)).await?;
        let mut accounts: Vec<_> = records.iter().map(|it| Account::decode(it.value)).collect();
        let [seller, buyer] = &mut accounts[..] else { unreachable!("two keys were read") };
        seller.give_item(buyer, &mut random);
        let [payer, payee] = [(); 2].map(|()| random.random_range(0..run.population.wallet_count));
        let guards = Transaction::new().expect_unchanged(&records);
        let trade = (records.iter().zip(accounts))
            .fold(guards, |trade, (record, account)| trade.put(record.key, account.encode()))
            .credit(get_wallet_key(payer), get_wallet_key(payee), PRICE);
        match client.write(trade).await {
            Ok(_) => {
                run.record_payments([(payer, -(PRICE as i64)), (payee, PRICE as i64)]);
                run.count_event("trades");
            }
            Err(Error::Refused(Refusal::Delegated { .. } | Refusal::OperationFailed { .. })) => {
                run.count_event("trades refused");
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// A crash drops the client with its connections, usually while a payment is in flight.
pub async fn run_crashing_payouts(run: Arc<Run>, mut random: StdRng) -> Result<()> {
    while run.is_running() {
        let (client, lifetime) =
            (run.create_client()?, Duration::from_millis(random.random_range(50..2000)));
        if let Ok(exit) = tokio::time::timeout(
            lifetime,
            payout_service::run_service(&client, crate::accounts::WALLET_PREFIX),
        )
        .await
        {
            exit?;
        }
        run.count_event("payout service crashes");
    }
    Ok(())
}

/// Keeps a write of ten times the least cost in the ledger's queue.
pub async fn run_filler(run: Arc<Run>, client: Client, index: usize) -> Result<()> {
    while run.is_running() {
        client.write(Transaction::new().put(format!("filler/{index}"), [0; 40_000])).await?;
        run.count_event("filler writes");
    }
    Ok(())
}
