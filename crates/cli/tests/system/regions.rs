//! Matches stay in their region through drains, failovers and reassignments.

use std::time::Instant;

use anyhow::Result;
use leasehold_client::Transaction;
use leasehold_cluster::{ClusterOptions, NodeId};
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
