//! A join that has committed when its delegation finishes. Each test polls the call by hand, which
//! fixes the order of its steps and the finish. `payments.rs` has the join that the finish overtakes.

use anyhow::Result;
use futures_util::FutureExt;
use leasehold_client::{AdditionBuilder, Client, Delegation, Transaction};

use crate::support::*;

async fn start_game(client: &Client) -> Result<Delegation> {
    client.write(Transaction::new().add("wallet", 100)).await?;
    Ok(client.delegate("match").keys(["pool"]).await?)
}

fn create_join(game: &Delegation) -> AdditionBuilder {
    game.add_keys(["seat"]).fee("wallet", "pool", 10).fee("wallet", "seat", 1)
}

/// Returns the call once its receipt has arrived and the executor has its key. It has read no state.
async fn submit_join(
    client: &Client,
    game: &Delegation,
) -> Result<<AdditionBuilder as IntoFuture>::IntoFuture> {
    let mut join = create_join(game).into_future();
    assert!((&mut join).now_or_never().is_none());
    wait_until("the added key", async || Ok(game.read().await?.key_table.find_key("seat"))).await?;
    // The receipt of a later block follows that of the join.
    for _ in 0..2 {
        client.write(Transaction::new().add("barrier", 1)).await?;
    }
    Ok(join)
}

async fn assert_paid_once(client: &Client) -> Result<()> {
    let keys = ["wallet", "pool", "seat"];
    let records = client.read(keys).await?;
    assert_eq!(keys.map(|key| records.get_integer(key)), [89, 10, 1].map(Some));
    assert!(records.iter().all(|record| record.delegation.is_none()));
    Ok(())
}

#[test]
fn join_that_has_read_its_key_succeeds_after_a_finish() {
    run_system(keep_defaults, async |System { client, .. }| {
        let game = start_game(client).await?;
        let mut join = submit_join(client, &game).await?;
        // This poll requests a state, which arrives no later than that of the next read.
        assert!((&mut join).now_or_never().is_none());
        game.read().await?;
        game.finish(Transaction::new()).await?;
        assert_eq!(join.await?.get_integer("seat"), Some(1));
        assert_paid_once(client).await
    });
}

#[test]
fn first_join_that_has_read_no_state_reports_its_payment_after_a_finish() {
    run_system(keep_defaults, async |System { client, .. }| {
        let game = start_game(client).await?;
        let join = submit_join(client, &game).await?;
        game.finish(Transaction::new()).await?;
        let error = join.await.expect_err("no state has the key");
        assert_eq!(error.get_code(), "outcome_unknown");
        assert!(error.to_string().contains("joined and paid"), "{error}");
        assert_paid_once(client).await
    });
}

#[test]
fn repeated_join_gets_already_added_beside_and_after_a_finish() {
    run_system(keep_defaults, async |System { client, .. }| {
        let game = start_game(client).await?;
        create_join(&game).await?;
        let repetition = submit_join(client, &game).await?;
        game.finish(Transaction::new()).await?;
        assert_eq!(get_error_code(repetition.await), "already_added");
        assert_eq!(get_error_code(create_join(&game).await), "already_added");
        assert_paid_once(client).await
    });
}
