//! A player who writes with a token, and two spectators: one on the executor, one on the ledger.

use std::time::Duration;

use leasehold_client::protocol::WatchFilter;
use leasehold_client::{Client, Event, Result, TokenOptions, Transaction};

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    let client = Client::from_file(profile)?;
    share_match(&client, &client).await
}

/// `guest` needs no key.
pub async fn share_match(owner: &Client, guest: &Client) -> Result<()> {
    let name = format!("duel/{}", owner.get_height().await?);
    let game = owner.delegate(name).keys(["duel/ann", "duel/bob"]).await?;

    // The only change: a token allows nothing but what it lists, so `keys` alone is refused.
    let scope = TokenOptions::from_rules([leasehold_client::Rule::increase("duel/ann")]);
    let token = game.issue_token(1, &scope)?;
    let player = guest.join(token).await?;

    let stream = guest.create_event_stream();
    let token = game.issue_observer_token(Duration::from_secs(600))?;
    let spectator = guest.join(token).subscribe().events(&stream, 0).await?;
    let mut live = spectator.get_snapshot().clone();
    let mut watch = guest.watch(WatchFilter::Prefix("duel/".to_owned()), None).await?;

    let applied = player.apply(Transaction::new().add("duel/ann", 1)).await?;
    while live.sequence < applied.sequence {
        match stream.next_event().await.1 {
            Event::Update(update) => live.apply_update(&update)?,
            Event::Opened(state) => live = (*state).clone(),
            _ => {}
        }
    }
    println!("applied, and not yet committed: {:?}", live.get_integer("duel/ann"));

    while watch.next_block().await?.keys.is_empty() {}
    println!("on the ledger at height {}", watch.get_height());
    game.finish(Transaction::new()).await.map(drop)
}
