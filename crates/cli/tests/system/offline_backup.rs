//! `leasehold ledger --save-backup` saves every block of an intact node, and refuses other nodes.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::process::Output;

use anyhow::Result;
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_ledger_state::State;
use leasehold_protocol::{Answer, KeyList, Query};

use crate::disks::{corrupt_file, create_node_command, list_files, snapshot_often};
use crate::support::*;

fn assert_refused(output: &Output, expected_message: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_message), "{output:?}");
}

#[test]
fn saves_the_snapshot_and_the_log_of_a_stopped_intact_node() {
    run_system(snapshot_often, async |system| {
        let (node, directory) = (NodeId::Ledger(0), tempfile::tempdir()?);
        let path = directory.path().join("backup");
        let save_backup = async || -> Result<Output> {
            Ok(create_node_command(system, node, "")
                .arg("--save-backup")
                .arg(&path)
                .output()
                .await?)
        };
        for index in 0..8 {
            system.client.write(Transaction::new().put("large", vec![index; 60_000])).await?;
        }
        wait_until("a snapshot", async || Ok(list_files(system, node, "snapshot")?.pop())).await?;
        // The write then commits only with `node`.
        system.kill_nodes(&[3, 4].map(NodeId::Ledger))?;
        system.client.write(Transaction::new().put("last", "committed")).await?;
        assert_refused(&save_backup().await?, "another process is using the data directory");

        system.kill_node(node)?;
        let output = save_backup().await?;
        assert!(output.status.success(), "{output:?}");
        let state = State::read_snapshot(std::io::BufReader::new(File::open(&path)?))?;
        let answer = state.answer_query(&Query::Records(KeyList::new(["last"])?))?;
        assert!(
            matches!(answer, Answer::Records(it) if it.values.get_value(0) == Some(b"committed"))
        );

        fs::remove_file(&path)?;
        corrupt_file(system, node, "log")?;
        assert_refused(&save_backup().await?, "corrupt or missing");
        fs::remove_dir_all(&list_files(system, node, "quarantine")?[0])?;
        assert_refused(&save_backup().await?, "corrupt or missing");
        assert!(!path.exists());
        let stopped_nodes = [0, 3, 4].map(NodeId::Ledger);
        stopped_nodes.iter().try_for_each(|&node| system.restart_node(node))?;
        stopped_nodes.iter().try_for_each(|&node| system.wait_until_serving(node, TIMEOUT))?;
        Ok(())
    });
}

#[test]
fn creates_files_in_the_data_directory_as_its_owner() {
    run_system(keep_defaults, async |system| {
        let (node, directory) = (NodeId::Ledger(0), tempfile::tempdir()?);
        system.client.write(Transaction::new().put("last", "committed")).await?;
        system.kill_node(node)?;
        // The command writes this file again, as in a data directory of an older release.
        let hash_path = list_files(system, node, "first-state-hash")?.remove(0);
        let data_directory = hash_path.parent().expect("the file is in the data directory");
        fs::remove_file(&hash_path)?;
        if rustix::process::geteuid().is_root() {
            chown(data_directory, Some(54_321), Some(54_322))?;
        }
        let mut command = create_node_command(system, node, "");
        let output =
            command.arg("--save-backup").arg(directory.path().join("backup")).output().await?;
        assert!(output.status.success(), "{output:?}");
        let get_owner = |path| fs::metadata(path).map(|it| (it.uid(), it.gid()));
        assert_eq!(get_owner(hash_path.as_path())?, get_owner(data_directory)?);
        system.restart_node(node)?;
        system.wait_until_serving(node, TIMEOUT)?;
        Ok(())
    });
}
