//! Whatever an executor applies, it can commit, and the ledger shows only whole checkpoints.

use std::time::{Duration, Instant};

use leasehold_client::{Error, Transaction};
use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_KEY_BYTES, MAX_RECORDS};
use leasehold_protocol::{self as protocol, Budget, EndReason};
use rand::RngCore;

use crate::support::*;

/// Grows a delegation with the most records and the longest keys to its limit, and one byte more.
fn check_size_limit(budget: Budget) {
    let limit = budget.get_max_delegation_bytes();
    let key_bytes = if limit == MAX_DELEGATION_BYTES { MAX_KEY_BYTES } else { 8 };
    run_system(
        |options| options.parameters.budget = budget,
        async |system| {
            let executor = Some(EXECUTORS[0]);
            let bystanders =
                Matches::start(&system.client, MatchOptions { executor, ..Default::default() })
                    .await?;
            let keys: Vec<_> =
                (0..MAX_RECORDS).map(|index| format!("{index:0key_bytes$}")).collect();
            let game = system
                .client
                .delegate("large")
                .keys(&keys)
                .placement(require_executor(EXECUTORS[0]))
                .await?;
            let mut values = vec![vec![0; limit / MAX_RECORDS]; MAX_RECORDS];
            values[0].resize(limit / MAX_RECORDS + limit % MAX_RECORDS, 0);
            // The second round replaces every byte, while the first may still be in flight.
            for _ in 0..2 {
                values.iter_mut().for_each(|value| rand::rng().fill_bytes(value));
                let fill = keys
                    .iter()
                    .zip(&values)
                    .fold(Transaction::new(), |fill, (key, value)| fill.put(key, value));
                game.apply(fill).await?;
            }

            let error = game
                .apply(Transaction::new().put(&keys[1], vec![0; values[1].len() + 1]))
                .await
                .unwrap_err();
            assert!(matches!(error, Error::Refused(protocol::Error::TooLarge { .. })), "{error}");
            let message = error.to_string();
            assert!(
                message.contains(&(limit + 1).to_string()) && message.contains(&limit.to_string()),
                "{message}"
            );

            assert_eq!(game.finish_with_result(Transaction::new(), &[7; 256]).await?.sequence, 3);
            let records = system.client.read(&keys).await?;
            assert!(records.iter().all(|record| record.delegation.is_none()));
            assert!(
                records
                    .iter()
                    .map(|record| record.value.unwrap())
                    .eq(values.iter().map(Vec::as_slice))
            );
            bystanders.stop_without_reverts().await
        },
    );
}

#[test]
fn refuses_an_update_above_the_size_limit_and_commits_all_below_it() {
    check_size_limit(Budget::default());
}

#[test]
fn commits_the_largest_delegation_that_a_small_budget_allows() {
    check_size_limit(Budget { writes_per_s: 100, ..Budget::default() });
}

#[test]
fn shows_whole_checkpoints_when_an_executor_dies_amid_a_batch_of_many_writes() {
    run_system(
        |options| options.parameters.budget.writes_per_s = 100,
        async |system| {
            // One round of checkpoints is about 100 writes, and a block holds 40.
            let options = MatchOptions {
                count: 40,
                executor: Some(EXECUTORS[0]),
                noise_bytes: 2000,
                ..Default::default()
            };
            let matches = Matches::start(&system.client, options).await?;
            matches.wait_for_progress().await?;
            matches.wait_for_progress().await?;
            system.kill_node(EXECUTORS[0])?;
            let kill_time = Instant::now();
            system.confirm_writable(matches.all[0].get_counter_key(), kill_time).await?;

            let mut committed_heights = Vec::new();
            for game in matches.stop_after_rollback().await? {
                let (info, end) = system.wait_for_end(game.handle.get_number()).await?;
                assert_eq!((end.is_reverted, end.reason), (true, EndReason::LeaseExpired));
                committed_heights.push(info.committed_height);
            }
            assert_ne!(
                committed_heights.iter().min(),
                committed_heights.iter().max(),
                "one block held the round"
            );
            Ok(())
        },
    );
}

#[test]
fn hands_back_the_applied_state_at_the_end_height_unless_it_was_extended() {
    run_system(keep_defaults, async |system| {
        let delegate = |name: &'static str| {
            (system.client.delegate(name).keys([name]).duration(Duration::from_secs(5)))
                .checkpoint_interval(Duration::from_secs(60))
                .into_future()
        };
        let (short, extended) = tokio::try_join!(delegate("short"), delegate("extended"))?;
        let applied = short.apply(Transaction::new().put("short", "kept")).await?;
        extended.extend(Duration::from_secs(600)).await?;
        assert_eq!(
            get_error_code(system.client.write(Transaction::new().delete("short")).await),
            "delegated"
        );

        applied.committed().await?;
        let (_, end) = system.wait_for_end(short.get_number()).await?;
        assert_eq!((end.is_reverted, end.reason), (false, EndReason::TimedOut));
        assert_eq!(
            get_error_code(short.apply(Transaction::new().delete("short")).await),
            "stale_delegation"
        );
        system
            .client
            .write(Transaction::new().expect_value("short", "kept").delete("short"))
            .await?;
        system.wait_for_blocks(3).await?;
        extended.finish(Transaction::new()).await?;
        Ok(())
    });
}
