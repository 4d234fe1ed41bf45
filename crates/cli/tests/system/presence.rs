//! Presence and messages on real processes, with a program that counts connects and disconnects.

use std::time::Duration;

use anyhow::Result;
use leasehold_client::{Delegation, Recipients};
use leasehold_cluster::{NodeId, Proxies};
use leasehold_protocol::TokenOptions;
use serde_json::json;
use tokio::time::sleep;

use crate::command_line::Cli;
use crate::support::*;

/// Longer than the silence after which an executor disconnects a slot.
const FAULT_DURATION: Duration = Duration::from_secs(9);

fn assemble_lobby() -> Vec<u8> {
    wat::parse_str(include_str!("../../../executor/tests/engine/lobby.wat")).unwrap()
}

async fn start_match(system: &System, has_standby: bool) -> Result<Delegation> {
    let hash = system.client.deploy_program(&assemble_lobby()).await?;
    let builder = system.client.delegate("lobby").keys(["counts"]).program(hash, None);
    let game = builder.standby(has_standby).auto_resume(true).await?;
    let is_ready = async || Ok((game.get_standby().is_some() == has_standby).then_some(()));
    wait_until("the standby", is_ready).await?;
    Ok(game)
}

async fn join_match(system: &System, game: &Delegation, slot: u8) -> Result<Delegation> {
    let token = game.issue_token(slot, &TokenOptions::for_calls())?;
    Ok(system.create_client("client")?.join(token).await?)
}

/// Commits a call, and returns the program's view of presence and its count of disconnects.
async fn read_presence(system: &System, player: &Delegation) -> Result<(u64, u64)> {
    let commit_call = async || {
        player.acknowledge_rollback();
        Ok(Some(player.call(b"move").await?.committed().await?))
    };
    wait_until("a committed call", commit_call).await?;
    let records = system.client.read(["counts"]).await?;
    let (fields, _) = records.get_value("counts").unwrap().as_chunks();
    Ok((u64::from_le_bytes(fields[0]), u64::from_le_bytes(fields[2])))
}

/// Keeps what `inject` returns for `FAULT_DURATION`. Only a player that leaves afterwards disconnects.
fn check_executor_fault<T>(has_standby: bool, inject: impl FnOnce(&System, NodeId) -> Result<T>) {
    run_system(
        |options| (options.executor_count, options.proxies) = (3, Proxies::ALL),
        async |system| {
            let game = start_match(system, has_standby).await?;
            let first = join_match(system, &game, 1).await?;
            let second = join_match(system, &game, 2).await?;
            assert_eq!(read_presence(system, &first).await?, (0b111, 0));

            let executor = system.client.get_delegation(game.get_number()).await?.executor;
            let fault = inject(system, system.find_node(&executor).unwrap())?;
            sleep(FAULT_DURATION).await;
            drop(fault);
            read_presence(system, &first).await?;
            sleep(FAULT_DURATION).await;
            assert_eq!(read_presence(system, &first).await?, (0b111, 0));
            assert_eq!(first.list_connected_slots(), [0, 2]);

            second.detach();
            let has_left = async || Ok((game.list_connected_slots() == [1]).then_some(()));
            wait_until("the disconnect of slot 2", has_left).await?;
            assert_eq!(read_presence(system, &first).await?, (0b011, 1));
            Ok(())
        },
    );
}

#[test]
fn a_failover_disconnects_no_player() {
    check_executor_fault(true, |system, node| system.kill_node(node));
}

#[test]
fn a_move_disconnects_no_player() {
    check_executor_fault(false, |system, node| system.drain_node(node));
}

#[test]
fn a_revert_disconnects_no_player() {
    check_executor_fault(false, |system, node| system.kill_node(node));
}

#[test]
fn an_executor_that_is_cut_from_its_clients_disconnects_no_player() {
    check_executor_fault(false, |system, node| system.isolate_from_clients(node));
}

#[test]
fn an_executor_that_receives_nothing_disconnects_no_player() {
    check_executor_fault(true, |system, node| system.partition_inbound(node));
}

#[test]
fn sends_and_listens_on_the_command_line() {
    run_system(keep_defaults, async |system| {
        let (cli, game) = (Cli::new(system), start_match(system, false).await?);
        let number = game.get_number();
        // The connect handler of slot 0 sends a message, which must precede the listener.
        game.call(b"move").await?;
        let mut listener = cli.spawn_json(&format!("listen {number}"));
        let mut lines = listener.read_lines();
        let mut read_event = || serde_json::from_str::<serde_json::Value>(&lines.next().unwrap());
        assert_eq!(read_event()?, json!({ "type": "presence", "slot": 0, "is_connected": true }));

        cli.run_text(&format!("send {number} private --to 0"));
        cli.run_text(&format!("send {number} /w== --base64"));
        assert_eq!(read_event()?, json!({ "type": "message", "writer": null, "payload": "/w==" }));
        cli.assert_fails(&format!("send {number} text --to 64"), "too_large", "slot");

        let token = cli.run_text(&format!("token {number} --slot 4 --send"));
        let player = system.client.join(token.trim()).await?;
        player.send_message(Recipients::EVERYONE, b"gg").await?;
        assert_eq!(read_event()?, json!({ "type": "presence", "slot": 4, "is_connected": true }));
        let expected = json!({ "type": "message", "writer": 4, "payload": "Z2c=" });
        while read_event()? != expected {}

        let path = system.get_directory().join("lobby.wasm");
        std::fs::write(&path, assemble_lobby())?;
        let command = format!("program run {} {number}", path.display());
        cli.run_text(&format!("{command} --connect 1"));
        cli.assert_fails(&format!("{command} --disconnect 3"), "program_trapped", "unreachable");
        Ok(())
    });
}
