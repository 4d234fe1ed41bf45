//! P9 on real processes: a recording has every committed transaction, and no other, or marks a hole.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::{
    Client, Delegation, HandleBuilder, NewDelegation, RecordingFrame, RecordingOptions, Transaction,
};
use leasehold_cluster::{ClusterOptions, NodeId, Proxies};
use leasehold_config::{ExecutorConfig, Profile, save_toml};
use leasehold_protocol::Continuation;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::archives::{ARCHIVES, reconfigure_node};
use crate::history::{restore_backup_with, run_command};
use crate::support::*;

pub fn add_archives(options: &mut ClusterOptions) {
    (options.archive_count, options.executor_count) = (2, 3);
}

pub async fn read_frames(
    client: &Client,
    name: &str,
) -> leasehold_client::Result<Vec<RecordingFrame>> {
    let (mut recording, mut frames) = (client.read_recording(name), Vec::new());
    while let Some(frame) = recording.next_frame().await? {
        frames.push(frame);
    }
    Ok(frames)
}

fn connect_archive(profile: &Profile, position: usize) -> Result<Client> {
    let archives = vec![profile.archives[position].clone()];
    Ok(Client::new(&Profile { archives, ..profile.clone() })?)
}

/// Requires the start, and then exactly the transactions that wrote `marks`.
fn check_frames(frames: &[RecordingFrame], marks: &[u64]) -> Result<()> {
    let found = Vec::from_iter(frames.iter().map(|frame| frame.state.get_integer("mark")));
    ensure!(
        found == Vec::from_iter([0].iter().chain(marks).copied().map(Some)),
        "{found:?} for {marks:?}"
    );
    for (sequence, frame) in (0..).zip(frames) {
        assert_eq!((frame.sequence.0, frame.missed_count), (sequence, 0));
        assert_eq!(frame.state.get_integer("count"), Some(sequence));
        assert_eq!(frame.list_changed_keys(), ["count", "mark"]);
    }
    assert!(frames.is_sorted_by_key(|frame| frame.time_ms));
    Ok(())
}

/// A match whose every submission has another mark, so a rolled-back one differs from its replacement.
struct Game {
    handle: Delegation,
    applied_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    /// Returns the marks that have committed.
    writer: JoinHandle<Vec<u64>>,
    follower: JoinHandle<leasehold_client::Result<Vec<RecordingFrame>>>,
}

impl Game {
    async fn start(
        system: &System,
        configure: impl FnOnce(HandleBuilder<NewDelegation>) -> HandleBuilder<NewDelegation>,
    ) -> Result<Self> {
        let builder = system.client.delegate("match").keys(["count", "mark"]).record(true);
        let handle = configure(builder.auto_resume(true)).await?;
        let (applied_count, is_stopped): (Arc<AtomicU64>, Arc<AtomicBool>) = Default::default();
        let (game, counter, stop_flag) =
            (handle.clone(), applied_count.clone(), is_stopped.clone());
        let writer = tokio::spawn(async move {
            let mut outcomes = Vec::new();
            for mark in (1_u64..).take_while(|_| !stop_flag.load(Ordering::Relaxed)) {
                game.acknowledge_rollback();
                let tick = Transaction::new().add("count", 1).put("mark", mark.to_le_bytes());
                if let Ok(applied) = game.apply(tick).await {
                    outcomes.push((mark, tokio::spawn(applied.committed())));
                    counter.fetch_add(1, Ordering::Relaxed);
                }
                sleep(Duration::from_millis(20)).await;
            }
            let mut marks = Vec::new();
            for (mark, outcome) in outcomes {
                match outcome.await.unwrap() {
                    Ok(_) => marks.push(mark),
                    Err(error) => assert_eq!(error.get_code(), "rolled_back"),
                }
            }
            marks
        });
        let options = RecordingOptions { follow: true, ..Default::default() };
        let mut recording =
            system.client.with_timeout(2 * TIMEOUT).read_recording_with_options("match", options);
        let follower = tokio::spawn(async move {
            let mut frames = Vec::new();
            while let Some(frame) = recording.next_frame().await? {
                frames.push(frame);
            }
            Ok(frames)
        });
        let game = Self { handle, applied_count, is_stopped, writer, follower };
        game.play_ticks().await.map(|()| game)
    }

    /// Takes more than a checkpoint interval.
    async fn play_ticks(&self) -> Result<()> {
        let count = self.applied_count.load(Ordering::Relaxed) + 75;
        let probe =
            async || Ok((self.applied_count.load(Ordering::Relaxed) >= count).then_some(()));
        wait_until("75 ticks", probe).await
    }

    /// Waits for the standby if `needs_standby`.
    async fn find_primary(&self, system: &System, needs_standby: bool) -> Result<NodeId> {
        let probe = async || {
            let info = system.client.get_delegation_by_name("match").await?;
            Ok(system
                .find_node(&info.executor)
                .filter(|_| !needs_standby || info.standby.is_some()))
        };
        wait_until("the match's executors", probe).await
    }

    /// Returns the committed marks, the number of applied ones, and the follower.
    async fn finish(
        self,
    ) -> Result<(Vec<u64>, u64, impl Future<Output = Result<Vec<RecordingFrame>>>)> {
        self.is_stopped.store(true, Ordering::Relaxed);
        let mut marks = self.writer.await?;
        let last = Transaction::new().add("count", 1).put("mark", u64::MAX.to_le_bytes());
        self.handle.finish(last).await?;
        marks.push(u64::MAX);
        let applied_count = self.applied_count.load(Ordering::Relaxed) + 1;
        Ok((marks, applied_count, async move { Ok(self.follower.await??) }))
    }
}

async fn check_archives(system: &System, positions: &[usize], marks: &[u64]) -> Result<()> {
    for &position in positions {
        let client = connect_archive(&system.get_profile(), position)?;
        check_frames(&read_frames(&client, "match").await?, marks)?;
    }
    Ok(())
}

#[test]
fn has_every_committed_transaction_across_a_move_a_revert_and_a_recovery() {
    let configure = |options: &mut ClusterOptions| {
        add_archives(options);
        (options.proxies, options.use_tls) = (Proxies::ALL, true);
    };
    run_system(configure, async |system| {
        let game = Game::start(system, |builder| builder.recovery_timeout(TIMEOUT)).await?;
        let drained = game.find_primary(system, false).await?;
        system.drain_node(drained)?;
        system.wait_for_exit(drained, TIMEOUT)?;
        system.restart_node(drained)?;
        game.play_ticks().await?;

        let number = game.handle.get_number();
        let partition = system.isolate_from_ledger(game.find_primary(system, false).await?)?;
        system.wait_for_end(number).await?;
        drop(partition);
        game.play_ticks().await?;
        let (_, end) = system.wait_for_end(number).await?;
        assert!(matches!(end.continuation, Continuation::Recovered(_)), "{end:?}");

        // The archives get transactions that never commit, since only the voters are cut off.
        let killed = game.find_primary(system, false).await?;
        let voters = Vec::from_iter((0..5).map(|index| NodeId::Ledger(index).into()));
        let partition = system.partition_one_way(&[killed.into()], &voters)?;
        game.play_ticks().await?;
        system.kill_node(killed)?;
        drop(partition);
        system.restart_node(killed)?;
        game.play_ticks().await?;

        let (marks, applied_count, follower) = game.finish().await?;
        assert!((marks.len() as u64) < applied_count, "nothing was rolled back");
        check_frames(&follower.await?, &marks)?;
        check_archives(system, &[0, 1], &marks).await
    });
}

#[test]
fn a_standby_supplies_what_its_primary_could_not_upload() {
    run_system(add_archives, async |system| {
        system.kill_nodes(&ARCHIVES)?;
        let game = Game::start(system, |builder| builder.standby(true)).await?;
        // A standby has the entries from its copy on.
        let primary = game.find_primary(system, true).await?;
        ARCHIVES.iter().try_for_each(|&archive| system.restart_node(archive))?;
        read_frames(&system.client, "match").await?;
        system.kill_nodes(&ARCHIVES)?;
        game.play_ticks().await?;
        system.kill_node(primary)?;
        game.play_ticks().await?;

        // The next primary hands the match back, and keeps its entries until an archive returns.
        let (marks, applied_count, follower) = game.finish().await?;
        assert_eq!(marks.len() as u64, applied_count);
        ARCHIVES.iter().try_for_each(|&archive| system.restart_node(archive))?;
        check_frames(&follower.await?, &marks)?;
        check_archives(system, &[0, 1], &marks).await
    });
}

#[test]
fn an_archive_with_an_empty_or_corrupt_disk_copies_from_the_other() {
    let configure = |options: &mut ClusterOptions| {
        add_archives(options);
        (options.snapshot_interval_bytes, options.use_tls) = (Some(4096), true);
    };
    run_system(configure, async |system| {
        let ended = system.client.delegate("ended").keys(["count", "mark"]).record(true).await?;
        ended.finish(Transaction::new().delete("mark")).await?;
        let game = Game::start(system, |builder| builder.standby(true)).await?;
        // The voters drop their logs, so the archive misses the end of the first match.
        crate::archives::fill_logs(system, "filler").await?;
        system.wipe_node(ARCHIVES[0])?;
        system.kill_node(game.find_primary(system, true).await?)?;
        game.play_ticks().await?;
        system.restart_node(ARCHIVES[0])?;
        game.play_ticks().await?;
        let wait_for_copy = async |archive| {
            let probe = async || {
                Ok(system.get_status(archive)?.archive.filter(|status| !status.lacks_recordings))
            };
            wait_until("the copy of the recordings", probe).await?;
            ensure!(
                system.read_log_tail(archive, 10_000).contains("the recordings have missed blocks")
            );
            Ok(())
        };
        wait_for_copy(ARCHIVES[0]).await?;

        system.kill_node(ARCHIVES[1])?;
        game.play_ticks().await?;
        let (marks, _, follower) = game.finish().await?;
        check_frames(&follower.await?, &marks)?;
        check_archives(system, &[0], &marks).await?;
        assert_eq!(read_frames(&system.client, "ended").await?.len(), 2);

        let directory = system.get_node(ARCHIVES[1]).data_dir.as_ref().unwrap().join("recordings");
        std::fs::write(directory.join("keyspaces/1/current"), "corrupt")?;
        system.restart_node(ARCHIVES[1])?;
        wait_for_copy(ARCHIVES[1]).await?;
        system.kill_node(ARCHIVES[0])?;
        assert_eq!(read_frames(&system.client, "ended").await?.len(), 2);
        check_archives(system, &[1], &marks).await
    });
}

/// Applies `count` transactions of 60 kB each, and waits for their commit.
async fn write_large_values(game: &Delegation, count: usize) -> Result<()> {
    let mut last = None;
    for _ in 0..count {
        let noise = Vec::from_iter((0..60_000).map(|_| rand::random::<u8>()));
        last = Some(game.apply(Transaction::new().add("count", 1).put("noise", noise)).await?);
    }
    Ok(last.unwrap().committed().await.map(drop)?)
}

/// Requires that every transaction up to `last_sequence` has a frame or is counted as missed.
fn count_holes(frames: &[RecordingFrame], last_sequence: u64) -> usize {
    for [previous, frame] in frames.array_windows() {
        assert_eq!(frame.sequence, previous.sequence + frame.missed_count.max(1));
        assert_eq!(frame.state.get_integer("count"), Some(frame.sequence.0));
    }
    assert_eq!(frames.last().unwrap().sequence, last_sequence);
    frames.iter().filter(|frame| frame.missed_count > 0).count()
}

async fn restart_with_min_limit(system: &System, executor: NodeId) -> Result<()> {
    let (path, old_lease) = (&system.get_node(executor).config, system.find_lease(executor).await?);
    let config =
        ExecutorConfig { max_recording_bytes: Some(2 << 20), ..ExecutorConfig::load(path)? };
    system.kill_node(executor)?;
    save_toml(path, &config)?;
    system.restart_node(executor)?;
    system.wait_for_new_lease(executor, &old_lease).await.map(drop)
}

#[test]
fn a_backlog_on_a_slow_uplink_delays_no_commit() {
    run_system(add_archives, async |system| {
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        let builder = system.client.delegate("large").keys(["count", "noise"]).record(true);
        let game = builder.placement(require_executor(EXECUTORS[0])).await?;
        // Both copies of the entries take 29 s, and the checkpoint 0.5 s.
        interceptor.set_bandwidth(Some(125_000));
        write_large_values(&game, 30).await?;
        for _ in 0..5 {
            let applied = game.apply(Transaction::new().add("count", 1)).await?;
            timeout(Duration::from_secs(5), applied.committed()).await??;
        }
        game.finish(Transaction::new().add("count", 1)).await?;
        let series = "leasehold_executor_unarchived_recording_bytes";
        assert!(system.create_http(EXECUTORS[0]).get_metric(series)? > 0.0);
        let frames = read_frames(&system.client.with_timeout(TIMEOUT), "large").await?;
        assert_eq!(count_holes(&frames, 36), 0);
        Ok(())
    });
}

#[test]
fn marks_the_hole_of_a_standbys_limit() {
    run_system(
        |options| options.archive_count = 2,
        async |system| {
            restart_with_min_limit(system, EXECUTORS[1]).await?;
            let builder = system.client.delegate("large").keys(["count", "noise"]).record(true);
            let game = builder.standby(true).placement(require_executor(EXECUTORS[0])).await?;
            let probe = async || Ok(system.client.get_delegation_by_name("large").await?.standby);
            wait_until("the standby", probe).await?;
            write_large_values(&game, 2).await?;
            system.kill_nodes(&ARCHIVES)?;
            write_large_values(&game, 60).await?;
            let series = "leasehold_executor_recording_bytes";
            assert!(system.create_http(EXECUTORS[1]).get_metric(series)? <= f64::from(2 << 20));
            system.kill_node(EXECUTORS[0])?;
            game.finish(Transaction::new().add("count", 1)).await?;
            ARCHIVES.iter().try_for_each(|&archive| system.restart_node(archive))?;
            let frames = read_frames(&system.client.with_timeout(2 * TIMEOUT), "large").await?;
            assert_eq!(count_holes(&frames, 63), 1);
            Ok(())
        },
    );
}

#[test]
fn marks_the_holes_of_an_executors_limit_and_of_its_death() {
    let configure = |options: &mut ClusterOptions| options.archive_count = 2;
    run_system(configure, async |system| {
        restart_with_min_limit(system, EXECUTORS[0]).await?;
        let delegate = |name, keys: &[&str], executor| {
            system
                .client
                .delegate(name)
                .keys(keys)
                .record(true)
                .placement(require_executor(executor))
        };
        let large = delegate("large", &["count", "noise"], EXECUTORS[0]).await?;
        let small = delegate("small", &["score"], EXECUTORS[0]).await?;
        let lost = delegate("lost", &["gold"], EXECUTORS[1]).await?;
        write_large_values(&large, 2).await?;
        lost.apply(Transaction::new().add("gold", 1)).await?.committed().await?;

        system.kill_nodes(&ARCHIVES)?;
        small.apply(Transaction::new().add("score", 1)).await?.committed().await?;
        lost.apply(Transaction::new().add("gold", 1)).await?.committed().await?;
        system.kill_node(EXECUTORS[1])?;
        write_large_values(&large, 60).await?;
        large.finish(Transaction::new().add("count", 1)).await?;
        let series = "leasehold_executor_dropped_recording_bytes_total";
        assert!(system.create_http(EXECUTORS[0]).get_metric(series)? > 0.0);
        ARCHIVES.iter().try_for_each(|&archive| system.restart_node(archive))?;

        let client = system.client.with_timeout(TIMEOUT);
        assert_eq!(count_holes(&read_frames(&client, "large").await?, 63), 1);
        // An idle match gets a new state, since no periodic one would follow.
        let frames = read_frames(&client, "small").await?;
        let describe =
            |frame: &RecordingFrame| (frame.state.get_integer("score"), frame.missed_count);
        assert_eq!(Vec::from_iter(frames.iter().map(describe)), [(Some(0), 0), (Some(1), 1)]);

        system.wait_for_end(lost.get_number()).await?;
        system.client.close(lost.get_number()).await?;
        let mut recording = client.read_recording("lost");
        for sequence in 0..2 {
            assert_eq!(recording.next_frame().await?.unwrap().sequence, sequence);
        }
        assert_eq!(get_error_code(recording.next_frame().await), "gap");
        let (http, series) =
            (system.create_http(ARCHIVES[0]), "leasehold_archive_recordings_with_holes");
        wait_until("three holes", async || Ok((http.get_metric(series)? == 3.0).then_some(())))
            .await
    });
}

#[test]
fn an_owners_limit_and_the_retention_remove_the_oldest_recordings() {
    let configure = |options: &mut ClusterOptions| options.archive_count = 1;
    run_system(configure, async |system| {
        reconfigure_node(system, ARCHIVES[0], |config| {
            config.max_recording_bytes_per_owner = 1_000_000.try_into().ok();
            config.recording_retention = Some(Duration::from_secs(12));
        })?;
        let (client, http) = (&system.client, system.create_http(ARCHIVES[0]));
        let wait_for_bytes = async |max_bytes| {
            system.wait_for_blocks(2).await?;
            let probe = async || {
                Ok((http.get_metric("leasehold_archive_recording_bytes")? <= max_bytes)
                    .then_some(()))
            };
            wait_until("the removal of recordings", probe).await
        };
        let old = client.delegate("old").keys(["count", "noise"]).record(true).await?;
        write_large_values(&old, 6).await?;
        old.finish(Transaction::new().delete("count").delete("noise")).await?;
        assert_eq!(read_frames(client, "old").await?.len(), 8);

        let live = client.delegate("live").keys(["count", "noise"]).record(true).await?;
        write_large_values(&live, 11).await?;
        wait_for_bytes(1e6).await?;
        assert_eq!(get_error_code(read_frames(client, "old").await), "gap");
        assert_eq!(read_frames(client, "live").await?.len(), 12);

        write_large_values(&live, 20).await?;
        wait_for_bytes(1e6).await?;
        let frames = read_frames(client, "live").await?;
        assert!(frames[0].missed_count > 0 && frames[0].sequence == frames[0].missed_count);
        assert_eq!(frames.last().unwrap().state.get_integer("count"), Some(31));
        assert!(http.get_metric("leasehold_archive_recording_evictions_total")? >= 2.0);

        live.finish(Transaction::new().add("count", 1)).await?;
        wait_for_bytes(0.0).await?;
        for name in ["old", "live"] {
            assert_eq!(get_error_code(read_frames(client, name).await), "not_found");
        }
        Ok(())
    });
}

#[test]
fn a_restore_truncates_the_recordings_to_its_backup() {
    run_system(
        |options| options.archive_count = 2,
        async |system| {
            let builder = system.client.delegate("match").keys(["count", "mark"]).record(true);
            let tick =
                |mark: u64| Transaction::new().add("count", 1).put("mark", mark.to_le_bytes());
            let game = builder.await?;
            game.apply(tick(1)).await?.committed().await?;
            run_command(system, "admin", "backup saved")?;
            game.finish(tick(2)).await?;
            let later = system.client.delegate("later").keys(["other"]).record(true).await?;
            later.finish(Transaction::new().put("other", "1")).await?;
            check_archives(system, &[0], &[1, 2]).await?;

            // Only the first archive gets its recordings back.
            let directory =
                system.get_node(ARCHIVES[0]).data_dir.as_ref().unwrap().join("recordings");
            let saved_directory = system.get_directory().join("recordings");
            system.wait_for_blocks(10).await?;
            system.kill_node(ARCHIVES[0])?;
            std::fs::rename(&directory, &saved_directory)?;
            let profile = restore_backup_with(system, "saved", || {
                std::fs::create_dir_all(directory.parent().unwrap())?;
                Ok(std::fs::rename(&saved_directory, &directory)?)
            })?;
            let client = Client::new(&profile)?;
            check_frames(&read_frames(&client, "match").await?, &[1])?;
            client.attach("match").auto_resume(true).await?.finish(tick(3)).await?;
            for position in 0..2 {
                let client = connect_archive(&profile, position)?;
                check_frames(&read_frames(&client, "match").await?, &[1, 3])?;
                assert_eq!(get_error_code(read_frames(&client, "later").await), "not_found");
            }
            // The fixture's final comparison uses the old profile.
            system.kill_nodes(&Vec::from_iter(system.list_ledgers()))
        },
    );
}
