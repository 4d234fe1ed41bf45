//! The ledger gives one answer although a node computes another.

use std::time::Duration;

use anyhow::{Context, Result};
use leasehold_client::{ReadOptions, Transaction};
use leasehold_cluster::NodeId;
use leasehold_protocol::{Agreement, Consistency, Height, KeyList, Version};
use serde_json::Value;

use crate::command_line::Cli;
use crate::support::*;

const REPLICA: NodeId = NodeId::Ledger(5);

/// Makes the next block of `node` find `value` in the record `canary`.
fn inject_divergence(system: &System, node: NodeId, value: &str) -> Result<()> {
    let data_directory = system.get_node(node).data_dir.as_ref().context("not a ledger node")?;
    let path = data_directory.join("request");
    std::fs::write(&path, format!("canary={value}"))?;
    Ok(std::fs::rename(path, data_directory.join("inject-divergence"))?)
}

async fn wait_for_repair(system: &System, node: NodeId) -> Result<()> {
    let probe = async || {
        let status = system.get_status(node)?;
        Ok((status.divergence_count > 0 && status.agreement == Agreement::Agreed).then_some(()))
    };
    wait_until(&format!("the repair of {node}"), probe).await
}

fn list_restart_safety(status: &Value) -> Vec<bool> {
    let voters = &status["nodes"].as_array().unwrap()[..5];
    voters.iter().map(|node| node["safe_to_restart"] == true).collect()
}

#[test]
fn divergence_of_a_leader_a_follower_and_a_replica_reaches_no_client_and_is_repaired() {
    run_system(
        |options| options.replica_count = 1,
        async |system| {
            system.client.write(Transaction::new().put("canary", "right")).await?;
            let matches = Matches::start(&system.client, MatchOptions::default()).await?;
            // Each of these has the opposite result on a divergent leader.
            let [true_guards, false_guards] = ["right", "wrong"].map(|value| {
                let client = system.client.clone();
                Flood::start(20, move |_| {
                    let client = client.clone();
                    let write = Transaction::new().expect_value("canary", value).add(value, 1);
                    async move { client.write(write).await.map(drop) }
                })
            });
            let client = system.client.with_timeout(Duration::from_secs(1));
            let local_reads = Flood::start(120, move |index| {
                let (client, node) =
                    (client.clone(), choose_only(NodeId::Ledger(index as usize % 6)));
                let options = ReadOptions { node, consistency: Consistency::MinHeight(Height(0)) };
                async move {
                    let records =
                        client.read_with_options(KeyList::new(["canary"])?, options).await?;
                    match records.get_value("canary") {
                        Some(b"wrong") => {
                            Err(leasehold_protocol::Error::Invalid(String::new()).into())
                        }
                        _ => Ok(()),
                    }
                }
            });
            matches.wait_for_progress().await?;

            let leader = system.find_leader(TIMEOUT)?;
            inject_divergence(system, leader, "wrong")?;
            wait_for_repair(system, leader).await?;
            let successor = system.find_leader(TIMEOUT)?;
            assert_ne!(successor, leader);
            let follower =
                system.list_ledgers().find(|it| ![leader, successor].contains(it)).unwrap();
            for node in [follower, REPLICA] {
                inject_divergence(system, node, "wrong")?;
                wait_for_repair(system, node).await?;
            }
            let status_text = Cli::new(system).run_text("status");
            for node in system.list_ledgers() {
                let (http, count) = (
                    system.create_http(node),
                    u8::from([leader, follower, REPLICA].contains(&node)),
                );
                assert_eq!(
                    http.get_metric("leasehold_ledger_divergences_total")?,
                    f64::from(count)
                );
                assert_eq!(http.get_json("/v1/status")?["divergence_count"], count);
                let warning = format!("{} has diverged", system.get_node(node).name);
                assert_eq!(status_text.contains(&warning), count > 0, "{status_text}");
            }

            // The repaired nodes start from what they fetched, and the others from their logs.
            matches.wait_for_progress().await?;
            system.kill_nodes(&system.list_ledgers().collect::<Vec<_>>())?;
            system.list_ledgers().try_for_each(|node| system.restart_node(node))?;
            system.wait_for_blocks(5).await?;
            assert!(true_guards.count_code("ok") > 0 && local_reads.count_code("ok") > 0);
            assert_eq!(true_guards.count_code("operation_failed"), 0);
            assert!(false_guards.count_code("operation_failed") > 0);
            assert_eq!((false_guards.count_code("ok"), local_reads.count_code("invalid")), (0, 0));
            assert_eq!(system.client.read(["wrong"]).await?.get_value("wrong"), None);
            matches.stop_without_reverts().await
        },
    );
}

#[test]
fn chain_waits_and_alerts_without_three_equal_states_and_reverts_nothing() {
    run_system(keep_defaults, async |system| {
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        let leader = system.find_leader(TIMEOUT)?;
        let followers: Vec<_> = system.list_ledgers().filter(|&node| node != leader).collect();
        let [divergent, _, absent @ ..] = &followers[..] else { unreachable!() };
        system.kill_nodes(absent)?;
        inject_divergence(system, *divergent, "wrong")?;
        let http = system.create_http(leader);
        let probe =
            async || Ok((http.get_metric("leasehold_ledger_disputed")? > 0.0).then_some(()));
        wait_until("the dispute", probe).await?;
        let height = system.get_status(leader)?.height;
        tokio::time::sleep(LEASE_DURATION + Duration::from_secs(1)).await;
        assert_eq!(system.get_status(leader)?.height, height);
        assert!(system.get_status(*divergent)?.height <= height);
        let status = Cli::new(system).run_json("status");
        assert_eq!(
            (&status["disputed"], list_restart_safety(&status)),
            (&true.into(), vec![false; 5])
        );

        // A third equal digest decides it.
        absent.iter().try_for_each(|&node| system.restart_node(node))?;
        wait_for_repair(system, *divergent).await?;
        system.wait_for_blocks(20).await?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn voters_that_restart_before_the_next_block_keep_the_result_that_they_published() {
    run_system(keep_defaults, async |system| {
        let voters = Vec::from_iter(system.list_ledgers());
        system.client.write(Transaction::new().put("canary", "right")).await?;
        let version = system.client.write(Transaction::new().put("other", "1")).await?;
        let Version::Ledger { height, .. } = version else { unreachable!() };
        let get_path =
            |node, name: &str| system.get_node(node).data_dir.as_ref().unwrap().join(name);
        for &node in &voters {
            let probe = async || {
                let (status, path) = (system.get_status(node)?, get_path(node, "published-digest"));
                let is_recorded =
                    std::fs::read_to_string(path)?.contains(&status.state_hash.to_string());
                Ok((status.height >= height && is_recorded).then_some(()))
            };
            wait_until("the record of the block's hash", probe).await?;
        }
        system.kill_nodes(&voters)?;
        let request_name = format!("inject-at-{height}");
        for &node in &voters {
            std::fs::write(get_path(node, &request_name), "canary=wrong")?;
            system.restart_node(node)?;
        }
        let probe = async || {
            let statuses = voters.iter().filter_map(|&node| system.get_status(node).ok());
            let statuses = Vec::from_iter(statuses);
            assert!(statuses.iter().all(|status| status.height <= height), "{statuses:?}");
            Ok(statuses.iter().any(|status| status.agreement == Agreement::Diverged).then_some(()))
        };
        wait_until("the divergence", probe).await?;

        // As an operator would with the previous binary.
        system.kill_nodes(&voters)?;
        for &node in &voters {
            _ = std::fs::remove_file(get_path(node, &request_name));
            system.restart_node(node)?;
        }
        assert_eq!(system.client.read(["canary"]).await?.get_value("canary"), Some(&b"right"[..]));
        Ok(())
    });
}

#[test]
fn every_replica_serves_default_reads_after_a_quorum_was_paused() {
    run_system(
        |options| options.replica_count = 8,
        async |system| {
            for round in 1..=2 {
                let leader = system.find_leader(TIMEOUT)?;
                let followers = system.list_ledgers().filter(|&node| node != leader).take(2);
                let paused: Vec<_> = followers.chain([leader]).collect();
                paused.iter().try_for_each(|&node| system.pause_node(node))?;
                tokio::time::sleep(Duration::from_secs(7)).await;
                paused.iter().try_for_each(|&node| system.resume_node(node))?;
                system.client.write(Transaction::new().add("round", 1)).await?;
                for replica in system.list_ledgers().skip(5) {
                    let options = ReadOptions { node: choose_only(replica), ..Default::default() };
                    let records =
                        system.client.read_with_options(KeyList::new(["round"])?, options);
                    assert_eq!(records.await?.get_integer("round"), Some(round));
                }
            }
            Ok(())
        },
    );
}
