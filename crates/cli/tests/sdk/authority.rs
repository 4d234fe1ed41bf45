//! Tokens and administrators, through the SDK and the command line.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_client::protocol::{AbandonCause, Continuation, Outcome};
use leasehold_client::{Client, Error, Rule, TokenOptions, Transaction};
use leasehold_cluster::NodeId;
use serde_json::Value;

use crate::fixture::{Fixture, LONG_INTERVAL, assert_error_code, create_increment, with_timeout};

/// Returns the JSON that the command prints. `line` is split at each space.
fn run_command(fixture: &Fixture, principal: &str, line: &str) -> Result<Value> {
    let output = Command::new(env!("CARGO_BIN_EXE_leasehold"))
        .args(line.split(' '))
        .arg("--json")
        .env("LEASEHOLD_PROFILE", fixture.cluster.get_profile_path(principal))
        .output()?;
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_tokens_between_the_sdk_and_the_command_line() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 1)?;
    let entry = Transaction::new().add("wallet", 5);
    let game = fixture
        .client
        .delegate("match")
        .keys(["wallet", "pool", "unit"])
        .transaction(entry)
        .await?;
    let run = |principal, line: &str| run_command(&fixture, principal, line);
    assert_eq!(run("client", "token 1 --slot 1")?["error"]["code"], "invalid");

    let issued = run("client", "token 1 --slot 1 --transfer wallet pool")?;
    let guest = fixture.create_keyless_client()?;
    let player = guest.join(issued["token"].as_str().expect("a token is text")).await?;
    player.apply(Transaction::new().transfer("wallet", "pool", 2)).await?;
    let reverse = Transaction::new().transfer("pool", "wallet", 2);
    assert_error_code(player.apply(reverse).await, "unauthorized");
    let issued = run("client", "token 1 --observer")?;
    let observer = guest.join(issued["token"].as_str().expect("a token is text")).await?;
    assert_eq!(observer.get_snapshot().get_integer("pool"), Some(2));

    // The administrator's key has no rights on the executor, so only the token counts.
    let token = game.issue_token(2, &TokenOptions::from_rules([Rule::put("unit")]))?;
    assert_eq!(run("admin", &format!("apply 1 --token {token} --put unit=a"))?["state"], "applied");
    for line in ["apply 1 --put wallet=a", "undelegate 1"] {
        let result = run("admin", &format!("{line} --token {token}"))?;
        assert_eq!(result["error"]["code"], "unauthorized", "{line}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delays_what_exceeds_a_tokens_rate_and_applies_it_once() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 1)?;
    let game = fixture.client.delegate("match").keys(["count"]).await?;
    let token = game.issue_token(1, &TokenOptions::from_rules([Rule::increase("count")]))?;
    let start = Instant::now();
    for _ in 0..2 {
        let player = fixture.create_keyless_client()?.join(&token).await?;
        let pending: Vec<_> = (0..500).map(|_| player.apply(create_increment("count"))).collect();
        for applied in pending {
            with_timeout(applied).await?;
        }
    }
    // The burst covers one connection's transactions, and the rate is 250 per second.
    assert!(start.elapsed() > Duration::from_millis(1990), "{:?}", start.elapsed());
    assert_eq!(game.read().await?.get_integer("count"), Some(1000));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lets_an_administrator_take_records_from_an_owner_that_resumes() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 1)?;
    let client = &fixture.client;
    let century = Duration::from_secs(100 * 365 * 86_400);
    assert_error_code(client.delegate("long").keys(["a"]).duration(century).await, "too_large");
    let delegate =
        |key| client.delegate(key).keys([key]).checkpoint_interval(LONG_INTERVAL).auto_resume(true);
    let (reclaimed, reverted, withdrawn) =
        (delegate("a").await?, delegate("b").await?, delegate("c").await?);
    assert_error_code(reclaimed.extend(century).await, "too_large");

    let applied = reclaimed.apply(create_increment("a")).await?;
    let ended = run_command(&fixture, "admin", &format!("revoke {}", reclaimed.get_number()))?;
    assert_eq!((&ended["state"], &ended["resumable"]), (&"returned".into(), &false.into()));
    with_timeout(applied.committed()).await?;
    let Error::Ended(info) = with_timeout(reclaimed.wait_until_closed()).await else {
        panic!("the handle must report the end");
    };
    let expected = Continuation::Terminal(Outcome::Abandoned(AbandonCause::Reclaimed));
    assert_eq!(info.end.as_ref().map(|end| &end.continuation), Some(&expected));
    client.write(create_increment("a")).await?;

    let administrator = Client::new(&fixture.cluster.get_principal_profile("admin")?)?;
    let withdrawal = leasehold_protocol::PrincipalChange::Withdraw("write:".parse()?);
    let grant = leasehold_protocol::PrincipalChange::Grant("write:b".parse()?);
    administrator.administer("client", vec![grant, withdrawal]).await?;
    assert_eq!(with_timeout(withdrawn.wait_until_closed()).await.get_code(), "unauthorized");

    let lost = reverted.apply(create_increment("b")).await?;
    fixture.cluster.kill_node(NodeId::Executor(0))?;
    administrator.revoke(reverted.get_number()).await?;
    assert_error_code(with_timeout(lost.committed()).await, "rolled_back");
    Ok(())
}
