//! One of a delegation's two executors fails: P6.

use std::time::Instant;

use anyhow::Result;
use leasehold_cluster::{ClusterOptions, NodeId, Proxies};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, decode_value};
use leasehold_protocol::{Continuation, WatchDecoder, WatchFilter, WatchPart};

use crate::support::*;

fn add_executor(options: &mut ClusterOptions) {
    options.executor_count = 3;
}

fn add_executor_and_proxies(options: &mut ClusterOptions) {
    (options.executor_count, options.proxies) = (3, Proxies::ALL);
}

async fn start_matches(system: &System) -> Result<Matches> {
    let options =
        MatchOptions { executor: Some(EXECUTORS[0]), has_standby: true, ..Default::default() };
    Matches::start(&system.client, options).await
}

/// Waits until every match has two executors, neither of which is in `failed`. Returns those of
/// the first match, the primary first.
async fn wait_for_protection(
    system: &System,
    matches: &Matches,
    failed: &[NodeId],
) -> Result<[NodeId; 2]> {
    let mut pairs = Vec::new();
    for game in &matches.all {
        let find_pair = async || {
            let info = system.client.get_delegation(game.handle.get_number()).await?;
            let standby = info.standby.and_then(|name| system.find_node(&name));
            let pair = system.find_node(&info.executor).zip(standby).map(<[NodeId; 2]>::from);
            Ok(pair.filter(|pair| !pair.iter().any(|node| failed.contains(node))))
        };
        pairs.push(wait_until("an attached standby", find_pair).await?);
    }
    matches.wait_for_progress().await?;
    Ok(pairs[0])
}

/// Injects a fault into the first match's primary or standby, and keeps what `inject` returns.
async fn check_failover<T>(
    system: &System,
    role: usize,
    inject: impl FnOnce(NodeId) -> Result<T>,
) -> Result<()> {
    let matches = start_matches(system).await?;
    let node = wait_for_protection(system, &matches, &[]).await?[role];
    let _fault = inject(node)?;
    wait_for_protection(system, &matches, &[node]).await?;
    matches.stop_without_reverts().await
}

#[test]
fn survives_the_kills_of_two_primaries_in_turn_over_tls() {
    run_system(
        |options| (options.executor_count, options.use_tls) = (3, true),
        async |system| {
            let matches = start_matches(system).await?;
            let [first, _] = wait_for_protection(system, &matches, &[]).await?;
            system.kill_node(first)?;
            let [second, _] = wait_for_protection(system, &matches, &[first]).await?;
            system.kill_node(second)?;
            matches.stop_without_reverts().await
        },
    );
}

#[test]
fn a_watch_learns_of_a_failover_without_another_snapshot() {
    run_system(add_executor, async |system| {
        let matches = start_matches(system).await?;
        let [primary, standby] = wait_for_protection(system, &matches, &[]).await?;
        let expected = (standby.to_string(), {
            let mut others =
                system.list_executors().filter(|node| ![primary, standby].contains(node));
            others.next().map(|node| node.to_string())
        });
        let filter = WatchFilter::Delegation(matches.all[0].handle.get_number());
        let (mut connection, mut decoder) =
            (system.connect_to_leader().await?, WatchDecoder::default());
        let request = LedgerRequest::Watch { id: 1, filter, after_height: None };
        let (mut response, mut snapshot_count) = (connection.send_request(&request).await?, 0);
        loop {
            if let LedgerResponse::WatchPart { part, .. } = response {
                let part = decode_value(&part)?;
                if matches!(part, WatchPart::Snapshot(_)) {
                    snapshot_count += 1;
                    assert_eq!(snapshot_count, 1);
                    system.kill_node(primary)?;
                }
                let mut infos =
                    decoder.decode_part(part)?.into_iter().flat_map(|block| block.delegations);
                if infos.any(|info| (info.executor, info.standby) == expected) {
                    return matches.stop_without_reverts().await;
                }
            }
            response = connection.receive_response().await?;
        }
    });
}

#[test]
fn survives_a_paused_primary_that_returns() {
    run_system(add_executor, async |system| {
        let matches = start_matches(system).await?;
        let [primary, _] = wait_for_protection(system, &matches, &[]).await?;
        system.pause_node(primary)?;
        wait_for_protection(system, &matches, &[primary]).await?;
        system.resume_node(primary)?;
        matches.stop_without_reverts().await
    });
}

#[test]
fn survives_a_primary_that_is_cut_off_from_the_ledger() {
    run_system(add_executor_and_proxies, async |system| {
        check_failover(system, 0, |node| system.isolate_from_ledger(node)).await
    });
}

#[test]
fn recovers_every_tick_after_all_executors_have_lost_their_leases() {
    run_system(add_executor_and_proxies, async |system| {
        let matches = start_matches(system).await?;
        wait_for_protection(system, &matches, &[]).await?;
        let numbers = Vec::from_iter(matches.all.iter().map(|game| game.handle.get_number()));
        let isolate = |index| system.isolate_from_ledger(NodeId::Executor(index));
        let faults = (0..3).map(isolate).collect::<Result<Vec<_>>>()?;
        for &number in &numbers {
            assert!(system.wait_for_end(number).await?.1.is_reverted);
        }
        drop(faults);
        matches.wait_for_progress().await?;
        for game in matches.stop().await? {
            assert_eq!(game.get_progress().rolled_back_count, 0);
        }
        for number in numbers {
            let continuation = system.wait_for_end(number).await?.1.continuation;
            assert!(matches!(continuation, Continuation::Recovered(_)), "{continuation:?}");
        }
        Ok(())
    });
}

#[test]
fn survives_an_isolated_standby() {
    run_system(add_executor_and_proxies, async |system| {
        check_failover(system, 1, |node| system.isolate_node(node)).await
    });
}

#[test]
fn survives_a_primary_and_a_standby_that_send_but_do_not_receive() {
    for role in [0, 1] {
        run_system(add_executor_and_proxies, async |system| {
            check_failover(system, role, |node| system.partition_inbound(node)).await
        });
    }
}

/// A move, which takes seconds, would end the delegation.
#[test]
fn fails_over_from_a_primary_that_is_cut_off_from_its_clients() {
    run_system(add_executor_and_proxies, async |system| {
        let matches = start_matches(system).await?;
        let [primary, _] = wait_for_protection(system, &matches, &[]).await?;
        let numbers: Vec<_> = matches.all.iter().map(|game| game.handle.get_number()).collect();
        let _fault = system.isolate_from_clients(primary)?;
        matches.wait_for_progress().await?;
        matches.wait_for_progress().await?;
        for number in numbers {
            assert_eq!(system.client.get_delegation(number).await?.end, None);
        }
        matches.stop_without_reverts().await
    });
}

/// A move would end the delegations.
#[test]
fn switches_the_groups_of_a_draining_primary_over_tls() {
    run_system(
        |options| (options.executor_count, options.use_tls) = (3, true),
        async |system| {
            let matches = start_matches(system).await?;
            let [primary, _] = wait_for_protection(system, &matches, &[]).await?;
            let numbers: Vec<_> = matches.all.iter().map(|game| game.handle.get_number()).collect();
            system.drain_node(primary)?;
            wait_for_protection(system, &matches, &[primary]).await?;
            system.wait_for_exit(primary, TIMEOUT)?;
            for number in numbers {
                assert_eq!(system.client.get_delegation(number).await?.end, None);
            }
            assert!(system.read_log_tail(primary, 20).contains("the group has switched"));
            matches.stop_without_reverts().await
        },
    );
}

#[test]
fn reverts_when_both_executors_die() {
    run_system(keep_defaults, async |system| {
        let matches = start_matches(system).await?;
        let executors = wait_for_protection(system, &matches, &[]).await?;
        let fault_time = Instant::now();
        system.kill_nodes(&executors)?;
        system.confirm_writable(matches.all[0].get_counter_key(), fault_time).await?;
        matches.stop_after_rollback().await.map(drop)
    });
}
