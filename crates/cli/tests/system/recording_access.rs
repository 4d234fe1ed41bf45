//! Who reads which part of a recording, and when.

use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_client::{
    Client, Delegation, RecordingFrame, RecordingOptions, TokenOptions, Transaction,
};
use leasehold_config::Profile;
use leasehold_net::Connector;
use leasehold_protocol::wire::{LedgerRequest, NodeOperation};
use leasehold_protocol::{Access, Error, Height, Token, format_token};
use leasehold_rpc::NodeConnection;
use tokio::time::sleep;

use crate::archives::ARCHIVES;
use crate::command_line::Cli;
use crate::recordings::{add_archives, read_frames};
use crate::support::*;

const RACE_PROGRAM: &[u8] = include_bytes!("../../../program/examples/race.wasm");

fn sign_token(
    system: &System,
    principal: &str,
    access: Access,
    valid_until_height: Height,
) -> Result<String> {
    let (key, chain_id) = (system.load_key(principal)?, system.get_profile().chain_id);
    let token = Token { chain_id, signer: key.get_public_key(), valid_until_height, access };
    Ok(format_token(&token.sign(&key)))
}

fn list_sequences(frames: &[RecordingFrame]) -> Vec<u64> {
    frames.iter().map(|frame| frame.sequence.0).collect()
}

#[test]
fn a_deployment_without_an_archive_refuses_the_term() {
    run_system(keep_defaults, async |system| {
        Cli::new(system).assert_fails("delegate score --record", "invalid", "needs an archive");
        system.client.write(Transaction::new().put("score", "free")).await?;
        Ok(())
    });
}

#[test]
fn a_filtered_token_reads_its_records_and_inputs_since_its_slots_reset() {
    run_system(add_archives, async |system| {
        let (client, anonymous) =
            (&system.client, Client::new(&Profile { key: None, ..system.get_profile() })?);
        let hash = client.deploy_program(RACE_PROGRAM).await?;
        let builder = client.delegate("race").keys(["ann", "bob"]).private("ann").private("bob");
        let game = builder.program(hash, None).record(true).standby(true).slot(2).await?;
        let issue_token = |game: &Delegation, slot, key: &str| {
            game.issue_token(
                slot,
                &TokenOptions { readable: Some(key.into()), ..TokenOptions::for_calls() },
            )
        };
        let tokens = [issue_token(&game, 0, "ann")?, issue_token(&game, 1, "bob")?];
        for token in &tokens {
            anonymous.join(token).await?.call(b"roll").await?.committed().await?;
        }
        let all = read_frames(client, "race").await?;
        let calls =
            Vec::from_iter(all.iter().filter_map(|frame| {
                Some((frame.update.as_ref()?.writer?, frame.input.as_deref()?))
            }));
        assert_eq!(calls, [(0, &b"roll"[..]), (1, b"roll")]);
        assert!(all.last().unwrap().state.iter().all(|(_, value)| value.is_some()));

        let check_bob = |frames: &[RecordingFrame], all: &[RecordingFrame]| {
            assert_eq!(list_sequences(frames), list_sequences(all));
            for (frame, whole) in frames.iter().zip(all) {
                assert_eq!(
                    (frame.state.get_value("ann"), frame.state.get_value("bob")),
                    (None, whole.state.get_value("bob"))
                );
                let is_own = frame.update.as_ref().is_some_and(|update| update.writer == Some(1));
                assert_eq!(
                    (frame.input.as_ref(), frame.missed_count),
                    (whole.input.as_ref().filter(|_| is_own), 0)
                );
            }
        };
        let old_holder = anonymous.with_token(&tokens[1])?;
        check_bob(&read_frames(&old_holder, "").await?, &all);
        let observer = anonymous.with_token(game.issue_private_observer_token(TIMEOUT)?)?;
        assert_eq!(read_frames(&observer, "race").await?, all);

        // The state at the reset has only the previous player's values, so it is not served.
        game.reset_slot(1, None).await?;
        anonymous.join(&tokens[0]).await?.call(b"roll").await?.committed().await?;
        let token = issue_token(&game, 1, "bob")?;
        anonymous.join(&token).await?.call(b"roll").await?.committed().await?;
        assert_eq!(get_error_code(read_frames(&old_holder, "race").await), "unauthorized");
        let (reset_position, all) = (all.len() - 1, read_frames(client, "race").await?);
        check_bob(
            &read_frames(&anonymous.with_token(&token)?, "race").await?,
            &all[reset_position + 1..],
        );

        let (origin, height) = (game.get_number(), client.get_height().await?);
        let other = client.delegate("other").keys(["other"]).await?;
        let with_token = |principal, access, height| -> Result<_> {
            Ok(anonymous.with_token(sign_token(system, principal, access, height)?)?)
        };
        for (reader, name, code) in [
            (anonymous.clone(), "race", "unauthorized"),
            (observer, "other", "unauthorized"),
            (with_token("client", Access::Observer { origin }, height - 1)?, "", "unauthorized"),
            (with_token("admin", Access::Observer { origin }, Height::MAX)?, "", "unauthorized"),
            (anonymous.with_token(other.issue_observer_token(TIMEOUT)?)?, "race", "not_found"),
            (system.create_client("executor")?, "race", "not_found"),
            (client.clone(), "other", "not_found"),
        ] {
            assert_eq!(get_error_code(read_frames(&reader, name).await), code, "{name:?}");
        }

        // Neither transfer is open to an owner or an administrator.
        let profile = system.get_profile();
        for operation in [NodeOperation::UploadRecordings, NodeOperation::CopyRecordings] {
            for principal in ["client", "admin"] {
                let mut connection = NodeConnection::open(
                    &Connector::new(None),
                    &profile.archives[0],
                    profile.chain_id,
                )
                .await?;
                let request = LedgerRequest::sign_operation(
                    &system.load_key(principal)?,
                    &connection.nonce,
                    operation,
                );
                let error = connection.send_request(&request).await.unwrap_err();
                assert_eq!(error.downcast::<Error>()?.get_code(), "unauthorized");
            }
        }
        Ok(())
    });
}

#[test]
fn a_delayed_token_reads_nothing_younger_than_its_delay() {
    const DELAY: Duration = Duration::from_secs(6);
    run_system(add_archives, async |system| {
        let start_time = Instant::now();
        let game = system.client.delegate("match").keys(["count", "noise"]).record(true).await?;
        let delay_ms = (DELAY.as_millis() as u32).try_into()?;
        let access = Access::DelayedObserver { origin: game.get_number(), delay_ms };
        let spectator =
            system.client.with_token(sign_token(system, "client", access, Height::MAX)?)?;
        assert_eq!(read_frames(&spectator, "match").await?, []);
        let options = RecordingOptions { follow: true, ..Default::default() };
        let mut recording = spectator.read_recording_with_options("match", options);
        let follower = tokio::spawn(async move {
            let mut arrival_times = Vec::new();
            while recording.next_frame().await?.is_some() {
                arrival_times.push(Instant::now());
            }
            anyhow::Ok(arrival_times)
        });

        // The noise makes the executor store several states.
        let mut send_times = vec![start_time];
        for _ in 0..160 {
            send_times.push(Instant::now());
            let noise = Vec::from_iter((0..1000).map(|_| rand::random::<u8>()));
            game.apply(Transaction::new().add("count", 1).put("noise", noise)).await?;
            sleep(Duration::from_millis(50)).await;
        }
        send_times.push(Instant::now());
        game.finish(Transaction::new().add("count", 1)).await?;

        // The match has ended, and the archives have lost their memory.
        system.kill_nodes(&ARCHIVES)?;
        ARCHIVES.iter().try_for_each(|&archive| system.restart_node(archive))?;
        let options = RecordingOptions { from_latest: true, ..Default::default() };
        let frame = spectator.read_recording_with_options("", options).next_frame().await?.unwrap();
        assert!(frame.sequence > 0 && send_times[frame.sequence.0 as usize].elapsed() >= DELAY);
        assert_eq!(
            (frame.state.get_integer("count"), frame.missed_count),
            (Some(frame.sequence.0), 0)
        );
        let last_sequence = read_frames(&spectator, "match").await?.last().unwrap().sequence;
        assert!(send_times[last_sequence.0 as usize].elapsed() >= DELAY);

        let arrival_times = follower.await??;
        assert_eq!(arrival_times.len(), send_times.len());
        let ages = Vec::from_iter(
            arrival_times.iter().zip(&send_times).map(|(&arrival, &sent)| arrival - sent),
        );
        assert!(ages.iter().all(|&age| age >= DELAY), "{ages:?}");
        Ok(())
    });
}

#[test]
fn no_executor_is_safe_to_restart_while_all_archives_are_down() {
    run_system(add_archives, async |system| {
        for (archive, expected) in ARCHIVES.into_iter().zip([true, false]) {
            system.kill_node(archive)?;
            let status = Cli::new(system).run_json("status");
            assert_eq!(status["executors"][0]["safe_to_restart"], expected, "{status}");
        }
        Ok(())
    });
}

#[test]
fn prints_a_recording_with_added_and_released_keys() {
    run_system(add_archives, async |system| {
        let cli = Cli::new(system);
        let delegation = cli.run_json("delegate ann --name duel --record");
        let number = &delegation["number"];
        assert_eq!(delegation["record"], true);
        cli.run_json("put bob waiting");
        cli.run_json(&format!("apply {number} --put ann=ready"));
        cli.run_json(&format!("add-keys {number} bob"));
        cli.run_json(&format!("release-keys {number} ann"));
        let output = cli.run_json("recording duel");
        let describe = |frame: &serde_json::Value| {
            format!("{} {} {}", frame["sequence"], frame["changed_keys"], frame["state"])
        };
        let expected = [
            r#"0 ["ann"] [{"key":"ann","value":null}]"#,
            r#"1 ["ann"] [{"key":"ann","value":"cmVhZHk="}]"#,
            r#"1 ["bob"] [{"key":"ann","value":"cmVhZHk="},{"key":"bob","value":"d2FpdGluZw=="}]"#,
            r#"2 ["ann"] [{"key":"bob","value":"d2FpdGluZw=="}]"#,
        ];
        assert_eq!(
            Vec::from_iter(output["frames"].as_array().unwrap().iter().map(describe)),
            expected
        );
        assert!(cli.run_text("recording duel").contains(r#"ann="ready""#));
        assert_eq!(cli.run_json("recording duel --from-latest")["frames"][0]["sequence"], 2);
        cli.assert_fails("recording other", "not_found", "other");
        Ok(())
    });
}
