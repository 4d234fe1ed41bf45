//! P8 on real archives: their changes, the loss of their disks, and backups as of a past height.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use leasehold_api::{ArchiveStatus, Change, ChangesResponse, RecordPage, SettledPage};
use leasehold_client::{Client, Transaction};
use leasehold_cluster::{ClusterOptions, NodeId};
use leasehold_config::{LedgerConfig, save_toml};
use leasehold_net::write_frame;
use leasehold_protocol::wire::{LedgerRequest, encode_value};
use leasehold_protocol::{
    Answer, ChangeCause, Consistency, Error, Height, HistoryQuery, Query, Version,
};
use serde_json::{Value, from_value};

use crate::history::{restore_backup, run_command};
use crate::support::*;

pub const ARCHIVES: [NodeId; 2] = [NodeId::Archive(0), NodeId::Archive(1)];

fn add_archives(options: &mut ClusterOptions) {
    options.archive_count = 2;
}

/// The voters then drop their logs within 20 s.
fn add_archives_and_short_logs(options: &mut ClusterOptions) {
    (options.archive_count, options.snapshot_interval_bytes) = (2, Some(4096));
}

/// Returns the changes after `after` and through `last_height`, from pages of `limit`.
fn fetch_changes(
    http: &Http,
    (mut after, last_height): (u64, u64),
    limit: u32,
) -> Result<Vec<Change>> {
    let mut changes = Vec::new();
    while after < last_height {
        let path = format!("/v1/changes?after={after}&limit={limit}&min_height={last_height}");
        let page: ChangesResponse = from_value(http.get_json(&path)?)?;
        let is_one_block = page.changes.iter().all(|change| change.height == page.next_height);
        assert!(page.changes.len() <= limit as usize || is_one_block);
        assert!(
            page.changes
                .iter()
                .all(|change| (after + 1..=page.next_height).contains(&change.height))
        );
        changes.extend(page.changes.into_iter().filter(|change| change.height <= last_height));
        after = page.next_height;
    }
    Ok(changes)
}

fn fetch_view(http: &Http, height: u64) -> Result<Vec<Change>> {
    let (mut records, mut after) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/changes/records?height={height}&limit=50{after}");
        let page: SettledPage = from_value(http.get_json(&path)?)?;
        records.extend(page.records);
        match page.next_key {
            Some(key) => after = format!("&after={key}"),
            None => return Ok(records),
        }
    }
}

fn build_mirror(changes: &[Change]) -> BTreeMap<&str, impl PartialEq + std::fmt::Debug + use<>> {
    let latest = BTreeMap::from_iter(changes.iter().map(|change| (&*change.key, change)));
    let present = latest.into_iter().filter(|(_, change)| change.value.is_some());
    present
        .map(|(key, change)| {
            (key, (change.value.clone(), change.version.clone(), change.delegation))
        })
        .collect()
}

fn fetch_status(system: &System, archive: NodeId) -> Result<ArchiveStatus> {
    Ok(from_value(system.create_http(archive).get_json("/v1/status")?["archive"].take())?)
}

async fn wait_until_serving(system: &System, archive: NodeId) -> Result<ArchiveStatus> {
    let height = system.client.get_height().await?;
    let is_current = |status: &ArchiveStatus| status.is_serving && status.height >= Some(height.0);
    let probe = async || Ok(Some(fetch_status(system, archive)?).filter(is_current));
    wait_until(&format!("{archive} to serve"), probe).await
}

/// Requires that both archives have the same changes from `oldest_height` on, and returns them.
async fn compare_archives(system: &System, oldest_height: u64) -> Result<Vec<Change>> {
    let (height, mut histories) = (system.client.get_height().await?.0, Vec::new());
    for archive in ARCHIVES {
        let status = wait_until_serving(system, archive).await?;
        assert_eq!(
            (status.oldest_height, status.has_gap),
            (Some(oldest_height), oldest_height > 0)
        );
        let http = system.create_http(archive);
        let mut changes = fetch_view(&http, oldest_height)?;
        changes.extend(fetch_changes(&http, (oldest_height, height), 1000)?);
        assert_eq!(build_mirror(&changes), build_mirror(&fetch_view(&http, height)?));
        histories.push(changes);
    }
    assert_eq!(histories[0], histories[1]);
    Ok(histories.remove(0))
}

/// Writes until every voter has a restart point above the current height.
pub async fn fill_logs(system: &System, prefix: &str) -> Result<usize> {
    for index in 0..110 {
        system.client.write(Transaction::new().put(format!("{prefix}/{index}"), [7; 2000])).await?;
    }
    Ok(110)
}

fn assert_written_once(changes: &[Change], prefix: &str, expected_count: usize) {
    let writes = changes.iter().filter(|change| change.key.starts_with(prefix));
    let keys = Vec::from_iter(writes.map(|change| change.key.clone()));
    assert_eq!(keys, Vec::from_iter((0..expected_count).map(|index| format!("{prefix}/{index}"))));
}

fn has_logged(system: &System, node: NodeId, text: &str) -> bool {
    system.read_log_tail(node, 10_000).contains(text)
}

pub fn reconfigure_node(
    system: &System,
    node: NodeId,
    change: impl Fn(&mut LedgerConfig),
) -> Result<()> {
    let path = &system.get_node(node).config;
    let mut config = LedgerConfig::load(path)?;
    change(&mut config);
    system.kill_node(node)?;
    save_toml(path, &config)?;
    system.restart_node(node)
}

#[test]
fn serves_settled_changes_by_height_and_by_key() {
    run_system(add_archives, async |system| {
        let (client, http) = (&system.client, system.create_http(ARCHIVES[0]));
        client.write(Transaction::new().put("item/sword", "alice").put("secret/1", "old")).await?;
        let game = client.delegate("trade").keys(["item/sword", "secret/1"]);
        let game = game.private("secret/").await?;
        let hide = Transaction::new().put("item/sword", "table").put("secret/1", "hidden");
        game.apply(hide).await?.committed().await?;
        game.finish(Transaction::new().put("item/sword", "bob").put("secret/1", "new")).await?;
        let describe_history = |key: &str| -> Result<Vec<String>> {
            let path = format!("/v1/records/history?key={key}");
            let page: ChangesResponse = from_value(http.get_json(&path)?)?;
            let describe = |change: Change| {
                let value =
                    String::from_utf8(change.value.map_or(Vec::new(), |value| value.0.to_vec()));
                format!("{} {} {:?}", change.cause.get_name(), value.unwrap(), change.delegation)
            };
            Ok(page.changes.into_iter().map(describe).collect())
        };
        let expected = ["write alice None", "lock alice Some(1)", "return bob None"];
        assert_eq!(describe_history("item/sword")?, expected);
        assert_eq!(
            describe_history("secret/1")?,
            ["write old None", "private  None", "return new None"]
        );

        // Their revert is one block with several pages of changes.
        let mut large_games = Vec::new();
        for name in ["large/a", "large/b", "large/c"] {
            let keys = Vec::from_iter((0..8).map(|index| format!("{name}/{index}")));
            let setup =
                keys.iter().fold(Transaction::new(), |setup, key| setup.put(key, [1; 60_000]));
            let game = client.delegate(name).keys(&keys).transaction(setup);
            large_games.push(game.placement(require_executor(EXECUTORS[0])).await?);
        }
        let options = MatchOptions { executor: Some(EXECUTORS[0]), ..MatchOptions::default() };
        let matches = Matches::start(client, options).await?;
        matches.wait_for_progress().await?;
        system.kill_node(EXECUTORS[0])?;
        matches.stop_after_rollback().await?;

        let changes = compare_archives(system, 0).await?;
        let height = changes.last().unwrap().height;
        let reverted = changes.iter().filter(|change| change.cause == ChangeCause::Revert);
        assert_eq!(reverted.filter(|change| change.key.starts_with("large/")).count(), 24);
        assert_eq!(fetch_changes(&http, (0, height), 1)?, changes);
        let mut streamed = Vec::new();
        for (name, id, mut event) in http.open_events("/v1/changes/watch", Some(0))? {
            assert_eq!((&*name, &event["height"]), ("block", &Value::from(id)));
            streamed.extend(from_value::<Vec<Change>>(event["changes"].take())?);
            if id == height {
                break;
            }
        }
        assert_eq!(streamed, changes);
        let listing: RecordPage = from_value(http.get_json("/v1/records/list?prefix=match/")?)?;
        let view = fetch_view(&http, listing.height)?;
        let view = view.iter().filter(|record| record.key.starts_with("match/"));
        let values = view.map(|record| (&record.key, &record.value, record.delegation));
        assert!(values.eq(listing.records.iter().map(|record| (&record.key, &record.value, None))));

        let long_prefix = format!("/v1/changes?prefix={}", "x".repeat(257));
        for (path, status, code, cause) in [
            ("/v1/changes?after=-1", 400, "malformed", "after"),
            ("/v1/changes?limit=0", 400, "invalid", "limit"),
            (&long_prefix, 400, "too_large", "prefix"),
            ("/v1/changes?after=18446744073709551615", 409, "height_not_reached", "beyond"),
            ("/v1/changes/watch?after=99999", 409, "height_not_reached", "99999"),
            ("/v1/changes/records?height=99999", 409, "height_not_reached", "99999"),
            ("/v1/changes/records?after=", 400, "invalid", "key"),
            ("/v1/records/history", 400, "malformed", "key"),
            ("/v1/records/history?key=", 400, "invalid", "key"),
        ] {
            assert_refused(http.send_get(path), status, code, cause);
        }
        let voter = system.create_http(NodeId::Ledger(0));
        for path in ["/v1/changes", "/v1/changes/watch", "/v1/records/history?key=a"] {
            assert_refused(voter.send_get(path), 404, "not_found", "is no archive");
        }
        let report = run_command(system, "admin", "upgrade status")?;
        assert!(report.contains("archive-1") && report.contains("archive-2"), "{report}");
        Ok(())
    });
}

#[test]
fn an_archive_with_an_empty_or_an_old_disk_copies_from_the_other() {
    run_system_for(Duration::from_secs(120), add_archives_and_short_logs, async |system| {
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        wait_until_serving(system, ARCHIVES[1]).await?;
        system.copy_data_dir(ARCHIVES[1])?;
        let write_count = fill_logs(system, "first").await?;

        system.restore_data_dir(ARCHIVES[1])?;
        system.restart_node(ARCHIVES[1])?;
        compare_archives(system, 0).await?;
        assert!(has_logged(system, ARCHIVES[1], "copying changes"));

        // The only copy is unreachable, so the wiped archive must not start a history.
        system.kill_node(ARCHIVES[1])?;
        system.wipe_node(ARCHIVES[0])?;
        system.restart_node(ARCHIVES[0])?;
        system.wait_until_serving(ARCHIVES[0], TIMEOUT)?;
        system.wait_for_blocks(5).await?;
        let http = system.create_http(ARCHIVES[0]);
        for path in ["/v1/changes", "/v1/changes/records", "/v1/records/history?key=a", "/readyz"] {
            assert_refused(http.send_get(path), 503, "unavailable", "copying its history");
        }
        system.restart_node(ARCHIVES[1])?;
        wait_until_serving(system, ARCHIVES[0]).await?;
        matches.stop_without_reverts().await?;
        assert_written_once(&compare_archives(system, 0).await?, "first", write_count);

        system.kill_nodes(&ARCHIVES)?;
        ARCHIVES.into_iter().try_for_each(|archive| system.wipe_node(archive))?;
        fill_logs(system, "second").await?;
        ARCHIVES.into_iter().try_for_each(|archive| system.restart_node(archive))?;
        let oldest_height = wait_until_serving(system, ARCHIVES[0]).await?.oldest_height.unwrap();
        compare_archives(system, oldest_height).await?;
        assert_refused(
            http.send_get("/v1/changes?after=0"),
            409,
            "gap",
            &oldest_height.to_string(),
        );
        assert_eq!(http.get_metric("leasehold_archive_gap")?, 1.0);
        Ok(())
    });
}

#[test]
fn voters_keep_their_logs_for_the_archives() {
    run_system_for(Duration::from_secs(60), add_archives_and_short_logs, async |system| {
        compare_archives(system, 0).await?;
        system.kill_nodes(&ARCHIVES)?;
        let write_count = fill_logs(system, "unseen").await?;
        let voters = [0, 1, 2, 3, 4].map(NodeId::Ledger);
        system.kill_nodes(&voters)?;
        voters.into_iter().try_for_each(|voter| system.restart_node(voter))?;
        system.wait_for_blocks(5).await?;
        let leader = system.create_http(system.find_leader(TIMEOUT)?);
        assert!(leader.get_metric("leasehold_unarchived_entries")? > 80.0);
        ARCHIVES.into_iter().try_for_each(|archive| system.restart_node(archive))?;
        assert_written_once(&compare_archives(system, 0).await?, "unseen", write_count);
        let probe =
            async || Ok((leader.get_metric("leasehold_unarchived_entries")? < 20.0).then_some(()));
        wait_until("the leader to learn that its log is stored", probe).await
    });
}

#[test]
fn consumers_that_do_not_read_hold_little_memory_and_delay_no_other() {
    run_system(add_archives, async |system| {
        for batch in 0..3 {
            let keys = (0..8).map(|index| format!("large/{batch}/{index}"));
            system
                .client
                .write(keys.fold(Transaction::new(), |write, key| write.put(key, [1; 60_000])))
                .await?;
        }
        let expected = compare_archives(system, 0).await?;
        let (prefix, after_height) = (String::new(), Height::ZERO);
        let query = Query::History(HistoryQuery::Changes {
            prefix,
            after_height,
            after_key: None,
            limit: u32::MAX,
        });
        let consistency = Consistency::MinHeight(Height::ZERO);
        // The answers would take 20 GB.
        let requests =
            encode_value(&LedgerRequest::Query { id: 1, consistency, query }).repeat(500);
        let (old_bytes, mut connections) = (system.get_usage(ARCHIVES[0]).memory_bytes, Vec::new());
        for _ in 0..40 {
            connections.push(system.open_frames(ARCHIVES[0]).await?);
            write_frame(connections.last_mut().unwrap().get_mut(), &requests).await?;
        }
        system.wait_for_blocks(5).await?;
        assert_eq!(compare_archives(system, 0).await?, expected);
        let growth = system.get_usage(ARCHIVES[0]).peak_memory_bytes.saturating_sub(old_bytes);
        assert!(growth < 512 << 20, "the archive has grown by {growth} bytes");
        Ok(())
    });
}

#[test]
fn history_beyond_the_byte_limit_is_an_explicit_gap() {
    run_system(add_archives, async |system| {
        reconfigure_node(system, ARCHIVES[0], |config| config.max_history_bytes = Some(40_000))?;
        for index in 0..12 {
            system
                .client
                .write(Transaction::new().put(format!("item/{index}"), [1; 10_000]))
                .await?;
        }
        system.wait_for_blocks(2).await?;
        let status = wait_until_serving(system, ARCHIVES[0]).await?;
        assert!(status.has_gap && status.history_bytes <= 40_000, "{status:?}");
        let (prefix, after_height) = (String::new(), Height::ZERO);
        let query = HistoryQuery::Changes { prefix, after_height, after_key: None, limit: 100 };
        let [refusal, answer] =
            ARCHIVES.map(|node| system.run_query(node, Query::History(query.clone())));
        assert!(matches!(refusal.unwrap_err().downcast()?, Error::Gap { .. }));
        let Answer::History(page) = answer? else { bail!("expected a page") };
        assert_eq!(page.blocks.len(), 12);
        let views =
            ARCHIVES.map(|node| fetch_view(&system.create_http(node), status.height.unwrap()));
        let [limited_view, view] = views;
        assert_eq!(limited_view?, view?);
        Ok(())
    });
}

#[test]
fn a_backup_names_no_gap_while_an_archive_that_may_have_its_height_is_down() {
    run_system(add_archives, async |system| {
        // It keeps a few seconds of blocks.
        let block_retention = Some(Duration::from_secs(2));
        reconfigure_node(system, ARCHIVES[0], |config| config.block_retention = block_retention)?;
        let height = system.client.get_height().await?;
        let mut attempts = 0..;
        wait_until("the first archive has dropped the height", async || {
            let attempt = attempts.next().unwrap();
            let line = format!("backup attempt-{attempt} --height {height} --from archive-1");
            Ok(run_command(system, "admin", &line)?.contains("no longer retained").then_some(()))
        })
        .await?;
        let save_backup =
            |name| run_command(system, "admin", &format!("backup {name} --height {height}"));
        assert!(save_backup("saved")?.contains("saved height"));
        system.kill_node(ARCHIVES[1])?;
        let output = save_backup("refused")?;
        assert!(output.contains("an archive that may have it does not answer"), "{output}");
        Ok(())
    });
}

#[test]
fn a_backup_as_of_a_past_height_has_its_hash_and_restores() {
    run_system(add_archives, async |system| {
        // It takes a snapshot every 13 blocks.
        let block_retention = Some(Duration::from_secs(20));
        reconfigure_node(system, ARCHIVES[0], |config| config.block_retention = block_retention)?;
        let matches = Matches::start(&system.client, MatchOptions::default()).await?;
        let mut statuses = BTreeMap::new();
        while statuses.len() < 16 {
            let status = system.get_status(NodeId::Ledger(0))?;
            statuses.insert(status.height, status.state_hash);
            system.wait_for_blocks(1).await?;
        }
        let version = system.client.write(Transaction::new().put("price", "kept")).await?;
        let Version::Ledger { height: last_height, .. } = version else { bail!("{version}") };
        system.client.write(Transaction::new().put("price", "lost")).await?;
        matches.stop_without_reverts().await?;
        for (height, hash) in statuses {
            let line = format!("backup at-{height} --height {height} --from archive-1");
            let output = run_command(system, "admin", &line)?;
            assert!(
                output.contains(&format!("saved height {height} with state hash {hash}")),
                "{output}"
            );
        }
        for (principal, line, expected) in [
            ("client", "backup refused --height 1", "not an administrator"),
            ("admin", "backup refused --height 99999", "beyond the chain's last height"),
            ("admin", "backup refused --height 1 --from ledger-1", "--height needs an archive"),
        ] {
            let output = run_command(system, principal, line)?;
            assert!(output.contains(expected), "{output}");
        }

        run_command(system, "admin", &format!("backup past --height {last_height}"))?;
        let client = Client::new(&restore_backup(system, "past")?)?;
        client.write(Transaction::new().put("after", "1")).await?;
        assert_eq!(client.read(["price"]).await?.get_value("price"), Some(&b"kept"[..]));
        let http = system.create_http(ARCHIVES[1]);
        let probe = async || Ok(Some(http.get_json("/v1/records/history?key=after")?));
        assert_eq!(wait_until("the history", probe).await?["changes"][0]["cause"], "write");
        let request_changes = |height| http.send_get(&format!("/v1/changes?after={height}"));
        assert_refused(request_changes(last_height), 409, "gap", "1000000000");
        assert_refused(request_changes(last_height + 1), 409, "chain_mismatch", "backup");
        assert!(!fetch_status(system, ARCHIVES[1])?.has_gap);
        // The fixture's final comparison uses the old profile.
        system.kill_nodes(&Vec::from_iter(system.list_ledgers()))
    });
}
