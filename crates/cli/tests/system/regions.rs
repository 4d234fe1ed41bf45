//! Matches stay in their region through drains, failovers and reassignments.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::{Delegation, Transaction};
use leasehold_cluster::{ClusterOptions, Endpoint, LinkDelay, NodeId, Proxies};
use leasehold_protocol::{Continuation, DelegationInfo, DelegationNumber, End};

use crate::support::*;

/// The executors with an even index are in `eu`.
fn configure_regions(options: &mut ClusterOptions, executor_count: usize) {
    (options.executor_count, options.regions) = (executor_count, vec!["eu".into(), "us".into()]);
}

fn get_region(system: &System, executor: &str) -> &'static str {
    let Some(NodeId::Executor(index)) = system.find_node(executor) else {
        panic!("{executor:?} is no executor")
    };
    ["eu", "us"][index % 2]
}

/// Waits until the latest delegation with this one's name is active, and `is_expected`.
async fn wait_for_placement(
    system: &System,
    mut number: DelegationNumber,
    is_expected: impl Fn(&DelegationInfo) -> bool,
) -> Result<DelegationInfo> {
    let probe = async || {
        let info = system.client.get_delegation(number).await?;
        if let Some(End { continuation: Continuation::Successor(successor), .. }) = info.end {
            number = successor.number;
        }
        Ok((info.end.is_none() && is_expected(&info)).then_some(info))
    };
    wait_until("a placement", probe).await
}

#[test]
fn match_and_standby_stay_in_their_region_until_it_has_no_executor() {
    run_system(
        |options| configure_regions(options, 6),
        async |system| {
            let builder = system.client.delegate("match").keys(["a"]).region("eu");
            let handle = builder.standby(true).reassign(true).replay(true).await?;
            let (first, mut stopped) = (handle.get_number(), Vec::new());
            for is_drain in [true, false] {
                let is_protected = |info: &DelegationInfo| {
                    !stopped.contains(&info.executor)
                        && info.standby.as_ref().is_some_and(|name| !stopped.contains(name))
                };
                let info = wait_for_placement(system, first, is_protected).await?;
                let names = [&info.executor, info.standby.as_ref().unwrap()];
                assert_eq!(names.map(|name| get_region(system, name)), ["eu"; 2]);
                handle.apply(Transaction::new().add("a", 1)).await?.committed().await?;
                let node = system.find_node(&info.executor).unwrap();
                if is_drain {
                    system.drain_node(node)?;
                    system.wait_for_exit(node, TIMEOUT)?;
                } else {
                    system.kill_node(node)?;
                }
                stopped.push(info.executor);
            }
            wait_for_placement(system, first, |info| !stopped.contains(&info.executor)).await?;
            system.wait_for_blocks(10).await?;
            let last = wait_for_placement(system, first, |_| true).await?;
            assert_eq!((get_region(system, &last.executor), last.standby), ("eu", None));

            system.kill_node(system.find_node(&last.executor).unwrap())?;
            let fault_time = Instant::now();
            wait_for_placement(system, first, |info| get_region(system, &info.executor) == "us")
                .await?;
            handle.apply(Transaction::new().add("a", 1)).await?.committed().await?;
            assert!(fault_time.elapsed() <= WRITABLE_DEADLINE, "{:?}", fault_time.elapsed());
            assert_eq!(
                system.client.read(["a"]).await?.get_value("a"),
                Some(&3u64.to_le_bytes()[..])
            );
            Ok(())
        },
    );
}

#[test]
fn standby_in_another_region_is_opt_in_and_a_mistyped_region_is_refused() {
    run_system(
        |options| configure_regions(options, 2),
        async |system| {
            let delegate = |name: &str, region: &str| {
                system.client.delegate(name).keys([name]).region(region).standby(true)
            };
            assert_eq!(get_error_code(delegate("mistyped", "su").await), "not_found");
            let local = delegate("local", "us").await?;
            let remote = delegate("remote", "us").remote_standby(true).await?;
            let info =
                wait_for_placement(system, remote.get_number(), |it| it.standby.is_some()).await?;
            let names = [&info.executor, info.standby.as_ref().unwrap()];
            assert_eq!(names.map(|name| get_region(system, name)), ["us", "eu"]);
            let info = system.client.get_delegation(local.get_number()).await?;
            assert_eq!((info.region.as_deref(), info.standby), (Some("us"), None));
            Ok(())
        },
    );
}

const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Puts the clients and two voters in `eu`, and three voters in `us`. `match_delay` is on the links
/// between the regions that can carry an acknowledgement, or a stream for which one waits.
fn configure_distant_regions(options: &mut ClusterOptions, match_delay: &Arc<LinkDelay>) {
    configure_regions(options, 6);
    options.proxies = Proxies::ALL;
    let list_nodes = |executors: [usize; 3], ledgers: std::ops::Range<usize>| {
        let executors = executors.into_iter().map(NodeId::Executor);
        executors.chain(ledgers.map(NodeId::Ledger)).map(Endpoint::from)
    };
    let ledger_delay = Arc::new(LinkDelay::new(ROUND_TRIP / 2));
    for eu in list_nodes([0, 2, 4], 0..2).chain([Endpoint::Clients]) {
        for us in list_nodes([1, 3, 5], 2..5) {
            let is_ledger = |it: &Endpoint| matches!(it, Endpoint::Node(NodeId::Ledger(_)));
            let delay = if [eu, us].iter().any(is_ledger) { &ledger_delay } else { match_delay };
            options.link_delays.extend([(eu, us), (us, eu)].map(|it| (it, delay.clone())));
        }
    }
}

/// Commits a tick in each match, and returns the time that each acknowledgement took, in order.
async fn commit_ticks(handles: &[Delegation]) -> Result<Vec<Duration>> {
    let commit_tick = async |handle: &Delegation| {
        let start_time = Instant::now();
        let applied = handle.apply(Transaction::new().add(handle.get_keys().get_key(0), 1)).await?;
        let latency = start_time.elapsed();
        applied.committed().await.map(|_| latency)
    };
    let mut latencies = try_join_all(handles.iter().map(commit_tick)).await?;
    latencies.sort();
    Ok(latencies)
}

#[test]
fn no_acknowledgement_crosses_distant_regions_until_one_is_lost() {
    let match_delay = Arc::new(LinkDelay::new(ROUND_TRIP / 2));
    let configure = |options: &mut ClusterOptions| configure_distant_regions(options, &match_delay);
    run_system(configure, async |system| {
        let keys: Vec<_> = (0..24).map(|index| format!("match/{index}")).collect();
        let requests = keys.iter().enumerate().map(|(index, key)| {
            let builder = system.client.delegate(key).keys([key]).region("eu");
            builder.standby(index % 2 == 0).reassign(true).replay(true).into_future()
        });
        let handles = try_join_all(requests).await?;
        let (executors, mut latencies) = ([0, 2, 4].map(NodeId::Executor), Vec::new());
        // The last failure takes both executors of some groups, which are then reassigned.
        for (indexes, is_drain) in [(0..1, true), (1..2, false), (2..3, true), (0..2, false)] {
            let stopped = &executors[indexes];
            let leases = try_join_all(stopped.iter().map(|&node| system.find_lease(node))).await?;
            match is_drain {
                true => system.drain_node(stopped[0])?,
                false => system.kill_nodes(stopped)?,
            }
            for (&node, lease) in stopped.iter().zip(&leases) {
                latencies.extend(commit_ticks(&handles).await?);
                while system.is_running(node) {
                    latencies.extend(commit_ticks(&handles).await?);
                }
                system.restart_node(node)?;
                system.wait_for_new_lease(node, lease).await?;
            }
            for _ in 0..3 {
                latencies.extend(commit_ticks(&handles).await?);
            }
            assert_eq!(match_delay.count_bytes(), 0, "after the restart of {stopped:?}");
        }

        system.kill_nodes(&[&executors[..], &[0, 1].map(NodeId::Ledger)].concat())?;
        let fault_time = Instant::now();
        commit_ticks(&handles).await?;
        let recovery_duration = fault_time.elapsed();
        assert!(recovery_duration <= WRITABLE_DEADLINE, "{recovery_duration:?}");
        let remote_latency = commit_ticks(&handles).await?[0];
        assert!(remote_latency >= ROUND_TRIP && match_delay.count_bytes() > 0);

        let records = system.client.read(&keys).await?;
        let tick_count = (latencies.len() / keys.len() + 2) as u64;
        keys.iter().for_each(|key| assert_eq!(records.get_integer(key), Some(tick_count)));
        latencies.sort();
        let median = latencies[latencies.len() / 2];
        println!("acks took {median:?}, and {remote_latency:?} after {recovery_duration:?}");
        Ok(())
    });
}
