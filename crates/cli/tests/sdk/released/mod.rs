//! The examples of the release at `a4b9bbc`, from which its tutorial and SDK page quoted, and the
//! snippet of its README. They change only where CHANGELOG.md names an incompatible change.

#![expect(dead_code, reason = "the examples' main functions do not run")]

mod game_server;
mod marketplace;
mod payout_service;
mod tokens;
mod tutorial;

use anyhow::Result;
use leasehold_client::{Client, Transaction};

use crate::fixture::{Fixture, with_timeout};

#[rustfmt::skip]
async fn run_readme_snippet(client: &Client) -> Result<()> {
    let game = client.delegate("match/42")                      // Idempotent on the name.
        .keys(["pool/42", "wallet/ann", "wallet/bob", "board/42"])
        .transfer("wallet/ann", "pool/42", 10)                  // Atomic with the lock.
        .await?;
    let applied = game.apply(Transaction::new().put("board/42", "e2e4")).await?;
    applied.committed().await?;                                 // Or Error::RolledBack, with the kept state.
    game.finish(Transaction::new().transfer("pool/42", "wallet/bob", 10)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn runs_the_code_of_the_released_documentation() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    with_timeout(game_server::run_matches(client, "1")).await?;
    assert_eq!(fixture.read_integer("match/1/0/clock").await?, 30);
    with_timeout(payout_service::pay_next_match(client)).await?;
    assert_eq!(fixture.read_integer("prize/ann").await?, 10);

    with_timeout(tutorial::play_match(client, 3)).await?;
    with_timeout(run_readme_snippet(client)).await?;
    assert_eq!(fixture.read_integer("wallet/ann").await?, 80);
    assert_eq!(fixture.read_integer("wallet/bob").await?, 20);

    client.write(Transaction::new().put("sword", "ann").add("bob", 30)).await?;
    assert!(with_timeout(marketplace::sell_item(client, "sword", "ann", "bob", 30)).await?);
    with_timeout(tokens::share_match(client, &fixture.create_keyless_client()?)).await?;
    assert_eq!(fixture.read_integer("duel/ann").await?, 1);
    Ok(())
}
