//! Admission and rebalancing on executors that real programs keep busy.
//!
//! `cargo test -p leasehold --test system -- --ignored --nocapture --test-threads 1 utilization`

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use leasehold_client::Client;
use leasehold_cluster::{ClusterOptions, NodeId};
use leasehold_protocol::ProgramHash;
use tokio::time::sleep;

use crate::support::*;

const TICK_PERIOD: Duration = Duration::from_millis(100);

fn configure_executors(options: &mut ClusterOptions) {
    options.executor_count = 4;
}

/// Each call takes time in proportion to `step_count`.
async fn deploy_loop(client: &Client, step_count: u32) -> Result<ProgramHash> {
    let text = format!(
        r#"(module (memory (export "memory") 1)
          (func (export "leasehold_call_v1") (param i32) (local $index i32) (local $value i64)
            (loop $next
              (local.set $value (i64.rem_u (i64.const -1) (i64.or (local.get $value) (i64.const 77))))
              (br_if $next (i32.lt_u
                (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const {step_count}))))
            (i64.store (i32.const 0) (local.get $value))))"#
    );
    Ok(client.deploy_program(&wat::parse_str(text)?).await?)
}

async fn start_match(
    client: &Client,
    index: usize,
    hash: ProgramHash,
    has_standby: bool,
) -> leasehold_client::Result<()> {
    let builder = client.delegate(index.to_string()).keys([index.to_string()]);
    builder.program(hash, Some(TICK_PERIOD)).standby(has_standby).detached().await.map(drop)
}

fn count_ticks(system: &System, executor: NodeId) -> Result<f64> {
    system.create_http(executor).get_metric("leasehold_executor_applied_ticks_total")
}

/// Returns the share of the ticks of `match_count` matches that `executors` apply in `duration`.
async fn measure_tick_fraction(
    system: &System,
    executors: &[NodeId],
    match_count: usize,
    duration: Duration,
) -> Result<f64> {
    let count_all = || executors.iter().map(|&it| count_ticks(system, it)).sum::<Result<f64>>();
    let (start_count, start_time) = (count_all()?, Instant::now());
    sleep(duration).await;
    let period_count = start_time.elapsed().div_duration_f64(TICK_PERIOD);
    Ok((count_all()? - start_count) / (match_count as f64 * period_count))
}

/// Returns the utilization in percent and the delegation count of each executor.
async fn list_loads(system: &System) -> Result<(Vec<f64>, Vec<u32>)> {
    let leases = system.client.list_leases().await?.into_iter();
    Ok(leases.map(|it| (f64::from(it.utilization_percent), it.delegation_count)).unzip())
}

fn get_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn offer_excess_load(has_standby: bool) {
    run_system(configure_executors, async |system| {
        const OFFERED_COUNT: usize = 12_000;
        let hash = deploy_loop(&system.client, 25_000).await?;
        let client = system.client.with_timeout(Duration::from_secs(15));
        let requests =
            (0..OFFERED_COUNT).map(|index| start_match(&client, index, hash, has_standby));
        let errors = join_all(requests).await.into_iter().filter_map(Result::err);
        let overloaded_count = errors.filter(|error| error.get_code() == "overloaded").count();
        system.wait_for_blocks(10).await?;
        let (percents, counts) = list_loads(system).await?;
        let match_count = counts.iter().sum::<u32>() as usize;
        println!("{match_count} admitted, {overloaded_count} overloaded, at {percents:?}");
        assert!(
            match_count <= OFFERED_COUNT / 2 && overloaded_count > 0 && get_mean(&percents) > 55.0
        );

        let mut executors: Vec<_> = system.list_executors().collect();
        let steady =
            measure_tick_fraction(system, &executors, match_count, Duration::from_secs(10)).await?;
        if has_standby {
            system.kill_node(executors.remove(0))?;
        }
        let later =
            measure_tick_fraction(system, &executors, match_count, Duration::from_secs(20)).await?;
        println!("ticks: {steady:.4}, then {later:.4} at {:?}", list_loads(system).await?.0);
        assert!(steady.min(later) >= 0.99);
        Ok(())
    });
}

#[test]
#[ignore = "needs 8 idle cores"]
fn admitted_matches_keep_their_ticks_at_twice_the_capacity() {
    offer_excess_load(false);
}

#[test]
#[ignore = "needs 8 idle cores"]
fn admitted_matches_with_standbys_keep_their_ticks_when_an_executor_fails() {
    offer_excess_load(true);
}

fn rebalance_after_restart(has_standby: bool) {
    run_system(configure_executors, async |system| {
        let client = &system.client;
        let hashes = [deploy_loop(client, 5_000).await?, deploy_loop(client, 50_000).await?];
        let mut match_count = 0;
        while get_mean(&list_loads(system).await?.0) < 52.0 {
            let indexes = match_count..match_count + 100;
            let choose_hash = || hashes[usize::from(rand::random::<bool>())];
            try_join_all(
                indexes.map(|index| start_match(client, index, choose_hash(), has_standby)),
            )
            .await?;
            match_count += 100;
        }
        system.wait_for_blocks(10).await?;
        system.drain_node(EXECUTORS[0])?;
        system.wait_for_exit(EXECUTORS[0], TIMEOUT)?;
        system.restart_node(EXECUTORS[0])?;
        wait_until("the metrics", async || count_ticks(system, EXECUTORS[0]).map(Some)).await?;
        let executors: Vec<_> = system.list_executors().collect();
        for elapsed_s in (10..=60).step_by(10) {
            let fraction =
                measure_tick_fraction(system, &executors, match_count, Duration::from_secs(10))
                    .await?;
            println!("{elapsed_s} s: {:?}, ticks {fraction:.4}", list_loads(system).await?);
        }
        let (percents, counts) = list_loads(system).await?;
        assert!(percents.iter().all(|&percent| percent <= 1.2 * get_mean(&percents)));
        sleep(Duration::from_secs(25)).await;
        assert_eq!(list_loads(system).await?.1, counts, "a steady cluster moves nothing");
        Ok(())
    });
}

#[test]
#[ignore = "needs 8 idle cores"]
fn restarted_executor_gets_its_share_of_uneven_matches_by_moves() {
    rebalance_after_restart(false);
}

#[test]
#[ignore = "needs 8 idle cores"]
fn restarted_executor_gets_its_share_of_uneven_matches_by_switches() {
    rebalance_after_restart(true);
}
