//! Crashes, old disks, corrupted files and a full disk lose nothing that was committed.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use leasehold_client::Transaction;
use leasehold_cluster::{ClusterOptions, NodeId};
use leasehold_config::{GenesisFile, LedgerConfig};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::support::*;

/// About 100 KB of checkpoints per block.
const LOAD: MatchOptions = MatchOptions {
    prefix: "match",
    count: 10,
    executor: Some(EXECUTORS[1]),
    record_count: 6,
    noise_bytes: 2000,
    tick_interval: Duration::from_millis(100),
    replays: false,
    has_standby: false,
};

pub fn snapshot_often(options: &mut ClusterOptions) {
    options.snapshot_interval_bytes = Some(256 * 1024);
}

/// Returns the files of a node's data directory whose names end with `suffix`, oldest first.
pub fn list_files(system: &System, node: NodeId, suffix: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(system.get_node(node).data_dir.as_ref().unwrap())?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.to_string_lossy().ends_with(suffix));
    paths.sort();
    Ok(paths)
}

#[test]
fn keeps_all_five_states_equal_through_random_kills_with_torn_logs() {
    run_system(snapshot_often, async |system| {
        let survivors = Matches::start(&system.client, LOAD).await?;
        let options = MatchOptions { prefix: "victim", executor: Some(EXECUTORS[0]), ..LOAD };
        let victims = Matches::start(&system.client, options).await?;
        let client = system.client.clone();
        let churn = Flood::start(5, move |index| {
            let key = format!("churn/{index}");
            let builder =
                client.delegate(&key).keys([&key]).placement(require_executor(EXECUTORS[1]));
            async move { builder.await?.finish(Transaction::new().add(key, 1)).await.map(drop) }
        });

        // Each restart then loads a snapshot, and each node is always writing or holding the next.
        for node in system.list_ledgers() {
            wait_until("a snapshot", async || Ok(list_files(system, node, "snapshot")?.pop()))
                .await?;
        }
        let mut random = SmallRng::seed_from_u64(1);
        for round in 0..12 {
            if round == 4 {
                system.kill_node(EXECUTORS[0])?;
            }
            sleep(Duration::from_millis(random.random_range(500..1500))).await;
            let node = match round % 4 {
                0 => system.find_leader(TIMEOUT)?,
                _ => NodeId::Ledger(random.random_range(0..5)),
            };
            system.kill_node(node)?;
            // A power loss leaves any part of the last writes.
            let log = fs::File::options()
                .write(true)
                .open(list_files(system, node, "log")?.last().unwrap())?;
            let length = log.metadata()?.len();
            log.set_len(length - random.random_range(0..=length.min(100_000) / 2))?;
            system.restart_node(node)?;
            system.wait_until_serving(node, TIMEOUT)?;
        }
        let finished_count = churn.count_code("ok");
        drop(churn);
        let stored_count =
            system.client.list_records("churn/", None, 1000).await?.records.iter().len();
        assert!(finished_count > 0 && stored_count >= finished_count);
        victims.stop_after_rollback().await?;
        survivors.stop_without_reverts().await
    });
}

#[test]
fn recovers_two_nodes_from_an_old_and_an_empty_disk_after_a_power_loss() {
    run_system(snapshot_often, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        let old = system.find_leader(TIMEOUT)?;
        let empty = system.list_ledgers().find(|&node| node != old).unwrap();
        system.copy_data_dir(old)?;
        system.wait_for_blocks(10).await?;
        system.kill_nodes(&system.list_ledgers().collect::<Vec<_>>())?;
        system.restore_data_dir(old)?;
        system.wipe_node(empty)?;
        system.list_ledgers().try_for_each(|node| system.restart_node(node))?;
        system.wait_for_blocks(5).await?;
        matches.stop_without_reverts().await
    });
}

/// Runs a node's command after the shell commands in `setup`.
pub fn create_node_command(system: &System, node: NodeId, setup: &str) -> tokio::process::Command {
    let mut command: Command = leasehold_os::create_node_command("sh");
    command
        .args(["-c", &format!("{setup}\nexec \"$@\""), "sh"])
        .args(&system.get_node(node).command);
    let mut command = tokio::process::Command::from(command);
    command.kill_on_drop(true);
    command
}

#[test]
fn wiped_voter_and_replica_exit_if_their_genesis_differs_from_that_of_the_voters() {
    let configure = |options: &mut ClusterOptions| {
        snapshot_often(options);
        options.replica_count = 1;
    };
    run_system(configure, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        // Two peers have a snapshot and no recorded hash, as in a data directory from `7770fcd`.
        for node in [1, 2].map(NodeId::Ledger) {
            wait_until("a snapshot", async || Ok(list_files(system, node, "snapshot")?.pop()))
                .await?;
            system.kill_node(node)?;
            fs::remove_file(&list_files(system, node, "first-state-hash")?[0])?;
            system.restart_node(node)?;
            system.wait_until_serving(node, TIMEOUT)?;
        }
        let config_path = &system.get_node(NodeId::Ledger(0)).config;
        let genesis_path = LedgerConfig::load(config_path)?.genesis;
        let genesis = GenesisFile::load(&genesis_path)?;
        let mut edited_genesis = genesis.clone();
        edited_genesis.principals[0].name = "other".to_owned();
        for node in [0, 5].map(NodeId::Ledger) {
            system.wipe_node(node)?;
            edited_genesis.save(&genesis_path)?;
            let output = create_node_command(system, node, "").output();
            let output =
                tokio::time::timeout(TIMEOUT, output).await.context("the node did not stop")??;
            let log = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(1), "{log}");
            assert!(log.contains("copy the genesis file of a voter"), "{log}");
            assert!(!log.contains("Recovered"), "{log}");

            // The node has stored no entry, so the right file suffices.
            genesis.save(&genesis_path)?;
            system.restart_node(node)?;
            system.wait_until_serving(node, TIMEOUT)?;
        }
        matches.stop_without_reverts().await
    });
}

/// Changes one bit in the middle of the newest file whose name ends with `suffix`.
pub fn corrupt_file(system: &System, node: NodeId, suffix: &str) -> Result<()> {
    let path = list_files(system, node, suffix)?.pop().context("no such file")?;
    let mut bytes = fs::read(&path)?;
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    Ok(fs::write(&path, bytes)?)
}

#[test]
fn refetches_a_corrupted_log_and_snapshot() {
    run_system(snapshot_often, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        // The middle of the log then precedes its last write, which may be unsynced.
        system.wait_for_blocks(5).await?;
        for (index, suffix) in [(0, "log"), (1, "snapshot")] {
            let node = NodeId::Ledger(index);
            wait_until("the file", async || Ok(list_files(system, node, suffix)?.pop())).await?;
            system.kill_node(node)?;
            corrupt_file(system, node, suffix)?;
            system.restart_node(node)?;
            system.wait_until_serving(node, TIMEOUT)?;
            for game in &matches.all {
                game.check_read(&system.client, choose_only(node)).await?;
            }
            assert_eq!(list_files(system, node, "damaged")?.len(), 1);
            let has_ended =
                async || Ok(list_files(system, node, "quarantine")?.is_empty().then_some(()));
            wait_until("the end of the quarantine", has_ended).await?;
        }
        matches.stop_without_reverts().await
    });
}

/// Inverts a bit of the state hash in the first frame, and computes both of its checksums again.
fn invert_snapshot_hash(bytes: &mut [u8]) {
    const CHUNK_OFFSET: usize = 48;
    const PAYLOAD_OFFSET: usize = CHUNK_OFFSET + 28;
    let read_length =
        |offset: usize| u32::from_le_bytes(*bytes[offset..].first_chunk().unwrap()) as usize;
    let chunk_end = CHUNK_OFFSET + read_length(CHUNK_OFFSET - 8);
    let payload_end = PAYLOAD_OFFSET + read_length(PAYLOAD_OFFSET - 12);
    // The frame ends with the hash, and then the names of the tables.
    let starts_names = |&offset: &usize| {
        postcard::take_from_bytes::<Vec<&str>>(&bytes[offset..payload_end])
            .is_ok_and(|(names, rest)| rest.is_empty() && names.contains(&"principal_keys"))
    };
    let names_offset = (PAYLOAD_OFFSET..payload_end).rev().find(starts_names).unwrap();
    bytes[names_offset - 1] ^= 1;
    let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[PAYLOAD_OFFSET..payload_end]);
    bytes[PAYLOAD_OFFSET - 8..PAYLOAD_OFFSET].copy_from_slice(&checksum.to_le_bytes());
    let checksum = crc32fast::hash(&[&[0; 4], &bytes[CHUNK_OFFSET..chunk_end]].concat());
    bytes[CHUNK_OFFSET - 4..CHUNK_OFFSET].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn refetches_a_snapshot_with_a_cut_end_or_a_wrong_state_hash() {
    run_system(snapshot_often, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        let corruptions: [fn(&mut Vec<u8>); 2] =
            [|bytes| _ = bytes.pop(), |bytes| invert_snapshot_hash(bytes)];
        for (node, corrupt_snapshot) in system.list_ledgers().zip(corruptions) {
            let find_snapshot = async || Ok(list_files(system, node, "snapshot")?.pop());
            let path = wait_until("a snapshot", find_snapshot).await?;
            system.kill_node(node)?;
            let mut bytes = fs::read(&path)?;
            corrupt_snapshot(&mut bytes);
            fs::write(&path, &bytes)?;
            system.restart_node(node)?;
            system.wait_until_serving(node, TIMEOUT)?;
            assert!(fs::read(path.with_file_name("damaged"))? == bytes);
        }
        matches.stop_without_reverts().await
    });
}

#[test]
fn continues_when_three_voters_restart_with_unusable_states_and_intact_logs() {
    run_system(snapshot_often, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        let nodes: Vec<_> = system.list_ledgers().collect();
        let mut paths = Vec::new();
        for &node in &nodes[..3] {
            let find_files = async || {
                let store = list_files(system, node, "")?.into_iter().find(|path| {
                    path.to_string_lossy().contains("/store-") && path.extension().is_none()
                });
                Ok(list_files(system, node, "snapshot")?.pop().zip(store))
            };
            paths.push(wait_until("a snapshot and a store", find_files).await?);
        }
        system.kill_nodes(&nodes)?;
        for (snapshot_path, _) in &paths[..2] {
            let mut bytes = fs::read(snapshot_path)?;
            invert_snapshot_hash(&mut bytes);
            fs::write(snapshot_path, bytes)?;
        }
        fs::remove_file(paths[2].1.join("version"))?;
        nodes.iter().try_for_each(|&node| system.restart_node(node))?;
        nodes.iter().try_for_each(|&node| system.wait_until_serving(node, TIMEOUT))?;
        system.wait_for_blocks(5).await?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn waits_for_an_operator_when_three_snapshots_are_corrupted() {
    run_system(snapshot_often, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        let nodes: Vec<_> = system.list_ledgers().collect();
        for &node in &nodes[..3] {
            wait_until("a snapshot", async || Ok(list_files(system, node, "snapshot")?.pop()))
                .await?;
        }
        system.kill_nodes(&nodes)?;
        let snapshot_path = list_files(system, nodes[0], "snapshot")?.remove(0);
        let intact_snapshot = fs::read(&snapshot_path)?;
        nodes[..3].iter().try_for_each(|&node| corrupt_file(system, node, "snapshot"))?;
        nodes.iter().try_for_each(|&node| system.restart_node(node))?;
        for &node in &nodes {
            let http = system.create_http(node);
            wait_until("the refusal", async || {
                let message = http.send_get("/readyz")?.body_mut().read_to_string()?;
                Ok(message.contains("the data is corrupt").then_some(()))
            })
            .await?;
        }

        // With a repaired snapshot, the quarantine restores all that the node had.
        system.kill_node(nodes[0])?;
        list_files(system, nodes[0], "log")?.iter().try_for_each(fs::remove_file)?;
        let quarantine = snapshot_path.with_file_name("quarantine");
        for item in fs::read_dir(&quarantine)?.collect::<Result<Vec<_>, _>>()? {
            fs::rename(item.path(), snapshot_path.with_file_name(item.file_name()))?;
        }
        fs::remove_dir(quarantine)?;
        fs::write(snapshot_path, intact_snapshot)?;
        system.restart_node(nodes[0])?;
        system.wait_for_blocks(5).await?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn stops_cleanly_on_a_full_disk_and_recovers_once_there_is_space() {
    run_system(keep_defaults, async |system| {
        let matches = Matches::start(&system.client, LOAD).await?;
        // With two voters down, a block commits only with this node, so none can without its disk.
        let [full, first, second] = [0, 1, 2].map(NodeId::Ledger);
        system.kill_node(full)?;
        // A limit on the size of files fails a write partway, as a full disk does, without root.
        let used_blocks = fs::metadata(&list_files(system, full, "log")?[0])?.len() / 512;
        let setup = format!("trap '' XFSZ; ulimit -f {}", used_blocks + 4000);
        let output = tokio::spawn(create_node_command(system, full, &setup).output());
        let http = system.create_http(full);
        wait_until("the restart", async || {
            Ok((http.send_get("/readyz")?.status() == 200).then_some(()))
        })
        .await?;
        system.kill_nodes(&[first, second])?;

        let output =
            tokio::time::timeout(TIMEOUT, output).await.context("the node did not stop")???;
        let log = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{log}");
        assert!(log.contains("File too large") && log.contains(".log"), "{log}");
        [full, first, second].into_iter().try_for_each(|node| system.restart_node(node))?;
        system.wait_for_blocks(5).await?;
        matches.stop_without_reverts().await
    });
}
