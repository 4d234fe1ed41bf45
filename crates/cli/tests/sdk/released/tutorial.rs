//! The program of `docs/tutorial.md`: one match, from the entry fee to the payout.

use std::time::Duration;

use leasehold_client::{Client, Error, Result, Transaction};

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    play_match(&Client::from_file(profile)?, 200).await
}

pub async fn play_match(client: &Client, tick_count: u64) -> Result<()> {
    let id = client.get_height().await?;
    let (pool, score) = (format!("pool/{id}"), format!("score/{id}"));
    client.write(Transaction::new().add("wallet/ann", 100)).await?;

    let game = client
        .delegate(format!("match/{id}"))
        .keys([&pool, &score, "wallet/ann", "wallet/bob"])
        .transfer("wallet/ann", &pool, 10)
        .auto_resume(true)
        .await?;
    println!("delegation {} is on {}", game.get_number(), game.get_placement().executor);

    let applied = game.apply(Transaction::new().add(&score, 1)).await?;
    let checkpoint = applied.committed().await?;
    println!("sequence {} is in block {}", checkpoint.sequence, checkpoint.height);

    let refusal = client.write(Transaction::new().add("wallet/ann", 1)).await.unwrap_err();
    println!("a direct write fails: {refusal}");

    let mut points: u64 = 1;
    loop {
        let result = if points < tick_count {
            tokio::time::sleep(Duration::from_millis(100)).await;
            points += 1;
            game.apply(Transaction::new().put(&score, points.to_le_bytes())).await.map(|_| false)
        } else {
            game.finish(Transaction::new().transfer(&pool, "wallet/bob", 10)).await.map(|_| true)
        };
        match result {
            Ok(true) => break,
            Ok(false) => {}
            Err(Error::RolledBack(_)) => {
                let rollback = game.acknowledge_rollback().expect("the handle has a rollback");
                points = rollback.state.get_integer(&score).unwrap_or(0);
                println!("rolled back to {points} points");
            }
            Err(error) => return Err(error),
        }
    }

    let records = client.read([&score, "wallet/bob"]).await?;
    assert_eq!(records.get_integer(&score), Some(tick_count));
    println!("bob has {:?}", records.get_integer("wallet/bob"));
    Ok(())
}
