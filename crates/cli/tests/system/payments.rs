//! Fees that must not be stranded or paid twice.

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use leasehold_client::{Client, Error, Transaction};
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::RESUMABLE_BLOCKS;
use serde_json::json;

use crate::command_line::Cli;
use crate::support::*;

async fn read_balances<const N: usize>(client: &Client, keys: [&str; N]) -> Result<[u64; N]> {
    let records = client.read(keys).await?;
    Ok(keys.map(|key| records.get_integer(key).unwrap_or(0)))
}

#[test]
fn a_dropped_client_returns_the_fee_of_its_cancelled_delegate() {
    run_system(keep_defaults, async |system| {
        let reader = &system.client;
        reader.write(Transaction::new().add("wallet", 100)).await?;
        let client = system.create_client("client")?;
        let delegate = client.delegate("match").keys(["pool"]).fee("wallet", "pool", 10);
        assert!(delegate.into_future().now_or_never().is_none());
        assert!(client.has_cancelled_delegations());
        drop(client);
        for expected in [90, 100] {
            let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
            while read_balances(reader, ["wallet"]).await? != [expected] {
                assert!(tokio::time::Instant::now() < deadline, "the wallet never had {expected}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    });
}

#[test]
fn a_client_leaves_the_match_that_a_repetition_on_another_client_has_received() {
    run_system(keep_defaults, async |system| {
        let reader = &system.client;
        reader.write(Transaction::new().add("wallet", 100)).await?;
        let delegate =
            |client: &Client| client.delegate("match").keys(["pool"]).fee("wallet", "pool", 10);
        let first = system.create_client("client")?;
        assert!(delegate(&first).into_future().now_or_never().is_none());
        wait_until("the fee is paid", async || {
            Ok((read_balances(reader, ["wallet"]).await? == [90]).then_some(()))
        })
        .await?;
        // Its handle closes without a transaction, as after issuing tokens.
        let number = delegate(&system.create_client("client")?).await?.get_number();
        first.wait_for_cancelled_delegations().await;
        assert!(!first.has_cancelled_delegations());
        assert_eq!(reader.get_delegation(number).await?.end, None);
        Ok(())
    });
}

#[test]
fn late_joiner_pays_into_the_pool_once_and_is_refunded_if_declined() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_json("put --integer ann 100 bob 100");
        let delegate = "delegate pool note --name match --standby --fee ann pool 10";
        let number = cli.run_json(delegate)["number"].clone();
        assert_eq!(cli.run_json(delegate)["number"], number);
        cli.assert_fails(&delegate.replace("10", "11"), "name_conflict", "terms");
        cli.assert_fails(&delegate.replace(" --standby", ""), "name_conflict", "terms");

        let join = format!("add-keys {number} seat --fee bob pool 10");
        cli.run_json(&join);
        cli.run_json(&join);
        cli.run_json(&format!("release-keys {number} seat"));
        cli.assert_fails(&join, "already_added", "request_id");
        assert_eq!(read_balances(&system.client, ["bob", "pool"]).await?, [90, 20]);
        cli.run_json(&format!("{join} --request-id again"));

        cli.run_json(&format!("apply {number} --put note=short"));
        let declined = format!("add-keys {number} stake --fee bob stake 5 --fee bob note 1");
        cli.assert_fails(&declined, "join_refunded", "refunded");
        assert_eq!(read_balances(&system.client, ["bob", "pool", "stake"]).await?, [80, 30, 0]);

        cli.run_json("put --credit ann pool 1");
        let revoked = cli.run_json(&format!("revoke {number}"));
        let (_, end) = system.wait_for_end(serde_json::from_value(number.clone())?).await?;
        let http = system.create_http(NodeId::Ledger(0));
        let record = &http.get_json("/v1/records?key=pool")?["records"][0];
        assert_eq!(
            json!([record["held_reason"], record["held_by"], record["held_until_height"]]),
            json!(["resumable", number, end.height + RESUMABLE_BLOCKS]),
            "{revoked}"
        );
        assert!(cli.run_text("get pool").contains("can be resumed"));
        cli.run_json(&format!("close {number}"));
        assert_eq!(read_balances(&system.client, ["ann", "bob", "pool"]).await?, [99, 100, 1]);
        Ok(())
    });
}

#[test]
fn join_on_a_closed_handle_is_refused_before_it_pays() {
    run_system(keep_defaults, async |system| {
        let client = &system.client;
        client.write(Transaction::new().add("wallet", 100)).await?;
        let detached = client.delegate("match").keys(["pool"]).await?;
        detached.detach();
        let displaced = client.attach("match").slot(1).await?;
        let _holder = client.attach("match").slot(1).await?;
        displaced.wait_until_closed().await;
        for (handle, expected_code) in [(detached, "invalid"), (displaced, "displaced")] {
            let result = handle.add_keys(["seat"]).fee("wallet", "pool", 10).await;
            assert_eq!(get_error_code(result), expected_code);
        }
        client.write(Transaction::new().transfer("wallet", "seat", 100)).await?;
        Ok(())
    });
}

#[test]
fn join_that_a_finish_overtakes_is_refunded() {
    run_system(keep_defaults, async |system| {
        let client = &system.client;
        client.write(Transaction::new().add("bob", 100)).await?;
        // Both requests reach one block, in which the ledger runs the join before the checkpoint.
        for attempt in 0.. {
            let (pool, seat) = (format!("pool/{attempt}"), format!("seat/{attempt}"));
            let game = client.delegate(&pool).keys([&pool]).await?;
            let join = game.add_keys([&seat]).fee("bob", &pool, 10).fee("bob", &seat, 1);
            let (joined, finished) =
                tokio::join!(join.into_future(), game.finish(Transaction::new()));
            finished?;
            let code = get_error_code(joined);
            assert_eq!(read_balances(client, ["bob", &pool, &seat]).await?, [100, 0, 0]);
            if code == "join_refunded" {
                break;
            }
            assert!(code == "stale_delegation" && attempt < 20, "{code}");
        }
        Ok(())
    });
}

#[test]
fn delegate_that_expires_during_an_outage_pays_no_fee_afterwards() {
    run_system(keep_defaults, async |system| {
        let client = &system.client;
        client.write(Transaction::new().add("ann", 100)).await?;
        system.kill_nodes(&Vec::from_iter(system.list_ledgers()))?;
        let builder = client.delegate("match").keys(["pool"]).fee("ann", "pool", 10);
        let mut delegate = builder.into_future();
        assert!((&mut delegate).now_or_never().is_none());
        // As the timeout of `leasehold_call` does.
        client.expire_dropped_submission(|| drop(delegate));
        system.list_ledgers().try_for_each(|node| system.restart_node(node))?;
        // A request that was still queued or pending would precede this one.
        wait_until("a later delegation", async || {
            Ok(Some(client.delegate("later").keys(["other"]).await?))
        })
        .await?;
        system.wait_for_blocks(5).await?;
        assert_eq!(read_balances(client, ["ann", "pool"]).await?, [100, 0]);
        Ok(())
    });
}

#[test]
fn delegate_whose_executor_dies_before_the_open_resumes_or_refunds() {
    run_system(keep_defaults, async |system| {
        let client = &system.client;
        client.write(Transaction::new().add("ann", 100)).await?;
        let delegate = |client: &Client, name: &str, executor| {
            let builder = client.delegate(name).keys([name]).fee("ann", name, 10);
            builder.placement(require_executor(executor))
        };
        system.wait_for_blocks(1).await?;
        system.kill_node(EXECUTORS[0])?;
        let game = delegate(client, "first", EXECUTORS[0]).await?;
        assert_eq!(game.get_placement().executor, EXECUTORS[1].to_string());
        game.finish(Transaction::new().credit("first", "ann", 9)).await?;

        // No other executor is left.
        system.kill_node(EXECUTORS[1])?;
        let result =
            delegate(&client.with_timeout(Duration::from_secs(12)), "second", EXECUTORS[1]).await;
        assert!(matches!(result, Err(Error::Ended(_))), "{result:?}");
        assert_eq!(read_balances(client, ["ann", "second"]).await?, [99, 0]);
        Ok(())
    });
}

#[test]
fn temporary_records_survive_a_failover_and_end_with_the_match() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_json("put --integer ann 100 old/1 1");
        cli.assert_fails("delegate --temporary old/", "invalid", "old/1");
        let delegate = "delegate --prefix m/unit/ --temporary m/ --standby --fee ann m/pool 10";
        cli.assert_fails(delegate, "invalid", "remainder");
        let game = cli.run_json(&format!("{delegate} --remainder m/pool treasury"));
        assert_eq!(
            json!([game["prefixes"], game["temporary"], game["remainders"]]),
            json!([["m/"], ["m/"], { "m/pool": "treasury" }])
        );
        let number = &game["number"];
        cli.run_json(&format!("add-keys {number} seat --fee ann m/pool 5"));
        cli.run_json(&format!("apply {number} --put m/unit/1=longer-than-a-balance"));
        let show = || cli.run_json(&format!("delegation {number}"));
        wait_until("a standby", async || Ok(show()["standby"].is_string().then_some(()))).await?;
        let primary = system.find_node(game["executor"].as_str().unwrap()).unwrap();
        system.kill_node(primary)?;
        let transfer = format!("apply {number} --transfer m/pool m/unit/1 1");
        cli.assert_fails(&transfer, "invalid", "temporary");
        cli.assert_fails("put --credit ann m/unit/1 1", "invalid", "temporary");

        cli.run_json(&format!("undelegate {number} --credit m/pool bob 12"));
        assert!(system.client.list_records("m/", None, 10).await?.records.keys.is_empty());
        assert_eq!(read_balances(&system.client, ["ann", "bob", "treasury"]).await?, [85, 12, 3]);
        Ok(())
    });
}
