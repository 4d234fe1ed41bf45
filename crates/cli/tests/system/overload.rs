//! A saturated ledger and saturated executors: P4 and P5.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use leasehold_api::Block;
use leasehold_client::{Delegation, Transaction};
use leasehold_cluster::ClusterOptions;
use leasehold_protocol::{Budget, Parameters, Permission, Sequence};
use tokio::time::{sleep, timeout};

use crate::support::*;

fn add_flooder(options: &mut ClusterOptions, budget: Budget) {
    options.parameters.budget = budget;
    options.principals.push(("flooder".to_owned(), vec![Permission::Write("flood/".to_owned())]));
}

/// Recomputes each charge from the blocks, and returns the mean time between them.
fn audit_blocks(blocks: &[Block], budget: Budget) -> Duration {
    for block in blocks {
        for transaction in &block.transactions {
            let by_bytes =
                (transaction.raw.as_ref().unwrap().0.len() as u32).div_ceil(budget.max_write_bytes);
            let by_delegations = transaction.delegations.div_ceil(budget.max_delegations_per_write);
            let expected = by_bytes.max(transaction.items.div_ceil(64)).max(by_delegations);
            assert_eq!(transaction.write_count, expected);
        }
        assert!(block.write_count <= budget.writes_per_s * 2 / 5, "block {}", block.height);
    }
    assert!(blocks.windows(2).all(|pair| pair[1].sealed_unix_ms >= pair[0].sealed_unix_ms + 399));
    let span_ms = blocks.last().unwrap().sealed_unix_ms - blocks[0].sealed_unix_ms;
    Duration::from_millis(span_ms) / (blocks.len() as u32 - 1)
}

#[test]
fn reverts_a_mass_of_delegations_in_one_write_of_a_saturated_ledger() {
    let budget = Budget { writes_per_s: 250, ..Budget::default() };
    run_system(
        |options| add_flooder(options, budget),
        async |system| {
            let list_keys = |index: usize| (0..50).map(move |record| format!("{index}/{record}"));
            let delegate = |index: usize| {
                (system.client.delegate(format!("old/{index}")).keys(list_keys(index)))
                    .transaction(Transaction::new().add(format!("{index}/0"), index as i64))
                    .placement(require_executor(EXECUTORS[0]))
                    .detached()
            };
            let victims = try_join_all((0..600).map(delegate)).await?;
            let options = MatchOptions { executor: Some(EXECUTORS[1]), ..Default::default() };
            let bystanders = Matches::start(&system.client, options).await?;
            let flood = Flood::start_writes(&system.create_client("flooder")?, 500);
            flood.wait_for_overload().await?;

            system.kill_node(EXECUTORS[0])?;
            system.confirm_writable("599/0", Instant::now()).await?;
            let (_, end) = system.wait_for_end(victims[0].assignment.number).await?;
            let client = system.client.without_overload_retry();
            let delegate_again =
                |index| client.delegate(format!("new/{index}")).keys(list_keys(index)).detached();
            let results = join_all((0..600).map(delegate_again)).await;
            let refusals: Vec<_> =
                results.iter().filter_map(|result| result.as_ref().err()).collect();
            assert!((1..600).contains(&refusals.len()), "{} refusals", refusals.len());
            assert!(refusals.iter().all(|error| error.get_code() == "overloaded"), "{refusals:?}");

            let blocks = system.fetch_blocks(end.height - 5..=end.height + 2)?;
            assert!(audit_blocks(&blocks, budget) < Duration::from_millis(600));
            assert!(blocks.iter().any(|block| block.write_count == budget.get_block_writes()));
            let expiries = blocks
                .iter()
                .flat_map(|block| &block.transactions)
                .filter(|entry| entry.kind == "expire");
            assert_eq!(expiries.map(|entry| entry.write_count).sum::<u32>(), 1);
            for (index, result) in results.iter().enumerate() {
                let records = system.client.read(list_keys(index)).await?;
                let holder = result.as_ref().ok().map(|info| (info.assignment.number, Sequence(0)));
                assert!(records.iter().all(|record| record.delegation == holder), "{records:?}");
                assert_eq!(records.get_integer(&format!("{index}/0")), Some(index as u64));
            }
            bystanders.stop_without_reverts().await
        },
    );
}

/// Keeps the executor's event loop busy, with transactions that cost the client only a copy.
async fn saturate_executor(handle: Delegation) -> Result<()> {
    let transaction =
        (0..100_000).fold(Transaction::new(), |transaction, _| transaction.add("hot", 0));
    loop {
        try_join_all((0..4).map(|_| handle.apply(transaction.clone()))).await?;
    }
}

#[test]
fn reverts_nothing_during_ten_lease_durations_at_twenty_times_the_budget() {
    let budget = create_strict_budget(50);
    run_system(
        |options| add_flooder(options, budget),
        async |system| {
            // 375 checkpoints, 400 direct writes and 225 new delegations a second.
            let options = MatchOptions {
                count: 150,
                tick_interval: Duration::from_millis(300),
                ..Default::default()
            };
            let matches = Matches::start(&system.client, options).await?;
            let hot = system.client.delegate("hot").keys(["hot"]).await?;
            let saturation = tokio::spawn(saturate_executor(hot));
            let flooder = system.create_client("flooder")?.without_overload_retry();
            let writes = Flood::start_writes(&flooder, 400);
            let delegations = Flood::start(225, move |index| {
                let key = format!("flood/match/{index}");
                let request = flooder.delegate(&key).keys([&key]).detached();
                async move { request.await.map(drop) }
            });

            let leader = system.find_leader(TIMEOUT)?;
            let (start_time, http) = (Instant::now(), system.create_http(leader));
            while start_time.elapsed() < 10 * LEASE_DURATION {
                matches.wait_for_progress().await?;
                for class in ["direct", "delegate", "periodic"] {
                    let queued = http.get_metric(&format!(
                        "leasehold_ledger_queued_writes{{class=\"{class}\"}}"
                    ))?;
                    assert!(
                        queued <= f64::from(10 * budget.get_block_writes()),
                        "{queued} writes of {class}"
                    );
                }
            }
            let height = system.client.get_height().await?;
            audit_blocks(&system.fetch_blocks(height - 20..=height)?, budget);
            for flood in [writes, delegations] {
                assert!(flood.count_code("ok") > 100 && flood.count_code("overloaded") > 1000);
            }
            assert!(!saturation.is_finished(), "{:?}", saturation.await);
            saturation.abort();

            let game = matches.all[0].handle.clone();
            matches.stop_without_reverts().await?;
            sleep(Duration::from_secs(1)).await;
            let height = system.client.get_height().await?;
            let applied = game.apply(Transaction::new().delete(game.get_keys().get_key(0))).await?;
            let lag_blocks = timeout(TIMEOUT, applied.committed()).await??.height - height;
            assert!(lag_blocks <= 5, "after the overload, a commit takes {lag_blocks} blocks");
            Ok(())
        },
    );
}

/// `large_count` delegations grow from nothing to `record_count` records of 64 KiB.
fn check_growth(parameters: Parameters, large_count: usize, record_count: usize) {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        options.parameters = parameters;
    };
    run_system(configure, async |system| {
        let delegate = |name: String, executor| {
            let builder = system
                .client
                .delegate(&name)
                .keys((0..record_count).map(|index| format!("{name}/{index}")));
            builder.placement(require_executor(executor)).into_future()
        };
        let large = (0..large_count).map(|index| delegate(format!("large/{index}"), EXECUTORS[0]));
        let large = futures_util::future::try_join_all(large).await?;
        let small = EXECUTORS.map(|executor| delegate(format!("small/{executor}"), executor));
        let small = futures_util::future::try_join_all(small).await?;
        let mut value = vec![0; 64 * 1024];
        for handle in &large {
            let growth = handle.get_keys().iter().fold(Transaction::new(), |growth, key| {
                rand::fill(&mut value[..]);
                growth.put(key, &value)
            });
            handle.apply(growth).await?;
        }
        system.wait_for_blocks(5).await?;
        let refused = system.client.without_overload_retry().delegate("new").keys(["new"]).await;
        assert_eq!(get_error_code(refused), "overloaded");

        let start_height = system.client.get_height().await?;
        for handle in &small {
            let write = Transaction::new().put(handle.get_keys().get_key(0), "1");
            handle.apply(write.clone()).await?.committed().await?;
            handle.finish(write).await?;
        }
        let block_count = system.client.get_height().await?.count_since(start_height);
        println!("four small checkpoints took {block_count} blocks");
        assert!(block_count < 30, "four small checkpoints took {block_count} blocks");
        Ok(())
    });
}

#[test]
fn keeps_small_matches_current_and_refuses_new_names_after_empty_delegations_grow() {
    // One round of the large checkpoints takes 40 s, or 100 blocks.
    let budget = Budget { writes_per_s: 100, ..Budget::default() };
    check_growth(
        Parameters { budget, max_checkpoint_interval_s: 20, ..Parameters::default() },
        250,
        1,
    );
}

#[test]
#[ignore = "needs a release build and several GB of memory"]
fn keeps_small_matches_current_beside_1000_large_ones() {
    // One round takes 65 s.
    check_growth(Parameters { max_checkpoint_interval_s: 30, ..Parameters::default() }, 1000, 8);
}
