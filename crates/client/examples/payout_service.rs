//! Pays each finished match's pool to the wallet that its result names, exactly once, however
//! often the service crashes and however many copies of it run.
//!
//! A match that times out or is abandoned needs nothing from it: the ledger refunds each `fee`.

use leasehold_client::protocol::{Error as Refusal, Outcome, check_key};
use leasehold_client::{Client, Error, Result, Transaction};

const CURSOR: &str = "payout/cursor";

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    run_service(&Client::from_file(profile)?, "wallet/").await
}

/// Pays only to keys under `wallet_prefix`, all of which its principal must be able to write.
pub async fn run_service(client: &Client, wallet_prefix: &str) -> Result<()> {
    let mut batch_size = 1000;
    loop {
        match pay_next_matches(client, wallet_prefix, batch_size).await {
            // The chain's write budget limits the size of a transaction.
            Err(Error::Refused(Refusal::TooLarge { .. })) if batch_size > 1 => batch_size /= 2,
            // Another copy came first, or the ledger is down. The next round reads the cursor again.
            Err(Error::Refused(Refusal::OperationFailed { .. } | Refusal::Delegated { .. }))
            | Err(Error::Refused(Refusal::Unavailable(_) | Refusal::Overloaded { .. }))
            | Err(Error::Timeout(_) | Error::OutcomeUnknown { .. }) => {}
            // The outcomes wait until an administrator raises the quota or grants the permission.
            Err(
                error @ Error::Refused(Refusal::QuotaExceeded { .. } | Refusal::Unauthorized(_)),
            ) => {
                eprintln!("the payouts are delayed: {error}");
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            result => result?,
        }
    }
}

async fn pay_next_matches(client: &Client, wallet_prefix: &str, batch_size: usize) -> Result<()> {
    let owner = client.get_own_principal().await?;
    let stored = client.read([CURSOR]).await?;
    let cursor = stored.get_integer(CURSOR).expect("the cursor is an integer");
    // The first start has no cursor, and begins at the oldest outcome that the ledger retains.
    let cursor = Some(cursor).filter(|&cursor| cursor > 0);
    let entries = client.follow_outcomes(Some(owner.id), cursor).next_outcomes(batch_size).await?;
    // Permissions can change, so the ledger checks them: it refuses the round instead of skipping.
    let is_valid = |key: &str| check_key(key).is_ok();
    let pool_keys: Vec<_> = entries.iter().map(|entry| format!("{}/pool", entry.name)).collect();
    let pools = client.read(pool_keys.iter().filter(|key| is_valid(key))).await?;
    // The cursor advances with the payments, under a guard, so a repeat is refused as a whole.
    let last_cursor = entries[entries.len() - 1].cursor.to_le_bytes();
    let mut payments = Transaction::new().expect_unchanged(&stored).put(CURSOR, last_cursor);
    for (entry, pool) in entries.iter().zip(&pool_keys) {
        if let Outcome::Finished { result } = &entry.outcome
            && let Some(winner) = str::from_utf8(result).ok().filter(|key| is_valid(key))
            // A player wrote the result, so it could name the cursor or a record of another match.
            && winner.starts_with(wallet_prefix)
            && let Some(amount @ 1..) = pools.get_integer(pool)
            && pools.get_record(pool).is_some_and(|record| record.delegation.is_none())
        {
            // If the winner is in another match, the ledger holds the credit until that ends.
            payments = payments.credit(pool, winner, amount);
        }
    }
    client.write(payments).await.map(drop)
}
