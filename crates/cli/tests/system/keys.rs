//! Keys that enter and leave a live delegation.

use anyhow::Result;
use futures_util::FutureExt;
use leasehold_client::{
    Delegation, Event, EventStream, ReadOptions, Rule, State, TokenOptions, Transaction,
};
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::{AdditionStatus, Answer, KeySet, Query};
use serde_json::json;
use tokio::time::timeout;

use crate::command_line::Cli;
use crate::support::*;

#[test]
fn adds_and_releases_keys_and_owns_a_prefix_on_the_command_line() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_json("put --integer wallet 100 m/old 1");
        let number = cli.run_json("delegate player --prefix m/")["number"].clone();
        cli.assert_fails("put m/absent 1", "delegated", "m/absent");
        cli.assert_fails("delegate --prefix m/unit/", "delegated", "m/unit/");
        cli.assert_fails(&format!("apply {number} --put item=early"), "invalid", "item");

        let added =
            cli.run_json(&format!("add-keys {number} item purse --transfer wallet purse 30"));
        assert_eq!(added["keys"], json!(["player", "item", "m/old", "purse"]));
        assert_eq!(added["prefixes"], json!(["m/"]));
        cli.assert_fails(
            &format!("add-keys {number} purse --transfer wallet purse 30"),
            "delegated",
            "purse",
        );
        cli.run_json(&format!("apply {number} --put item=sword m/unit=archer --delete m/old"));
        cli.assert_fails(&format!("release-keys {number} m/unit"), "invalid", "prefix");
        cli.run_json(&format!("release-keys {number} item purse"));
        cli.run_json("put --transfer purse wallet 5 --expect item=sword");
        assert_eq!(system.client.read(["wallet"]).await?.get_integer("wallet"), Some(75));
        assert_eq!(
            cli.run_json(&format!("delegation {number}"))["keys"],
            json!(["player", "m/unit"])
        );

        cli.run_json(&format!("undelegate {number}"));
        cli.assert_fails(&format!("add-keys {number} late"), "stale_delegation", "finished");
        cli.run_json("put m/absent 1 --expect m/unit=archer");
        Ok(())
    });
}

#[test]
fn add_keys_succeeds_only_when_a_checkpoint_has_the_addition() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["ann"]).await?;
        game.add_keys(["cy"]).await?;
        let query = Query::Addition { delegation: game.get_number(), addition: 1 };
        let (_, answer) = system.client.query(query, ReadOptions::default()).await?;
        assert_eq!(answer, Answer::Addition(AdditionStatus::Applied));
        Ok(())
    });
}

#[test]
fn join_that_has_committed_is_not_refused_after_the_release_of_its_key() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["ann"]).await?;
        // The call is polled only until it has submitted its request, so the release precedes its read.
        let mut addition = game.add_keys(["cy"]).into_future();
        assert!((&mut addition).now_or_never().is_none());
        let find_key = async || Ok(game.read().await?.key_table.find_key("cy"));
        wait_until("the added key", find_key).await?;
        game.release_keys(["cy"]).await?;
        assert_eq!(get_error_code(addition.await), "outcome_unknown");
        Ok(())
    });
}

#[test]
fn repeated_join_gets_already_added_before_the_release_of_its_key_commits() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["ann"]).await?;
        for key in ["bob", "cy", "dan"] {
            game.add_keys([key]).request_id(key).await?;
            game.apply(Transaction::new().release(key)).await?;
            assert_eq!(get_error_code(game.add_keys([key]).request_id(key).await), "already_added");
        }
        Ok(())
    });
}

#[test]
fn repeated_join_on_an_outdated_handle_gets_already_added() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["ann"]).await?;
        for (slot, key) in (1..).zip(["bob", "cy", "dan"]) {
            let other = system.client.attach("match").slot(slot).await?;
            game.add_keys([key]).request_id(key).await?;
            game.apply(Transaction::new().release(key)).await?;
            assert_eq!(
                get_error_code(other.add_keys([key]).request_id(key).await),
                "already_added"
            );
        }
        Ok(())
    });
}

/// Applies a subscriber's updates until its state equals the executor's.
async fn follow_updates(
    events: &mut EventStream,
    state: &mut State,
    game: &Delegation,
) -> Result<()> {
    let expected = game.read().await?;
    while (state.sequence, &state.keys) != (expected.sequence, &expected.keys) {
        if let (_, Event::Update(update)) = timeout(TIMEOUT, events.next_event()).await? {
            state.apply_update(&update)?;
        }
    }
    assert_eq!(state.values, expected.values);
    assert!(state.keys.iter().all(|key| state.get_version(key) == expected.get_version(key)));
    Ok(())
}

#[test]
fn token_holder_follows_and_writes_the_keys_that_come_and_go() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["ann", "pot"]).prefix("unit/").await?;
        let units = KeySet::from_prefix("unit/cy/");
        let rules =
            [Rule::put("cy"), Rule::put(units.clone()), Rule::delete(units), Rule::release("cy")];
        let token = game.issue_token(1, &TokenOptions::from_rules(rules))?;
        let mut events = system.client.create_event_stream();
        let player = system.client.join(&token).subscribe().events(&events, 0).await?;
        let mut state = player.get_snapshot().clone();
        let put = |key: &str| player.apply(Transaction::new().put(key, "value"));
        assert_eq!(get_error_code(put("cy").await), "invalid");

        let large = Transaction::new().put("large", [7; MAX_RECORD_BYTES]);
        game.add_keys(["large", "cy"]).transaction(large).await?;
        follow_updates(&mut events, &mut state, &game).await?;
        // The release of an original key shifts the indexes of all others.
        game.release_keys(["ann"]).await?;
        for key in ["cy", "unit/cy/1", "unit/cy/2"] {
            put(key).await?;
        }
        for key in ["pot", "large", "unit/ann/1"] {
            assert_eq!(get_error_code(put(key).await), "unauthorized", "{key}");
        }
        assert_eq!(get_error_code(player.release_keys(["pot"]).await), "unauthorized");
        let flood =
            (0..500).fold(Transaction::new(), |all, i| all.put(format!("unit/cy/x{i}"), ""));
        assert_eq!(get_error_code(player.apply(flood).await), "too_large");
        player
            .apply(Transaction::new().delete("unit/cy/1").release("cy"))
            .await?
            .committed()
            .await?;
        follow_updates(&mut events, &mut state, &game).await?;
        assert!(state.keys.iter().eq(["pot", "large", "unit/cy/2"]));

        let last =
            Transaction::new().add("pot", 5).credit("pot", "treasury", 5).delete("unit/cy/2");
        game.finish(last.add("unit/a", 2).credit("unit/a", "treasury", 1)).await?;
        let records = system.client.read(["treasury", "cy", "unit/cy/2"]).await?;
        assert_eq!(records.get_integer("treasury"), Some(6));
        assert_eq!(
            ["cy", "unit/cy/2"].map(|key| records.get_value(key)),
            [Some(&b"value"[..]), None]
        );
        Ok(())
    });
}

#[test]
fn token_holder_sees_only_its_readable_records() {
    run_system(keep_defaults, async |system| {
        let keys = ["ann/hand", "cy/hand"];
        let game = system.client.delegate("match").keys(keys).prefix("unit/").await?;
        let put_all = |keys: &[&str], value: &str| {
            keys.iter().fold(Transaction::new(), |all, key| all.put(key, value))
        };
        game.apply(put_all(&["ann/hand", "cy/hand", "unit/ann/1", "unit/cy/1"], "first")).await?;
        let prefixes = vec!["cy/".to_owned(), "unit/cy/".to_owned()];
        let readable = Some(KeySet { keys: Vec::new(), prefixes });
        let options = TokenOptions {
            readable,
            is_filter_only: true,
            ..TokenOptions::from_rules([Rule::put("cy/hand")])
        };
        let events = system.client.create_event_stream();
        let token = game.issue_token(1, &options)?;
        let player = system.client.join(&token).subscribe().events(&events, 0).await?;
        let mut state = player.get_snapshot().clone();
        assert!(state.keys.iter().eq(["ann/hand", "cy/hand", "unit/cy/1"]));
        assert!(state.values.iter().eq([None, Some(&b"first"[..]), Some(b"first")]));

        let items = ["ann/item", "cy/item", "ann/coin"];
        game.add_keys(items).transaction(put_all(&items, "added")).await?;
        game.release_keys(["ann/hand", "ann/coin"]).await?;
        game.add_keys(["ann/hand"]).await?;
        let spawn = put_all(&["unit/ann/2", "ann/hand", "unit/cy/2", "ann/item"], "second");
        game.apply(spawn.delete("unit/ann/1").delete("unit/cy/1").add("unit/cy/3", 1)).await?;
        for guard in [
            Transaction::new().expect_value("ann/hand", "second"),
            Transaction::new().expect_absent("unit/ann/2"),
        ] {
            assert_eq!(get_error_code(player.apply(guard).await), "unauthorized");
        }
        player.apply(put_all(&["cy/hand"], "own").expect_value("cy/item", "added")).await?;
        let expected = player.read().await?;
        while state.sequence != expected.sequence {
            if let (_, Event::Update(update)) = timeout(TIMEOUT, events.next_event()).await? {
                state.apply_update(&update)?;
            }
        }
        for state in [&state, &expected] {
            assert!(state.keys.iter().eq([
                "ann/hand",
                "cy/hand",
                "cy/item",
                "unit/cy/2",
                "unit/cy/3"
            ]));
            let values = [None, Some(&b"own"[..]), Some(b"added"), Some(b"second")];
            assert!(state.values.iter().take(4).eq(values));
        }
        Ok(())
    });
}

#[test]
fn replays_onto_added_keys_after_a_crash_and_keeps_them_in_a_drain() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        let builder = system.client.delegate("match").keys(["ann"]).prefix("unit/").replay(true);
        let interval = std::time::Duration::from_secs(600);
        let game = builder.executor(EXECUTORS[0].to_string()).checkpoint_interval(interval).await?;
        // The addition stays pending, so the replay crosses it.
        interceptor.set_policy(Policy::DropCheckpoints);
        game.apply(Transaction::new().add("unit/1", 1)).await?;
        let addition = game.add_keys(["cy"]).transaction(Transaction::new().add("cy", 10));
        let addition = tokio::spawn(addition.into_future());
        let state = wait_until("the added key", async || {
            Ok(Some(game.read().await?).filter(|state| state.get_version("cy").is_some()))
        })
        .await?;
        let guarded = Transaction::new().expect_version("cy", state.get_version("cy").unwrap());
        game.apply(guarded.transfer("cy", "unit/1", 3)).await?;
        let guarded = Transaction::new()
            .expect_version("unit/1", game.read().await?.get_version("unit/1").unwrap());
        let applied = game.apply(guarded.transfer("unit/1", "ann", 2)).await?;
        system.kill_node(EXECUTORS[0])?;
        game.request_checkpoint();
        wait_until("the successor", async || {
            Ok((game.get_number() != applied.delegation).then_some(()))
        })
        .await?;
        game.request_checkpoint();
        let first_number = applied.delegation;
        assert_ne!(timeout(TIMEOUT, applied.committed()).await??.delegation, first_number);
        timeout(TIMEOUT, addition).await???;

        let old_lease = system.find_lease(EXECUTORS[1]).await?;
        interceptor.set_policy(Policy::Forward);
        system.restart_node(EXECUTORS[0])?;
        wait_until("a second lease", async || system.find_lease(EXECUTORS[0]).await.map(Some))
            .await?;
        game.add_keys(["dee"]).await?;
        system.drain_node(EXECUTORS[1])?;
        system.wait_for_exit(EXECUTORS[1], TIMEOUT)?;
        game.apply(Transaction::new().transfer("cy", "dee", 1).release("cy"))
            .await?
            .committed()
            .await?;
        assert_ne!(game.get_placement().assignment.lease, old_lease.id);
        let keys = ["ann", "cy", "dee", "unit/1"];
        let records = system.client.read(keys).await?;
        assert_eq!(keys.map(|key| records.get_integer(key).unwrap()), [2, 6, 1, 2]);
        assert!(records.iter().all(|record| record.delegation.is_none() == (record.key == "cy")));
        Ok(())
    });
}
