//! The program of `docs/guides/tutorial.md`: one match, from the entry fees to the payout.

use std::time::Duration;

use leasehold_client::{Client, Result, Transaction};

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    play_match(&Client::from_file(profile)?, 200).await
}

pub async fn play_match(client: &Client, tick_count: u64) -> Result<()> {
    let name = format!("match/{}", client.get_height().await?);
    let [pool, ann, bob] = ["pool", "ann", "bob"].map(|key| format!("{name}/{key}"));
    client.write(Transaction::new().add("wallet/ann", 100).add("wallet/bob", 100)).await?;

    let request = client.delegate(&name).keys([&pool, &ann]).fee("wallet/ann", &pool, 10);
    let game = request.replay(true).await?;
    println!("delegation {} is on {}", game.get_number(), game.get_placement().executor);
    game.add_keys([&bob]).fee("wallet/bob", &pool, 10).await?;

    let applied = game.apply(Transaction::new().add(&ann, 1)).await?;
    println!("block {} has the first point", applied.committed().await?.height);
    let refusal = client.write(Transaction::new().add(&ann, 1)).await.unwrap_err();
    println!("a direct write fails: {refusal}");

    for _ in 0..tick_count {
        tokio::time::sleep(Duration::from_millis(100)).await;
        game.apply(Transaction::new().add(&bob, 1)).await?;
    }

    game.finish(Transaction::new().credit(&pool, "wallet/bob", 20)).await?;
    let records = client.read([&bob, "wallet/bob"]).await?;
    assert_eq!(records.get_integer(&bob), Some(tick_count));
    println!("bob has {:?}", records.get_integer("wallet/bob"));
    Ok(())
}
