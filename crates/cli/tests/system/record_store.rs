//! A node replaces a record store that is corrupt, missing, too old or wrong, and outlasts one that stalls.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use leasehold_client::{ReadOptions, Transaction};
use leasehold_cluster::{ClusterOptions, NodeId};
use leasehold_ledger_state::{RecordStore, StoreChange};
use leasehold_protocol::import::ImportWriter;
use leasehold_protocol::{Agreement, KeyList};
use leasehold_store::DiskStore;

use crate::disks::{list_files, snapshot_often};
use crate::support::*;

const RECORD_COUNT: u8 = 8;
const RECORD_BYTES: usize = 60_000;

fn list_stores(system: &System, node: NodeId) -> Result<Vec<PathBuf>> {
    let mut paths = list_files(system, node, "")?;
    paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with("store-"));
    Ok(paths)
}

/// Returns once each of `nodes` has merged records that no later block changes.
async fn write_and_merge(system: &System, prefix: &str, nodes: &[NodeId]) -> Result<()> {
    let count_merges =
        |node| system.read_log_tail(node, usize::MAX).matches("merged the changes").count();
    let merge_counts = Vec::from_iter(nodes.iter().map(|&node| count_merges(node)));
    let transaction = (0..RECORD_COUNT).fold(Transaction::new(), |transaction, index| {
        transaction.put(format!("{prefix}/{index}"), vec![index; RECORD_BYTES])
    });
    system.client.write(transaction).await?;
    for (&node, merge_count) in nodes.iter().zip(merge_counts) {
        wait_until("a merge", async || Ok((count_merges(node) > merge_count).then_some(())))
            .await?;
    }
    Ok(())
}

async fn check_recovery(system: &System, node: NodeId) -> Result<()> {
    system.wait_until_serving(node, TIMEOUT)?;
    for index in 0..RECORD_COUNT {
        let (key, options) =
            (format!("old/{index}"), ReadOptions { node: choose_only(node), ..Default::default() });
        let records = system.client.read_with_options(KeyList::new([&key])?, options).await?;
        assert!(records.get_value(&key) == Some(&vec![index; RECORD_BYTES]), "{key} of {node}");
    }
    let has_one_store = async || {
        let is_recovered = list_files(system, node, "quarantine")?.is_empty();
        Ok((is_recovered && list_stores(system, node)?.len() == 1).then_some(()))
    };
    wait_until("the deletion of the replaced store", has_one_store).await
}

fn flip_bit_of_first_record(store: &Path) -> Result<()> {
    let tables = fs::read_dir(store.join("keyspaces/1/tables"))?;
    let read_table = |item: fs::DirEntry| Some((item.path(), fs::read(item.path()).ok()?));
    let (path, mut bytes, offset) = (tables.flatten().filter_map(read_table))
        .find_map(|(path, bytes)| {
            let offset = bytes.windows(100).position(|window| window == [1; 100])?;
            Some((path, bytes, offset))
        })
        .context("no table has the record")?;
    bytes[offset] ^= 1;
    Ok(fs::write(path, bytes)?)
}

#[test]
fn refetches_a_store_that_is_corrupt_missing_older_than_its_rows_or_wrong() {
    run_system(snapshot_often, async |system| {
        let nodes @ [corrupt, missing, old, wrong] = [0, 1, 2, 3].map(NodeId::Ledger);
        let directory = tempfile::tempdir()?;
        let get_store = |node| list_stores(system, node)?.pop().context("the node has no store");
        // A third merge makes the first one too old, and the rows then lack the first records.
        write_and_merge(system, "old", &nodes).await?;
        let old_store = directory.path().join("store");
        assert!(
            std::process::Command::new("cp")
                .arg("-a")
                .args([&get_store(old)?, &old_store])
                .status()?
                .success()
        );
        write_and_merge(system, "middle", &nodes).await?;
        write_and_merge(system, "new", &nodes).await?;

        // The start reads no record, so the scrub finds this. The next start finds its mark.
        system.kill_node(corrupt)?;
        flip_bit_of_first_record(&get_store(corrupt)?)?;
        let output = crate::disks::create_node_command(system, corrupt, "").output();
        let output =
            tokio::time::timeout(TIMEOUT, output).await.context("the node did not stop")??;
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(log.contains("the record store") && log.contains("it is corrupt"), "{log}");
        system.restart_node(corrupt)?;
        check_recovery(system, corrupt).await?;

        for (node, replacement) in [(missing, None), (old, Some(&old_store))] {
            system.kill_node(node)?;
            let store = get_store(node)?;
            fs::remove_dir_all(&store)?;
            replacement.map(|path| fs::rename(path, &store)).transpose()?;
            system.restart_node(node)?;
            check_recovery(system, node).await?;
        }
        for node in [corrupt, missing, old] {
            assert_eq!(list_files(system, node, "damaged")?.len(), 1, "{node}");
        }

        // Its checksums are valid, as after an error of the memory.
        system.kill_node(wrong)?;
        let store = DiskStore::open(&get_store(wrong)?, 0)?;
        let page = store.find_page(b"old/2")?;
        let change = StoreChange::new(b"old/1", Some(page.get_entry(0).1));
        drop((store.write_batch(store.get_height(), &mut [change].into_iter())?, store));
        system.restart_node(wrong)?;
        let is_repaired = async || {
            let status = system.get_status(wrong).ok();
            Ok(status.filter(|status| {
                (status.divergence_count, status.agreement) == (1, Agreement::Agreed)
            }))
        };
        wait_until("the repair", is_repaired).await?;
        check_recovery(system, wrong).await?;
        assert!(list_files(system, wrong, "damaged")?.is_empty());
        Ok(())
    });
}

#[test]
fn empty_voter_loads_the_import_only_until_the_leader_has_a_restart_point() {
    let import = tempfile::NamedTempFile::new().unwrap();
    let mut writer = ImportWriter::new(import.as_file()).unwrap();
    for index in 0..RECORD_COUNT {
        writer.write_record(&format!("old/{index}"), &vec![index; RECORD_BYTES]).unwrap();
    }
    writer.finish().unwrap();
    let configure = |options: &mut ClusterOptions| {
        options.import = Some(import.path().to_owned());
        snapshot_often(options);
    };
    run_system(configure, async |system| {
        let leader = system.find_leader(TIMEOUT)?;
        let node = system.list_ledgers().find(|&node| node != leader).context("no follower")?;
        let wipe_and_count_lines = async || {
            system.wait_for_blocks(2).await?;
            system.wipe_node(node)?;
            system.restart_node(node)?;
            check_recovery(system, node).await?;
            let log = system.read_log_tail(node, usize::MAX);
            anyhow::Ok(
                ["loading the genesis", "fetching a snapshot"]
                    .map(|line| log.matches(line).count()),
            )
        };
        assert_eq!(wipe_and_count_lines().await?, [1, 0]);
        // The whole log is still below the size that a voter retains.
        write_and_merge(system, "new", &Vec::from_iter(system.list_ledgers())).await?;
        assert_eq!(wipe_and_count_lines().await?, [1, 1]);

        // The fetched state is the restart point.
        system.kill_node(node)?;
        system.restart_node(node)?;
        check_recovery(system, node).await?;
        system.compare_state_hashes().await
    });
}

/// Each read of the node's store then takes an hour, or no time again.
async fn set_store_stalled(system: &System, node: NodeId, is_stalled: bool) -> Result<()> {
    let directory = system.get_node(node).data_dir.as_ref().context("not a ledger node")?;
    fs::write(directory.join("inject-store-delay"), if is_stalled { "3600000" } else { "0" })?;
    system.wait_for_blocks(2).await.map(drop)
}

#[test]
fn stalled_store_stops_neither_the_chain_nor_reads_from_memory() {
    run_system(snapshot_often, async |system| {
        write_and_merge(system, "old", &Vec::from_iter(system.list_ledgers())).await?;
        let leader = system.find_leader(TIMEOUT)?;
        let read_record = |client: leasehold_client::Client, key: &'static str| async move {
            let options = ReadOptions { node: choose_only(leader), ..Default::default() };
            client.read_with_options(KeyList::new([key])?, options).await
        };
        read_record(system.client.clone(), "old/0").await?;
        set_store_stalled(system, leader, true).await?;

        let mut write = Box::pin(system.client.write(Transaction::new().put("old/1", "new")));
        // More connections than the node has threads for them.
        for _ in 0..20 {
            tokio::spawn(read_record(system.create_client("admin")?, "old/2"));
        }
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut write).await.is_err());
        let records = read_record(system.create_client("admin")?, "old/0").await?;
        assert_eq!(records.get_value("old/0"), Some(&[0; RECORD_BYTES][..]));

        write.await?;
        assert_ne!(system.find_leader(TIMEOUT)?, leader);
        set_store_stalled(system, leader, false).await?;
        system.compare_state_hashes().await
    });
}
