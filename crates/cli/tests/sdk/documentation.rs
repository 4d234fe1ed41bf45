//! Runs the examples, and checks that the documentation quotes them.

#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/game_server.rs"]
mod game_server;
#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/marketplace.rs"]
mod marketplace;
#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/tokens.rs"]
mod tokens;
#[expect(dead_code, reason = "main runs only in the example's own binary")]
#[path = "../../../client/examples/tutorial.rs"]
mod tutorial;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::Transaction;

use crate::fixture::{Fixture, with_timeout};

fn remove_indentation(text: &str) -> String {
    text.lines().map(str::trim).collect::<Vec<_>>().join("\n")
}

#[test]
fn quotes_only_code_from_the_examples() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut examples = String::new();
    for entry in fs::read_dir(root.join("crates/client/examples"))? {
        examples += &remove_indentation(&fs::read_to_string(entry?.path())?);
    }
    for page in ["docs/guides/tutorial.md", "docs/reference/rust-sdk.md"] {
        let text = fs::read_to_string(root.join(page))?;
        let blocks: Vec<_> =
            text.split("```").filter_map(|part| part.strip_prefix("rust\n")).collect();
        assert!(!blocks.is_empty(), "{page} has no Rust code");
        for block in blocks {
            assert!(
                examples.contains(&remove_indentation(block)),
                "no example has this code of {page}:\n{block}"
            );
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn completes_the_tutorial_although_its_executor_is_killed() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let kill_executor = async {
        loop {
            let delegations = client.list_delegations().await?;
            if let Some(info) = delegations.iter().find(|info| info.committed_sequence > 1) {
                let executor =
                    fixture.cluster.find_node(&info.executor).expect("the executor exists");
                return fixture.cluster.kill_node(executor);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let (played, killed) =
        with_timeout(async { tokio::join!(tutorial::play_match(client, 40), kill_executor) }).await;
    killed.and(played.map_err(Into::into))?;
    assert_eq!(fixture.read_integer("wallet/ann").await?, 90);
    assert_eq!(fixture.read_integer("wallet/bob").await?, 110);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn runs_the_game_server_marketplace_and_token_examples() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    client.write(Transaction::new().add("wallet/bob", 205)).await?;
    with_timeout(game_server::run_matches(client, "1")).await?;
    with_timeout(game_server::run_matches(client, "1")).await?;
    assert_eq!(fixture.read_integer("match/1/0/clock").await?, 30);
    assert_eq!(fixture.read_integer("wallet/bob").await?, 5);

    client.write(Transaction::new().put("sword", "ann").add("bob", 30).add("eve", 30)).await?;
    let sellers_match = client.delegate("ann's match").keys(["ann"]).await?;
    let sell = |buyer| client.write(marketplace::create_sale("sword", "ann", buyer, 30));
    let (sale_to_bob, sale_to_eve) = tokio::join!(sell("bob"), sell("eve"));
    assert_ne!(sale_to_bob.is_ok(), sale_to_eve.is_ok());
    client.write(Transaction::new().put("item/sword", "wallet/ann").add("wallet/bob", 30)).await?;
    marketplace::trade_sword(client, &sellers_match).await?;
    let records = client.read(["wallet/bob", "item/sword"]).await?;
    assert_eq!(records.get_integer("wallet/bob"), Some(25));
    assert_eq!(records.get_value("item/sword"), Some(&b"wallet/ann"[..]));
    sellers_match.finish(Transaction::new()).await?;
    assert_eq!(fixture.read_integer("ann").await?, 30);

    with_timeout(tokens::share_match(client, &fixture.create_keyless_client()?)).await?;
    assert_eq!(fixture.read_integer("duel/ann").await?, 1);
    Ok(())
}
