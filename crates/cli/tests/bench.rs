//! `leasehold bench` on real clusters.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use leasehold_bench::Scenario;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId, Proxies};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");

fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

/// Runs in `directory`. `arguments` are separated by spaces, and follow `scenario`.
fn spawn_command(directory: &Path, command: &str, scenario: &Path, arguments: &str) -> Child {
    let mut process = Command::new(BINARY);
    process.current_dir(directory).arg(command).arg(scenario).args(arguments.split_whitespace());
    process.spawn().unwrap()
}

fn run_command(directory: &Path, command: &str, scenario: &Path, arguments: &str) -> bool {
    spawn_command(directory, command, scenario, arguments).wait().unwrap().success()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

/// Returns the report of a run that must pass.
fn run_scenario(text: &str) -> Value {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    fs::write(&scenario, text).unwrap();
    assert!(run_command(directory, "bench", &scenario, "--report report.json --quiet"));
    read_report(directory)
}

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[test]
fn every_scenario_file_is_valid() {
    let mut directories = vec![get_scenario_path("")];
    let mut scenario_count = 0;
    while let Some(directory) = directories.pop() {
        for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                directories.push(path);
            } else if path.extension().is_some_and(|extension| extension == "toml") {
                Scenario::load(&path).unwrap();
                scenario_count += 1;
            }
        }
    }
    assert!(scenario_count >= 10);
}

#[test]
fn smoke_passes_and_its_history_is_checked_again() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, history) = (temporary.path(), temporary.path().join("history.jsonl"));
    let arguments = "--report report.json --history history.jsonl --quiet";
    assert!(run_command(directory, "bench", &get_scenario_path("smoke.toml"), arguments));
    let details = &read_report(directory)["details"];
    assert!(get_number(&details["counters"]["verified_reads"]) > 10_000.0);
    assert!(get_number(&details["faults"][0]["effects"]["confirmed_probes"]) > 0.0);
    assert!(run_command(directory, "check-history", &history, ""));

    let text = fs::read_to_string(&history).unwrap();
    let without_writes = text.lines().filter(|line| !line.contains(r#""event":"written""#));
    fs::write(&history, without_writes.collect::<Vec<_>>().join("\n")).unwrap();
    let output = Command::new(BINARY).arg("check-history").arg(&history).output().unwrap();
    let verdict: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && verdict["violations"]["wrong_snapshot"].is_object());
}

#[test]
fn every_fault_keeps_the_promises_with_tls() {
    let temporary = tempfile::tempdir().unwrap();
    let scenario = get_scenario_path("faults/quick.toml");
    assert!(run_command(
        temporary.path(),
        "bench",
        &scenario,
        "--report report.json --tls --quiet"
    ));
    let measured = &read_report(temporary.path())["measured"];
    let unrecovered_count = get_number(&measured["unrecovered_reverts"]);
    assert!(0.0 < unrecovered_count && unrecovered_count <= get_number(&measured["reverts"]));
}

#[test]
fn consumers_mirror_the_ledger_across_a_stop_and_faults_of_archives() {
    let text = r#"
        name = "feed"
        seed = 1
        warmup_s = 6
        duration_s = 20
        drain_s = 60
        cluster = { archive_count = 2, ledger_record_count = 20000 }
        match_group = [
            { count = 100, lifetime_s = [2, 12], record_count = [5, 20], private_fraction = 0.3 },
            { count = 30, lifetime_s = [2, 12], record_count = [5, 20], live_unit_count = 4, standby = true },
            { count = 30, lifetime_s = [2, 12], record_count = [5, 20], replay = true },
            { count = 10, lifetime_s = [2, 12], record_count = [5, 20], client = "program" },
        ]
        writers = { writes_per_s = 100, skew = 1.1, delegated_fraction = 0.2 }
        visitors = { joins_per_s = 5, stay_s = 2 }
        feed = { consumer_count = 3 }
        event = [
            { at_s = 1, action = "stop_feed", duration_s = 8 },
            { at_s = 2, action = "kill", target = "executor_busiest", duration_s = 2 },
            { at_s = 3, action = "wipe", target = "archive_random", duration_s = 1 },
            { at_s = 14, action = "pause", target = "archive_random", duration_s = 3 },
        ]
        expect = { max_violations = 0, min_feed_lag_p99_s = 0, max_feed_catch_up_s = 60 }
    "#;
    let counters = &run_scenario(text)["details"]["counters"];
    assert!(get_number(&counters["feed_changes"]) > 3.0 * 22_000.0, "{counters}");
    assert!(get_number(&counters["feed_records_compared"]) > 3.0 * 40_000.0, "{counters}");
}

#[test]
fn audiences_keep_exact_copies_through_a_failover_and_a_revert() {
    let text = r#"
        name = "audiences"
        seed = 1
        warmup_s = 10
        duration_s = 12
        drain_s = 60
        cluster = { executor_count = 3 }
        spectators = { count = 60, match_count = 12, skew = 1.0 }
        watchers = { count = 40, skew = 0.5 }
        visitors = { joins_per_s = 2, stay_s = 1 }
        event = [{ at_s = 2, action = "kill", target = "executor_busiest", duration_s = 3 }]
        [[match_group]]
        count = 15
        lifetime_s = [10, 40]
        record_count = [5, 20]
        client = "per_player"
        subscribe = true
        update_interval_ms = 100
        standby = true
        private_fraction = 0.3
        [[match_group]]
        count = 15
        lifetime_s = [10, 40]
        record_count = [5, 20]
        client = "per_player"
        subscribe = true
        live_unit_count = 3
        [[match_group]]
        count = 5
        lifetime_s = [10, 40]
        client = "program"
        [expect]
        max_violations = 0
        min_player_bytes_per_s = 100
        min_spectator_bytes_per_s = 100
        min_watcher_bytes_per_s = 20
        min_spectator_pause_s = 0.1
    "#;
    let details = &run_scenario(text)["details"];
    assert!(get_number(&details["counters"]["checked_copies"]) > 50_000.0, "{details}");
    for metric in ["update_delivery", "spectator_delivery"] {
        assert!(get_number(&details["percentiles"][metric]["count"]) > 1000.0, "{details}");
    }
}

#[test]
fn spectators_keep_exact_copies_when_a_relay_and_an_executor_die() {
    let text = r#"
        name = "relays"
        seed = 1
        warmup_s = 8
        duration_s = 10
        drain_s = 60
        cluster = { executor_count = 3, relay_count = 2 }
        match_group = [
            { count = 8, lifetime_s = [10, 40], record_count = [5, 20], standby = true },
            { count = 8, lifetime_s = [10, 40], record_count = [5, 20], private_fraction = 0.3 },
        ]
        spectators = { count = 60, match_count = 8, skew = 1.0 }
        event = [
            { at_s = 1, action = "kill", target = "relay_busiest", duration_s = 2 },
            { at_s = 4, action = "kill", target = "executor_busiest", duration_s = 3 },
        ]
        expect = { max_violations = 0, min_relay_cpu_cores = 0.0001, min_spectator_bytes_per_s = 100 }
    "#;
    let details = &run_scenario(text)["details"];
    assert!(get_number(&details["counters"]["checked_copies"]) > 3000.0, "{details}");
    assert!(details["faults"][0]["nodes"][0].as_str().unwrap().starts_with("relay-"), "{details}");
}

#[test]
fn delayed_spectators_get_exact_copies_and_none_early() {
    let text = r#"
        name = "delays"
        seed = 1
        warmup_s = 10
        duration_s = 12
        drain_s = 60
        cluster = { executor_count = 3, relay_count = 2, archive_count = 2 }
        match_group = [
            { count = 4, lifetime_s = [20, 60], record_count = [5, 20], standby = true },
            { count = 4, lifetime_s = [20, 60], record_count = [5, 20], private_fraction = 0.3 },
        ]
        spectators = { count = 40, match_count = 6, skew = 1.0, delay_s = 3 }
        event = [
            { at_s = 1, action = "kill", target = "relay_busiest", duration_s = 2 },
            { at_s = 4, action = "kill", target = "executor_busiest", duration_s = 3 },
            { at_s = 9, action = "kill", target = "archive_random", duration_s = 2 },
        ]
        expect = { max_violations = 0, min_spectator_bytes_per_s = 100 }
    "#;
    let details = &run_scenario(text)["details"];
    assert!(get_number(&details["counters"]["checked_copies"]) > 2000.0, "{details}");
}

#[test]
fn resume_time_does_not_wait_for_the_next_tick() {
    // Nearly every next tick is after the run, which would make `resume_s` infinite or unmeasured.
    let text = r#"
        name = "rare-ticks"
        seed = 1
        warmup_s = 4
        duration_s = 2
        drain_s = 60
        match_group = [{ count = 300, record_count = [2, 2], ticks_per_s = 0.002 }]
        event = [{ at_s = 1, action = "kill", target = "executor_busiest", duration_s = 1 }]
        expect = { max_violations = 0, min_reverts = 51, min_resume_s = 0.1, max_resume_s = 40 }
    "#;
    run_scenario(text);
}

#[test]
fn traces_and_guarded_transfers_are_checked_through_a_fault() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    let file = fs::File::create(directory.join("game.jsonl.gz")).unwrap();
    let mut trace = flate2::write::GzEncoder::new(file, flate2::Compression::fast());
    for tick in 0..40 {
        let (spawned, removed) = (format!("unit/{}", tick % 7), format!("unit/{}", (tick + 3) % 7));
        let put = serde_json::json!({ spawned: "AAAB".repeat(tick + 1) });
        let line = serde_json::json!({ "match": 0, "tick": tick, "put": put, "delete": [removed] });
        writeln!(trace, "{line}").unwrap();
    }
    trace.finish().unwrap();
    let text = r#"
        name = "contents"
        seed = 1
        warmup_s = 4
        duration_s = 4
        drain_s = 40
        match_group = [
            { count = 30, lifetime_s = [2, 20], trace = "game.jsonl.gz" },
            { count = 10, lifetime_s = [2, 20], trace = "game.jsonl.gz", client = "per_player" },
            { count = 30, lifetime_s = [2, 20], transfers_per_tick = 2, replay = true },
            { count = 10, transfers_per_tick = 1, client = "per_player" },
            { count = 10, transfers_per_tick = 1, client = "single_update" },
        ]
        readers = { reads_per_s = 300, whole_match_fraction = 0.8 }
        event = [{ at_s = 1, action = "kill", target = "executor_busiest", duration_s = 1 }]
        expect = { max_violations = 0, max_healthy_reverts = 0, min_updates_per_s = 1 }
    "#;
    fs::write(&scenario, text).unwrap();
    let arguments = "--report report.json --history history.jsonl --quiet";
    assert!(run_command(directory, "bench", &scenario, arguments));
    let counters = &read_report(directory)["details"]["counters"];
    assert!(get_number(&counters["verified_reads"]) > 500.0);
    assert!(!counters.to_string().contains("operation_failed"), "{counters}");
    assert!(run_command(directory, "check-history", &directory.join("history.jsonl"), ""));
}

#[test]
fn visitors_and_units_keep_the_checked_records_exact_through_a_revert() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    let text = r#"
        name = "visitors"
        seed = 1
        warmup_s = 3
        duration_s = 6
        drain_s = 40
        match_group = [
            { count = 30, lifetime_s = [2, 60], live_unit_count = 5 },
            { count = 30, lifetime_s = [2, 60], live_unit_count = 5, replay = true },
            { count = 10, live_unit_count = 1, client = "per_player" },
        ]
        visitors = { joins_per_s = 50, stay_s = 0.5 }
        readers = { reads_per_s = 300, whole_match_fraction = 0.8 }
        event = [{ at_s = 3, action = "kill", target = "executor_busiest", duration_s = 1 }]
        expect = { max_violations = 0, max_healthy_reverts = 0, min_reverts = 1 }
    "#;
    fs::write(&scenario, text).unwrap();
    assert!(run_command(directory, "bench", &scenario, "--report report.json --quiet"));
    let percentiles = &read_report(directory)["details"]["percentiles"];
    for metric in ["join", "leave"] {
        assert!(get_number(&percentiles[metric]["count"]) > 20.0, "{percentiles}");
    }
}

#[test]
fn owner_reads_private_records_and_auditor_decodes_their_commits() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    let text = r#"
        name = "private"
        seed = 1
        warmup_s = 3
        duration_s = 5
        drain_s = 40
        match_group = [{ count = 40, lifetime_s = [2, 60], private_fraction = 0.5 }]
        readers = { reads_per_s = 300, whole_match_fraction = 0.5 }
        event = [{ at_s = 2, action = "kill", target = "executor_busiest", duration_s = 1 }]
        expect = { max_violations = 0, min_reverts = 1 }
    "#;
    fs::write(&scenario, text).unwrap();
    assert!(run_command(directory, "bench", &scenario, "--report report.json --quiet"));
    let report = read_report(directory).to_string();
    for counter in ["withheld_reads", "unaudited_private_transactions"] {
        assert!(!report.contains(counter), "{report}");
    }
}

#[test]
fn scattered_keys_are_checked_through_a_revert() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    let text = r#"
        name = "scattered"
        seed = 1
        warmup_s = 3
        duration_s = 5
        drain_s = 40
        cluster = { ledger_record_count = 150_000 }
        match_group = [
            { count = 60, lifetime_s = [1, 8], key_layout = "scattered", overlap_fraction = 0.2 },
            { count = 10, lifetime_s = [1, 8], key_layout = "scattered", private_fraction = 0.5 },
        ]
        readers = { reads_per_s = 300, whole_match_fraction = 0.5 }
        writers = { writes_per_s = 50, delegated_fraction = 0.2 }
        event = [{ at_s = 2, action = "kill", target = "executor_busiest", duration_s = 1 }]
        expect = { max_violations = 0, max_healthy_reverts = 0, min_reverts = 1 }
    "#;
    fs::write(&scenario, text).unwrap();
    let arguments = "--report report.json --history history.jsonl --quiet";
    assert!(run_command(directory, "bench", &scenario, arguments));
    let history = fs::read_to_string(directory.join("history.jsonl")).unwrap();
    let grants = history.lines().filter(|line| line.contains(r#""event":"delegated""#));
    let index_spans = Vec::from_iter(grants.map(|line| {
        let grant: Value = serde_json::from_str(line).unwrap();
        let records = grant["records"].as_array().unwrap().iter();
        let indexes = records.map(|record| record["index"].as_u64().unwrap());
        indexes.clone().max().unwrap() - indexes.min().unwrap()
    }));
    assert!(index_spans.len() >= 70, "{index_spans:?}");
    assert!(index_spans.iter().all(|&span| span > 10_000), "{index_spans:?}");
}

#[test]
fn programs_are_recomputed_natively() {
    let report = run_scenario(
        r#"
        name = "programs"
        seed = 1
        warmup_s = 6
        duration_s = 6
        drain_s = 40
        match_group = [
            { count = 20, lifetime_s = [3, 10], client = "program", ticks_per_s = 4 },
            { count = 10, lifetime_s = [3, 10], client = "program_players" },
        ]
        readers = { reads_per_s = 300, whole_match_fraction = 0.8 }
        expect = { max_violations = 0, min_tick_fraction = 0.3, max_tick_fraction = 1.1 }
        "#,
    );
    let counters = &report["details"]["counters"];
    assert!(get_number(&counters["verified_reads"]) > 500.0);
    assert_eq!(counters["undetermined_results"], 0);
}

#[test]
fn standbys_lose_no_tick_when_an_executor_fails() {
    let report = run_scenario(
        r#"
        name = "standbys"
        seed = 1
        warmup_s = 8
        duration_s = 14
        drain_s = 40
        cluster = { executor_count = 3 }
        match_group = [
            { count = 60, standby = true, lifetime_s = [1e5, 1e5] },
            { count = 10, standby = true, lifetime_s = [1e5, 1e5], client = "per_player" },
        ]
        readers = { reads_per_s = 200, whole_match_fraction = 0.8 }
        event = [
            { at_s = 1, action = "kill", target = "executor_busiest", duration_s = 1 },
            { at_s = 11, action = "isolate", target = "executor_busiest", duration_s = 8 },
        ]
        expect = { max_violations = 0, max_reverts = 0, max_lost_ticks = 0 }
        "#,
    );
    for fault in report["details"]["faults"].as_array().unwrap() {
        assert!(get_number(&fault["effects"]["resume_s"]) > 0.0, "{fault}");
    }
    let protected_fraction = get_number(&report["measured"]["protected_fraction"]);
    assert!(0.0 < protected_fraction && protected_fraction < 1.0, "{protected_fraction}");
    assert!(get_number(&report["details"]["ledger"]["standby_changes"]) > 0.0);
}

#[test]
fn the_loss_of_a_zone_reverts_no_protected_match() {
    let report = run_scenario(
        r#"
        name = "zones"
        seed = 1
        warmup_s = 10
        duration_s = 4
        drain_s = 40
        cluster = { executor_count = 6, zone_count = 3 }
        match_group = [{ count = 120, standby = true, lifetime_s = [1e5, 1e5] }]
        event = [{ at_s = 1, action = "kill", target = "zone", duration_s = 10 }]
        expect = { max_violations = 0, max_protected_reverts = 0 }
        "#,
    );
    let fault = &report["details"]["faults"][0];
    assert!(get_number(&fault["effects"]["matches"]) > 40.0, "{fault}");
}

#[test]
fn counts_the_protected_matches_that_lose_both_executors() {
    let report = run_scenario(
        r#"
        name = "all-executors"
        seed = 1
        warmup_s = 8
        duration_s = 4
        drain_s = 40
        match_group = [
            { count = 10, standby = true, lifetime_s = [1e5, 1e5] },
            { count = 10, lifetime_s = [1e5, 1e5] },
            { count = 10, lifetime_s = [1e5, 1e5], ticks_per_s = 0 },
        ]
        event = [{ at_s = 1, action = "kill", target = "executor_all", duration_s = 8 }]
        expect = { max_violations = 0, min_protected_reverts = 1, max_protected_reverts = 10 }
        "#,
    );
    let [reverts, unrecovered, protected] = ["reverts", "unrecovered_reverts", "protected_reverts"]
        .map(|name| get_number(&report["measured"][name]));
    assert!(protected < unrecovered && unrecovered < reverts, "{}", report["measured"]);
}

#[test]
fn one_way_partitions_and_drains_take_effect() {
    let report = run_scenario(
        r#"
        name = "one-way"
        seed = 1
        warmup_s = 4
        duration_s = 14
        drain_s = 40
        cluster = { executor_count = 2 }
        match_group = [{ count = 20, lifetime_s = [1e5, 1e5] }]
        event = [
            { at_s = 1, action = "partition_inbound", target = "executor_busiest", duration_s = 2 },
            { at_s = 5, action = "partition_outbound", target = "executor_busiest", duration_s = 2 },
            { at_s = 11, action = "drain", target = "executor_busiest", duration_s = 1 },
        ]
        expect = { max_violations = 0, min_planned_pause_s = 0.01 }
        "#,
    );
    for fault in &report["details"]["faults"].as_array().unwrap()[..2] {
        assert!(get_number(&fault["effects"]["pause"]["max_s"]) > 1.5, "{fault}");
    }
    assert!(report["measured"]["protected_fraction"].is_null());
}

#[test]
fn a_run_ends_when_a_node_exits_by_itself() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    let text = "name = 'exit'\nseed = 1\nwarmup_s = 1\nduration_s = 3600\ndrain_s = 1";
    fs::write(&scenario, text).unwrap();
    let mut bench = Command::new(BINARY);
    bench.current_dir(directory).arg("bench").arg(&scenario).stderr(Stdio::piped());
    let mut bench = bench.args(["--report", "report.json", "--dir", "cluster"]).spawn().unwrap();
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("the warm-up has ended")));
    let nodes = fs::read(directory.join("cluster/nodes.json")).unwrap();
    let node = &serde_json::from_slice::<Value>(&nodes).unwrap()[0];
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL)
        .unwrap();
    assert!(!bench.wait().unwrap().success());
    let failures = read_report(directory)["failures"].to_string();
    assert!(failures.contains("ledger-1 exited by itself"), "{failures}");
}

const SHARDED_SCENARIO: &str = r#"
name = "sharded"
seed = 2
warmup_s = 3
duration_s = 4
drain_s = 12
match_group = [{ count = 120, record_count = [5, 10], replay = true }]
readers = { reads_per_s = 200, whole_match_fraction = 0.5 }
writers = { writes_per_s = 10 }
event = [{ at_s = 1, action = "ACTION", target = "executor_random" }]
expect = { max_violations = 0, max_healthy_reverts = 0, max_lost_ticks = 0, min_reverts = 1 }
"#;

#[test]
fn shards_merge_with_the_faults_that_are_named() {
    run_shards_with_fault("kill", |cluster, node| cluster.kill_node(node).unwrap());
}

#[test]
fn shards_probe_the_records_of_an_executor_that_is_cut_from_the_ledger() {
    run_shards_with_fault("partition", |cluster, node| cluster.isolate_from_ledger(node).unwrap());
}

#[test]
fn spectators_observe_the_match_of_another_shard() {
    let text = r#"
        name = "final"
        seed = 1
        warmup_s = 6
        duration_s = 3
        drain_s = 3
        match_group = [{ count = 4, lifetime_s = [1800, 1800] }]
        spectators = { count = 20, match_count = 1 }
        expect = { max_violations = 0 }
    "#;
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    fs::write(&scenario, text).unwrap();
    let _cluster = Cluster::start(ClusterOptions::new(BINARY, directory.join("cluster"))).unwrap();
    let shards = spawn_shards(directory, &scenario);
    assert!(shards.into_iter().all(|mut shard| shard.wait().unwrap().success()));
    assert!(run_command(directory, "bench-merge", &scenario, "--report report.json 0.json 1.json"));
    let deliveries = &read_report(directory)["details"]["percentiles"]["spectator_delivery"];
    assert_eq!(deliveries["count"], 20 * 30, "{deliveries}");
}

fn read_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// They start in 5 s, on the cluster in `directory`.
fn spawn_shards(directory: &Path, scenario: &Path) -> [Child; 2] {
    let start = read_unix_seconds() + 5.0;
    [0, 1].map(|index| {
        let arguments = format!(
            "--profile cluster/client.toml --shard {index}/2 --start-at {start} --report {index}.json"
        );
        spawn_command(directory, "bench", scenario, &arguments)
    })
}

fn run_shards_with_fault<T>(action: &str, inject_fault: impl FnOnce(&Cluster, NodeId) -> T) {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, scenario) = (temporary.path(), temporary.path().join("scenario.toml"));
    fs::write(&scenario, SHARDED_SCENARIO.replace("ACTION", action)).unwrap();
    let proxies = Proxies { executor_to_ledger: true, ..Proxies::default() };
    let options =
        ClusterOptions { proxies, ..ClusterOptions::new(BINARY, directory.join("cluster")) };
    let cluster = Cluster::start(options).unwrap();
    let shards = spawn_shards(directory, &scenario);
    thread::sleep(Duration::from_secs(9));
    let fault = format!(
        "[[fault]]\naction = '{action}'\nexecutors = ['executor-1']\nstart_unix_s = {}\nduration_s = 60",
        read_unix_seconds()
    );
    let _fault = inject_fault(&cluster, NodeId::Executor(0));
    fs::write(directory.join("faults.toml"), fault).unwrap();
    assert!(shards.into_iter().all(|mut shard| shard.wait().unwrap().success()));

    let merge = |arguments: &str| {
        let arguments = format!("--report report.json {arguments}");
        (run_command(directory, "bench-merge", &scenario, &arguments), read_report(directory))
    };
    let (has_passed, report) = merge("0.json 1.json --faults faults.toml");
    assert!(has_passed && get_number(&report["measured"]["writable_s"]) > 0.0);
    let (has_passed, report) = merge("0.json 1.json");
    assert!(!has_passed && get_number(&report["measured"]["healthy_reverts"]) > 0.0);
    let (has_passed, report) = merge("1.json --faults faults.toml");
    assert!(!has_passed && report["valid"] == false);
}
