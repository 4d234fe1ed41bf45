//! Elections, partitions and outages of the ledger: P3, P4 and P5.

use std::time::{Duration, Instant};

use leasehold_client::{ReadOptions, Transaction};
use leasehold_cluster::{Endpoint, NodeId, Proxies};
use leasehold_protocol::{KeyList, NodeRole};
use tokio::time::sleep;

use crate::support::*;

#[test]
fn reverts_nothing_when_a_leader_returns_from_a_pause_of_two_lease_durations() {
    run_system(keep_defaults, async |system| {
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        let leader = system.find_leader(TIMEOUT)?;
        system.pause_node(leader)?;
        sleep(2 * LEASE_DURATION).await;
        matches.wait_for_progress().await?;
        system.resume_node(leader)?;
        // Its first answer must already include what the new leader committed.
        matches.all[0].check_read(&system.client, choose_only(leader)).await?;
        system.wait_for_blocks(20).await?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn answers_no_default_read_on_a_leader_or_replica_that_is_cut_off() {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        (options.proxies, options.replica_count) = (Proxies::ALL, 1);
    };
    run_system(configure, async |system| {
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        let isolated = [system.find_leader(TIMEOUT)?, NodeId::Ledger(5)];
        let partitions =
            [system.isolate_from_ledger(isolated[0])?, system.isolate_from_ledger(isolated[1])?];
        let client = system.client.with_timeout(Duration::from_secs(2));
        for node in isolated {
            let options = ReadOptions { node: choose_only(node), ..ReadOptions::default() };
            assert_eq!(
                get_error_code(client.read_with_options(KeyList::new(["key"])?, options).await),
                "unavailable"
            );
            let http = system.create_http(node);
            assert_refused(http.send_get("/readyz"), 503, "unavailable", "");
            assert!(http.get_json("/v1/records?key=key&min_height=0").is_ok());
        }
        // Clients and executors still reach the former leader, and must find the new one.
        matches.wait_for_progress().await?;
        system.client.write(Transaction::new().add("key", 1)).await?;
        drop(partitions);
        for node in isolated {
            matches.all[0].check_read(&system.client, choose_only(node)).await?;
        }
        assert_eq!(system.client.read(["key"]).await?.get_integer("key"), Some(1));
        matches.stop_without_reverts().await
    });
}

#[test]
fn continues_every_match_after_all_five_nodes_were_down_for_two_lease_durations() {
    run_system(keep_defaults, async |system| {
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        matches.wait_for_progress().await?;
        system.kill_nodes(&system.list_ledgers().collect::<Vec<_>>())?;
        sleep(LEASE_DURATION + Duration::from_secs(1)).await;
        let count_applied =
            || matches.all.iter().map(|game| game.get_progress().applied_count).sum::<u64>();
        let applied_count = count_applied();
        sleep(LEASE_DURATION).await;
        assert_eq!(count_applied(), applied_count, "an executor applied without a confirmed lease");
        system.list_ledgers().try_for_each(|node| system.restart_node(node))?;
        system.wait_for_blocks(20).await?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn frees_a_dead_executors_records_when_the_saturated_leader_dies_before_the_expiry() {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        options.parameters.budget = create_strict_budget(100);
    };
    run_system(configure, async |system| {
        let create_options = |prefix, executor| MatchOptions {
            prefix,
            count: 50,
            executor: Some(executor),
            ..Default::default()
        };
        let victims =
            Matches::start(&system.client, create_options("victim", EXECUTORS[0])).await?;
        let bystanders =
            Matches::start(&system.client, create_options("bystander", EXECUTORS[1])).await?;
        system.kill_node(EXECUTORS[0])?;
        let kill_time = Instant::now();
        let probe = async || {
            let expiry_height = system.find_lease(EXECUTORS[0]).await?.expiry_height;
            Ok((system.client.get_height().await? + 2 >= expiry_height).then_some(()))
        };
        wait_until("the last blocks of the lease", probe).await?;
        system.kill_node(system.find_leader(TIMEOUT)?)?;
        system.confirm_writable(victims.all[0].get_counter_key(), kill_time).await?;
        victims.stop_after_rollback().await?;
        bystanders.stop_without_reverts().await
    });
}

#[test]
fn lets_no_node_with_an_erased_disk_elect_a_leader_that_lacks_a_checkpoint() {
    run_system(
        |options| options.proxies = Proxies::ALL,
        async |system| {
            let game = system.client.delegate("match").keys(["item"]).await?;
            let leader = system.find_leader(TIMEOUT)?;
            let followers: Vec<_> = system.list_ledgers().filter(|&node| node != leader).collect();
            let [b, erased, d, e] = followers[..] else { unreachable!() };
            let partition = |first: &[NodeId], second: &[NodeId]| {
                let to_endpoints = |nodes: &[NodeId]| {
                    nodes.iter().copied().map(Endpoint::from).collect::<Vec<_>>()
                };
                system.partition(&to_endpoints(first), &to_endpoints(second))
            };
            let first_partition = partition(&[leader, b, erased], &[d, e])?;
            let committed =
                game.apply(Transaction::new().put("item", "committed")).await?.committed().await?;

            system.wipe_node(erased)?;
            let second_partition = partition(&[leader, b], &[erased, d, e])?;
            drop(first_partition);
            system.restart_node(erased)?;
            let erased_http = system.create_http(erased);
            wait_until("the restart", async || Ok(Some(erased_http.get_json("/v1/status")?)))
                .await?;
            let start_time = Instant::now();
            while start_time.elapsed() < LEASE_DURATION {
                assert_eq!(erased_http.get_json("/v1/status")?["role"], "recovering");
                assert_refused(
                    erased_http.send_get("/v1/records?key=item&min_height=0"),
                    503,
                    "unavailable",
                    "",
                );
                for node in [d, e] {
                    let status = system.get_status(node)?;
                    assert!(
                        status.role != NodeRole::Leader && status.height < committed.height,
                        "{status:?}"
                    );
                }
                sleep(Duration::from_millis(100)).await;
            }

            drop(second_partition);
            for node in system.list_ledgers() {
                let options = ReadOptions { node: choose_only(node), ..ReadOptions::default() };
                let records =
                    system.client.read_with_options(KeyList::new(["item"])?, options).await?;
                assert_eq!(records.get_value("item"), Some(&b"committed"[..]), "on {node}");
            }
            game.finish(Transaction::new()).await?;
            Ok(())
        },
    );
}

#[test]
fn serves_a_client_that_is_cut_off_from_the_leader_through_another_voter() {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        options.proxies.client_to_ledger = true;
    };
    run_system(configure, async |system| {
        system.client.write(Transaction::new().add("count", 1)).await?;
        let leader = system.find_leader(TIMEOUT)?;
        let _partition = system.isolate_from_clients(leader)?;
        // The first client has a connection to the leader, and the second never gets one.
        let second = leasehold_client::Client::new(&system.get_profile())?;
        for client in [&system.client, &second] {
            client.write(Transaction::new().add("count", 1)).await?;
        }
        let game = second.delegate("match").keys(["count"]).await?;
        let refusal = second.write(Transaction::new().add("count", 1)).await.unwrap_err();
        assert_eq!(refusal.get_code(), "delegated");
        game.revoke().await?;
        assert_eq!(game.resume().await?.get_integer("count"), Some(3));
        Ok(())
    });
}

#[test]
fn leaders_status_lists_a_stopped_voter_as_lagging() {
    run_system(keep_defaults, async |system| {
        system.kill_node(NodeId::Ledger(4))?;
        wait_until("lagging_voters of [4]", async || {
            let status = system.get_status(system.find_leader(TIMEOUT)?)?;
            Ok((status.lagging_voters == [4]).then_some(()))
        })
        .await?;
        system.restart_node(NodeId::Ledger(4))
    });
}
