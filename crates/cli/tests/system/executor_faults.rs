//! An executor dies, stalls, is cut off or drains: P1 and P4.

use std::time::Instant;

use anyhow::Result;
use leasehold_client::{Delegation, Error, Transaction};
use leasehold_cluster::{NodeId, Proxies};
use leasehold_protocol::limits::{BLOCK_TIME, MAX_UPLOAD_STALL_BLOCKS};
use leasehold_protocol::{Continuation, EndReason, Height};

use crate::support::*;

fn place_matches(prefix: &'static str, executor: NodeId) -> MatchOptions {
    MatchOptions { prefix, executor: Some(executor), ..Default::default() }
}

/// A busy and an idle delegation on the second executor, which must not notice the first one's fault.
struct Bystanders {
    busy: Matches,
    idle: Delegation,
}

impl Bystanders {
    async fn start(system: &System) -> Result<Self> {
        let idle =
            system.client.delegate("idle").keys(["idle"]).placement(require_executor(EXECUTORS[1]));
        let (busy, idle) = tokio::join!(
            Matches::start(&system.client, place_matches("bystander", EXECUTORS[1])),
            idle.into_future(),
        );
        Ok(Self { busy: busy?, idle: idle? })
    }

    async fn stop_without_reverts(self) -> Result<()> {
        self.busy.stop_without_reverts().await?;
        self.idle.apply(Transaction::new().put("idle", "alive")).await?.committed().await?;
        Ok(())
    }
}

/// Injects a fault into the first executor, and keeps what `inject` returns until its matches have
/// rolled back.
async fn check_rollback<T>(
    system: &System,
    inject: impl FnOnce() -> Result<T>,
) -> Result<EndReason> {
    check_delayed_rollback(system, inject, async |_| Ok(())).await
}

/// Runs `wait_for_decline` between the return of the records and the wait for the rollback notices.
async fn check_delayed_rollback<T>(
    system: &System,
    inject: impl FnOnce() -> Result<T>,
    wait_for_decline: impl AsyncFnOnce(&Matches) -> Result<()>,
) -> Result<EndReason> {
    let (victims, bystanders) = tokio::try_join!(
        Matches::start(&system.client, place_matches("victim", EXECUTORS[0])),
        Bystanders::start(system),
    )?;
    victims.wait_for_progress().await?;
    let (fault_time, _fault) = (Instant::now(), inject()?);
    for game in [&victims.all[0], &victims.all[9]] {
        system.confirm_writable(game.get_counter_key(), fault_time).await?;
    }
    wait_for_decline(&victims).await?;
    let victims = victims.stop_after_rollback().await?;
    bystanders.stop_without_reverts().await?;
    Ok(system.wait_for_end(victims[0].handle.get_number()).await?.1.reason)
}

#[test]
fn rolls_back_to_the_last_checkpoint_after_a_kill() {
    run_system(keep_defaults, async |system| {
        let reason = check_rollback(system, || system.kill_node(EXECUTORS[0])).await?;
        assert_eq!(reason, EndReason::LeaseExpired);
        Ok(())
    });
}

#[test]
fn rolls_back_when_an_executor_is_cut_off_from_the_ledger() {
    run_system(
        |options| options.proxies = Proxies::ALL,
        async |system| {
            let lease = system.find_lease(EXECUTORS[0]).await?;
            let reason =
                check_rollback(system, || system.isolate_from_ledger(EXECUTORS[0])).await?;
            assert_eq!(reason, EndReason::LeaseExpired);
            system.wait_for_new_lease(EXECUTORS[0], &lease).await.map(drop)
        },
    );
}

#[test]
fn keeps_committing_through_a_follower_when_cut_off_from_the_leader() {
    run_system(
        |options| options.proxies = Proxies::ALL,
        async |system| {
            // These checkpoints exceed a renewal's one write, so they need credits.
            let options =
                MatchOptions { noise_bytes: 2000, ..place_matches("match", EXECUTORS[0]) };
            let matches = Matches::start(&system.client, options).await?;
            let leader = system.find_leader(TIMEOUT)?;
            let _partition = system.partition(&[EXECUTORS[0].into()], &[leader.into()])?;
            system.wait_for_blocks(25).await?;
            matches.wait_for_progress().await?;
            matches.stop_without_reverts().await
        },
    );
}

#[test]
fn revokes_without_loss_from_an_executor_that_renews_but_serves_no_client() {
    run_system(
        |options| options.proxies = Proxies::ALL,
        async |system| {
            let lease = system.find_lease(EXECUTORS[0]).await?;
            let matches =
                Matches::start(&system.client, place_matches("match", EXECUTORS[0])).await?;
            matches.wait_for_progress().await?;
            let (fault_time, _partition) =
                (Instant::now(), system.isolate_from_clients(EXECUTORS[0])?);
            system.confirm_writable(matches.all[0].get_counter_key(), fault_time).await?;
            for game in matches.stop().await? {
                let (_, end) = system.wait_for_end(game.handle.get_number()).await?;
                assert_eq!((end.is_reverted, end.reason), (false, EndReason::Revoked));
            }
            assert_eq!(system.find_lease(EXECUTORS[0]).await?.id, lease.id);
            Ok(())
        },
    );
}

#[test]
fn rolls_back_when_an_executor_renews_but_neither_serves_nor_hands_back() {
    run_system_for(
        BLOCK_TIME * MAX_UPLOAD_STALL_BLOCKS as u32,
        |options| options.proxies = Proxies::ALL,
        async |system| {
            let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
            let stall_executor = || {
                interceptor.set_policy(Policy::DropCheckpoints);
                system.isolate_from_clients(EXECUTORS[0])
            };
            // An executor that keeps its lease tries a recovery until its upload has stalled for
            // `MAX_UPLOAD_STALL_BLOCKS`.
            let wait_for_decline = async |victims: &Matches| {
                let deadline = system.client.get_height().await? + MAX_UPLOAD_STALL_BLOCKS + 15;
                let number = victims.all[1].handle.get_number();
                while system.wait_for_end(number).await?.1.continuation == Continuation::Recoverable
                {
                    let height = system.wait_for_blocks(1).await?;
                    assert!(height < deadline, "the recovery was not declined");
                }
                Ok(())
            };
            check_delayed_rollback(system, stall_executor, wait_for_decline).await.map(drop)
        },
    );
}

#[test]
fn rolls_back_blocked_uploads_within_15_s_of_a_revoke_or_of_the_executors_pause() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        let options = MatchOptions { count: 1, ..place_matches("revoked", EXECUTORS[0]) };
        let revoked = Matches::start(&system.client, options).await?;
        let paused = Matches::start(&system.client, place_matches("paused", EXECUTORS[0])).await?;
        let bystanders = Bystanders::start(system).await?;
        paused.wait_for_progress().await?;
        interceptor.set_policy(Policy::DropCheckpoints);
        system.wait_for_blocks(40).await?;
        assert!(!interceptor.list_commits().is_empty());

        let revoke_time = Instant::now();
        assert_eq!(find_revoke_height(system, &revoked.all[0]).await?, None);
        system.client.revoke(revoked.all[0].handle.get_number()).await?;
        system.confirm_writable(revoked.all[0].get_counter_key(), revoke_time).await?;
        revoked.stop_after_rollback().await?;

        for game in &paused.all {
            assert_eq!(find_revoke_height(system, game).await?, None);
        }
        let pause_time = Instant::now();
        system.pause_node(EXECUTORS[0])?;
        system.confirm_writable(paused.all[0].get_counter_key(), pause_time).await?;
        paused.stop_after_rollback().await?;
        bystanders.stop_without_reverts().await
    });
}

#[test]
fn rolls_back_after_150_blocks_in_which_only_large_commits_are_lost() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        let small = MatchOptions { count: 2, ..place_matches("small", EXECUTORS[0]) };
        let large =
            MatchOptions { count: 1, noise_bytes: 8000, ..place_matches("large", EXECUTORS[0]) };
        let small = Matches::start(&system.client, small).await?;
        let large = Matches::start(&system.client, large).await?;
        large.wait_for_progress().await?;
        let fault_height = system.client.get_height().await?;
        interceptor.set_policy(Policy::DropLargeCommits);
        let game = &large.all[0];
        let (revoke_height, revoke_time) = loop {
            let (time, height) = (Instant::now(), system.wait_for_blocks(1).await?);
            if let Some(revoke_height) = find_revoke_height(system, game).await? {
                break (revoke_height, time);
            }
            // The blocks in which a lost commit is replaced do not count as stalled.
            assert!(height < fault_height + 200, "no revoke at height {height}");
        };
        assert!(revoke_height >= fault_height + 150, "a revoke at height {revoke_height}");
        system.confirm_writable(game.get_counter_key(), revoke_time).await?;
        large.stop_after_rollback().await?;
        small.stop_without_reverts().await
    });
}

async fn find_revoke_height(system: &System, game: &Match) -> Result<Option<Height>> {
    Ok(system.client.get_delegation(game.handle.get_number()).await?.revoke_height)
}

#[test]
fn replays_every_tick_when_the_successors_executor_dies_too() {
    run_system(
        |options| options.executor_count = 3,
        async |system| {
            let options = MatchOptions { replays: true, ..place_matches("match", EXECUTORS[0]) };
            let matches = Matches::start(&system.client, options).await?;
            for _ in 0..2 {
                matches.wait_for_progress().await?;
                let placement = matches.all[0].handle.get_placement();
                system.kill_node(system.find_node(&placement.executor).unwrap())?;
                assert!(system.wait_for_end(placement.assignment.number).await?.1.is_reverted);
            }
            matches.wait_for_progress().await?;
            for game in matches.stop().await? {
                assert_eq!(game.get_progress().rolled_back_count, 0);
            }
            Ok(())
        },
    );
}

#[test]
fn moves_its_matches_without_a_rollback_when_it_drains() {
    run_system(keep_defaults, async |system| {
        let matches = Matches::start(&system.client, place_matches("match", EXECUTORS[0])).await?;
        matches.wait_for_progress().await?;
        system.drain_node(EXECUTORS[0])?;
        system.wait_for_exit(EXECUTORS[0], TIMEOUT)?;
        matches.wait_for_progress().await?;
        for game in matches.stop().await? {
            let (_, end) = system.wait_for_end(game.handle.get_snapshot().delegation).await?;
            assert_eq!((end.is_reverted, end.reason), (false, EndReason::Moved));
            assert_eq!(game.handle.get_placement().executor, EXECUTORS[1].to_string());
        }
        Ok(())
    });
}

#[test]
fn refuses_to_resume_a_match_whose_item_was_sold_after_the_revert() {
    run_system(keep_defaults, async |system| {
        let game = (system.client.delegate("match").keys(["sword", "score"]))
            .transaction(Transaction::new().put("sword", "ann"))
            .await?;
        system.kill_node(system.find_node(&game.get_placement().executor).unwrap())?;
        let lost = game.apply(Transaction::new().put("sword", "bob"));
        assert_eq!(get_error_code(lost.await), "rolled_back");
        system
            .client
            .write(Transaction::new().expect_value("sword", "ann").put("sword", "carol"))
            .await?;

        let Err(Error::Conflict(conflict)) = game.resume().await else { panic!("it resumed") };
        assert_eq!(conflict.changed_keys, ["sword"]);
        assert_eq!(conflict.records.get_value("sword"), Some(&b"carol"[..]));
        Ok(())
    });
}

#[test]
fn restart_expires_the_dead_lease_in_the_block_of_the_new_one() {
    run_system(keep_defaults, async |system| {
        let (executor, old_lease) = (EXECUTORS[0], system.find_lease(EXECUTORS[0]).await?);
        let builder = system.client.delegate("match").keys(["key"]);
        let info = builder.placement(require_executor(executor)).detached().await?;
        system.kill_node(executor)?;
        system.restart_node(executor)?;
        let (_, end) = system.wait_for_end(info.assignment.number).await?;
        // A renewal moves `renewal_height`, so the height comes from the executor's own log.
        let new_lease = system.wait_for_new_lease(executor, &old_lease).await?;
        let expected = format!("registered a lease lease={} height={}", new_lease.id, end.height);
        let probe =
            async || Ok(system.read_log_tail(executor, 50).contains(&expected).then_some(()));
        wait_until(&expected, probe).await
    });
}

fn check_reassignment(match_count: usize) {
    run_system(keep_defaults, async |system| {
        let client = &system.client;
        let start_match = async |index: usize| {
            let key = format!("match/{index}");
            let builder = client.delegate(&key).keys([&key]).reassign(true).replay(true);
            let handle = builder.placement(require_executor(EXECUTORS[0])).await?;
            handle.apply(Transaction::new().add(&key, 1)).await?.committed().await?;
            anyhow::Ok((key, handle))
        };
        let matches = futures_util::future::try_join_all((0..match_count).map(start_match)).await?;
        let retry_write = async |key: &String| {
            while let Err(error) = client.write(Transaction::new().put(key, "sold")).await {
                assert!(["delegated", "overloaded"].contains(&error.get_code()), "{error}");
            }
        };
        let writes = matches.iter().map(|(key, _)| Box::pin(retry_write(key)));
        let continue_matches = async {
            system.kill_node(EXECUTORS[0])?;
            let add = async |(key, handle): &(String, Delegation)| {
                handle.apply(Transaction::new().add(key, 1)).await?.committed().await?;
                assert_eq!(client.read([key]).await?.get_integer(key), Some(2));
                anyhow::Ok(())
            };
            futures_util::future::try_join_all(matches.iter().map(add)).await
        };
        tokio::select! {
            _ = futures_util::future::select_all(writes) => panic!("a write came between"),
            result = continue_matches => result?,
        };
        let http = system.create_http(system.find_leader(TIMEOUT)?);
        assert_eq!(http.get_metric("leasehold_ledger_reassignments_total")?, match_count as f64);
        assert_eq!(
            http.get_metric("leasehold_ledger_writes_total{class=\"resume\"}")?,
            match_count.div_ceil(64) as f64
        );
        Ok(())
    });
}

#[test]
fn reassigns_every_match_although_a_write_is_retried_on_each() {
    check_reassignment(100);
}

#[test]
#[ignore = "needs a release build"]
fn reassigns_5000_matches() {
    check_reassignment(5000);
}
