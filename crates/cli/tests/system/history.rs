//! A client whose history has changed gets an error, and one whose node restarted continues.

use std::process::Command;

use anyhow::Result;
use leasehold_client::{Client, ReadOptions, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_config::{GenesisFile, HashedFile, Profile, save_toml};
use leasehold_protocol::{ChainId, Consistency, Height, KeyList, WatchFilter};
use serde_json::Value;

use crate::support::*;

async fn finish_match(client: &Client, name: &str) -> Result<()> {
    let game = client.delegate(name).keys(["score"]).await?;
    game.finish(Transaction::new().add("score", 1)).await?;
    Ok(())
}

pub fn run_command(system: &System, principal: &str, line: &str) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.current_dir(system.get_directory()).args(line.split(' '));
    let output = command.env("LEASEHOLD_PROFILE", system.get_profile_path(principal)).output()?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

/// Does for a local cluster what `restore` and `manage install` do, except on `EXECUTORS[1]`.
pub fn restore_backup(system: &System, file_name: &str) -> Result<Profile> {
    restore_backup_with(system, file_name, || Ok(()))
}

/// Calls `prepare_disks` while the ledger nodes are stopped.
pub fn restore_backup_with(
    system: &System,
    file_name: &str,
    prepare_disks: impl FnOnce() -> Result<()>,
) -> Result<Profile> {
    let (directory, ledgers) = (system.get_directory(), Vec::from_iter(system.list_ledgers()));
    let old_genesis = GenesisFile::load(&directory.join("genesis.toml"))?;
    let (chain_id, old_chain_id) = (ChainId(rand::random()), old_genesis.chain_id);
    let chain_id = old_chain_id.derive_restored_id(chain_id);
    let backup = Some(HashedFile::compute(&directory.join(file_name))?);
    let genesis =
        GenesisFile { chain_id, backup, generation: 1, principals: Vec::new(), ..old_genesis };
    ledgers.iter().try_for_each(|&node| system.wipe_node(node))?;
    prepare_disks()?;
    system.kill_node(EXECUTORS[0])?;
    genesis.save(&directory.join("genesis.toml"))?;
    let path = &system.get_node(EXECUTORS[0]).config;
    let text = std::fs::read_to_string(path)?;
    std::fs::write(path, text.replace(&old_chain_id.to_string(), &chain_id.to_string()))?;
    ledgers.into_iter().chain([EXECUTORS[0]]).try_for_each(|node| system.restart_node(node))?;
    let profile = Profile { chain_id, ..system.get_profile() };
    save_toml(&system.get_profile_path("restored"), &profile)?;
    Ok(profile)
}

/// Requires every interface to refuse `height` and `cursor` with `code`.
async fn assert_positions_refused(
    system: &System,
    principal: &str,
    (height, cursor): (Height, u64),
    code: &str,
) -> Result<()> {
    let client = system.create_client(principal)?;
    assert_eq!(get_error_code(client.follow_outcomes(None, cursor).next_outcome().await), code);
    let mut watch = client.watch(WatchFilter::Prefix(String::new()), Some(height)).await?;
    assert_eq!(get_error_code(watch.next_block().await), code);
    let options = ReadOptions { consistency: Consistency::MinHeight(height), ..Default::default() };
    assert_eq!(
        get_error_code(client.read_with_options(KeyList::new(["score"])?, options).await),
        code
    );

    for line in [
        format!("outcomes --after {cursor}"),
        format!("outcomes --follow --after {cursor}"),
        format!("watch --after {height}"),
        format!("get score --min-height {height}"),
    ] {
        let output = run_command(system, principal, &format!("{line} --json"))?;
        assert_eq!(serde_json::from_str::<Value>(&output)?["error"]["code"], code, "{line}");
    }

    let http = system.create_http(NodeId::Ledger(2));
    for (path, position) in [
        ("/v1/outcomes?after=", cursor),
        ("/v1/outcomes?min_height=0&after=", cursor),
        ("/v1/outcomes/watch?after=", cursor),
        ("/v1/records?key=score&min_height=", height.0),
        ("/v1/records/watch?after=", height.0),
        ("/v1/delegations/1/watch?after=", height.0),
    ] {
        let cause = position.to_string();
        assert_refused(http.send_get(&format!("{path}{position}")), 409, code, &cause);
        if let Some(path) = path.strip_suffix("watch?after=") {
            let request = http.agent.get(format!("{}{path}watch", http.base_url));
            let response = request.header("Last-Event-ID", position).call();
            assert_refused(response.map_err(Into::into), 409, code, &cause);
        }
    }
    Ok(())
}

#[test]
fn refuses_positions_beyond_the_end_of_the_chain() {
    run_system(keep_defaults, async |system| {
        finish_match(&system.client, "first").await?;
        let positions = (system.client.get_height().await? + 10_000, 2);
        assert_positions_refused(system, "client", positions, "height_not_reached").await
    });
}

#[test]
fn restored_chain_refuses_the_positions_and_executors_of_the_lost_history() {
    run_system(keep_defaults, async |system| {
        finish_match(&system.client, "shared").await?;
        run_command(system, "admin", "backup saved")?;
        finish_match(&system.client, "lost").await?;
        let (height, old_chain_id) =
            (system.client.get_height().await?, system.get_profile().chain_id);
        let profile = restore_backup(system, "saved")?;
        let client = Client::new(&profile)?.with_timeout(TIMEOUT);
        for name in ["second", "third"] {
            finish_match(&client, name).await?;
        }
        wait_until("the old height", async || {
            Ok((client.get_height().await? > height).then_some(()))
        })
        .await?;

        assert_positions_refused(system, "restored", (height, 2), "chain_mismatch").await?;
        assert_eq!(client.follow_outcomes(None, 1).next_outcome().await?.name, "second");
        let http = system.create_http(NodeId::Ledger(0));
        let response = http.send_get(&format!("/v1/records?key=score&chain_id={old_chain_id}"));
        assert_refused(response, 409, "chain_mismatch", &profile.chain_id.to_string());
        http.get_json(&format!("/v1/records?chain_id={}&key=score", profile.chain_id))?;

        let old_executor = system.create_http(EXECUTORS[1]);
        wait_until("the old executor to name the mismatch", async || {
            let message = old_executor.send_get("/readyz")?.body_mut().read_to_string()?;
            Ok(message.contains("chain mismatch").then_some(()))
        })
        .await?;
        let log = system.read_log_tail(EXECUTORS[1], usize::MAX);
        assert!(log.matches("chain mismatch").count() <= system.list_ledgers().count(), "{log}");
        // The fixture's final comparison uses the old profile.
        system.kill_nodes(&Vec::from_iter(system.list_ledgers()))
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_lost_their_disks_do_not_begin_the_chain_again() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let create_options = || ClusterOptions::new(BINARY, directory.path());
    let cluster = Cluster::start(create_options())?;
    let client = Client::new(&cluster.get_profile())?;
    client.write(Transaction::new().add("wallet", 100)).await?;
    let voters = Vec::from_iter(cluster.list_ledgers());
    for wiped_count in [3, 5] {
        cluster.kill_nodes(&voters)?;
        voters[..wiped_count].iter().try_for_each(|&node| cluster.wipe_node(node))?;
        voters.iter().try_for_each(|&node| cluster.restart_node(node))?;
        for &node in &voters {
            let http = Http::new(&cluster.get_node(node).http);
            wait_until("the refusal", async || {
                let (status, body) = read_json(http.send_get("/v1/records?key=wallet")?)?;
                assert_eq!(status, 503, "{body}");
                Ok(body.to_string().contains("restore a backup").then_some(()))
            })
            .await?;
            let error = cluster.list_leases(node).unwrap_err();
            assert!(format!("{error:#}").contains("data is corrupt or missing"), "{error:#}");
        }
    }

    voters.iter().try_for_each(|&node| cluster.wipe_node(node))?;
    drop(cluster);
    let error = Cluster::start(create_options()).map(drop).unwrap_err();
    assert!(error.to_string().contains("to create a new chain"), "{error:#}");
    Ok(())
}

#[test]
fn event_source_keeps_reconnecting_to_a_recovering_node_and_skips_nothing() {
    run_system(keep_defaults, async |system| {
        finish_match(&system.client, "first").await?;
        finish_match(&system.client, "second").await?;
        let height = system.client.get_height().await?;
        let voters = Vec::from_iter(system.list_ledgers());
        system.kill_nodes(&voters)?;
        system.restart_node(voters[0])?;
        let http = system.create_http(voters[0]);
        wait_until("the restart", async || http.send_get("/healthz").map(Some)).await?;
        let streams = [
            ("/v1/records/watch", height.0),
            ("/v1/delegations/1/watch", height.0),
            ("/v1/outcomes/watch", 1),
        ];
        for (path, last_id) in streams {
            assert_refused(http.send_get(path), 503, "unavailable", "recover");
            let last_id = last_id.to_string();
            for (name, value) in [("Accept", "text/event-stream"), ("Last-Event-ID", &last_id)] {
                let request = http.agent.get(format!("{}{path}", http.base_url));
                let mut response = request.header(name, value).call()?;
                assert_eq!(response.status(), 200);
                assert_eq!(response.headers()["content-type"], "text/event-stream");
                let text = response.body_mut().read_to_string()?;
                assert!(text.starts_with("retry: ") && text.contains("unavailable"), "{text}");
                assert!(!text.contains("\nid:"), "{text}");
            }
        }

        voters[1..].iter().try_for_each(|&node| system.restart_node(node))?;
        system.wait_until_serving(voters[0], TIMEOUT)?;
        for (path, last_id) in streams {
            assert_eq!(http.open_events(path, Some(last_id))?.next().unwrap().1, last_id + 1);
        }
        Ok(())
    });
}
