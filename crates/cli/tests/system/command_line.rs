//! The commands and names that scripts rely on.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_os::create_node_command;
use leasehold_protocol::Parameters;
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::*;

pub struct Cli(pub PathBuf);

impl Cli {
    pub fn new(system: &System) -> Self {
        Self(system.get_profile_path("client"))
    }

    /// `line` is split at each space.
    fn create_command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).env("LEASEHOLD_PROFILE", &self.0).stdout(Stdio::piped());
        command
    }

    pub fn run_text(&self, line: &str) -> String {
        let output = self.create_command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{line} --json"))).unwrap()
    }

    #[track_caller]
    pub fn assert_fails(&self, line: &str, code: &str, cause: &str) {
        assert_failure(self.create_command(line).arg("--json").output().unwrap(), code, cause);
    }

    pub fn spawn_json(&self, line: &str) -> Background {
        Background(self.create_command(line).arg("--json").spawn().unwrap())
    }
}

#[track_caller]
fn assert_failure(output: Output, code: &str, cause: &str) {
    assert!(!output.status.success(), "{output:?}");
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    assert_eq!(error["code"], code, "{error}");
    assert!(error["message"].as_str().unwrap().contains(cause), "{error}");
}

#[track_caller]
fn assert_fields(actual: &Value, expected: Value) {
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(actual.get(name), Some(value), "field {name} of {actual}");
    }
}

/// A process that is killed when the test ends.
pub struct Background(Child);

impl Background {
    pub fn read_lines(&mut self) -> impl Iterator<Item = String> + use<> {
        BufReader::new(self.0.stdout.take().unwrap()).lines().map(Result::unwrap)
    }

    fn read_json(&mut self) -> Value {
        serde_json::from_str(&self.read_lines().next().unwrap()).unwrap()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn takes_records_through_a_whole_delegation() {
    run_system(
        |options| options.use_tls = true,
        async |system| {
            let cli = Cli::new(system);
            let written = cli.run_json("put a 1 b -2");
            let read = cli.run_json("get a missing");
            assert!(read["height"].as_u64() >= written["height"].as_u64());
            let absent = json!({"key": "missing", "value": null, "version": null, "delegation": null, "sequence": null});
            let present = json!({"key": "a", "value": "MQ==", "version": written["version"], "delegation": null, "sequence": null});
            assert_eq!(read["records"], json!([present, absent]));

            let delegate =
                "delegate a b --name match --executor executor-2 --duration 10m --interval 400ms";
            let active = json!({"number": 1, "name": "match", "executor": "executor-2", "state": "active", "reason": null,
            "resumable": false, "committed_sequence": 0, "keys": ["a", "b"], "successor": null});
            assert_fields(&cli.run_json(delegate), active.clone());
            assert_fields(&cli.run_json(delegate), active);
            cli.assert_fails("put c 1 a 2", "delegated", "\"a\"");
            cli.assert_fails("delegate c a", "delegated", "\"a\"");
            assert_eq!(cli.run_json("list")["records"].as_array().unwrap().len(), 2);

            let mut watch = cli.spawn_json(&format!(
                "watch --delegation 1 --after {}",
                cli.run_json("status")["height"]
            ));
            assert_fields(
                &cli.run_json("apply 1 --put a=x=y b=3"),
                json!({"sequence": 1, "state": "applied"}),
            );
            cli.assert_fails("apply 1 --put a=no --expect b=4", "operation_failed", "\"b\"");
            cli.assert_fails("apply 1 --put c=1", "invalid", "\"c\"");
            cli.assert_fails(
                &format!("apply 1 --put a={}", "x".repeat(MAX_RECORD_BYTES + 1)),
                "too_large",
                "65537",
            );
            assert_eq!(
                cli.run_json("apply 1 --base64 --put b=AP8= --wait committed")["state"],
                "committed"
            );
            assert_fields(
                &cli.run_json("get a")["records"][0],
                json!({"value": "eD15", "delegation": 1, "sequence": 2}),
            );
            assert!(cli.run_text("get b").contains("0x00ff"));
            assert_eq!(watch.read_json()["records"][0]["value"], "eD15");

            let mut outcomes = cli.spawn_json("outcomes --follow --owner client");
            let returned = json!({"state": "returned", "reason": "finished", "resumable": false});
            assert_fields(&cli.run_json("undelegate 1 --delete b --result won"), returned.clone());
            assert_fields(&cli.run_json("delegation 1"), returned);
            cli.run_json("put b again --expect-absent b");
            cli.assert_fails("apply 1 --put a=late", "stale_delegation", "finished");
            cli.assert_fails("undelegate 1", "stale_delegation", "finished");
            cli.assert_fails("delegation 2", "not_found", "delegation 2");
            let outcome = outcomes.read_json();
            assert_fields(
                &outcome,
                json!({"name": "match", "outcome": {"kind": "finished", "result": "d29u"}}),
            );
            assert_eq!(cli.run_json("outcomes")["outcomes"], json!([outcome]));
            Ok(())
        },
    );
}

#[test]
fn applies_concurrent_commands_once_each_without_fencing_a_game_server() {
    run_system(keep_defaults, async |system| {
        let game = system.client.delegate("match").keys(["server", "command"]).await?;
        let cli = Cli::new(system);
        let spawn = |index: usize| {
            let wait = ["applied", "committed"][index % 2];
            cli.spawn_json(&format!("apply 1 --put command={index} --wait {wait}"))
        };
        let mut commands: Vec<_> = (0..24).map(spawn).collect();
        let results: Vec<_> = commands.iter_mut().map(Background::read_json).collect();
        let mut sequences: Vec<_> =
            results.iter().map(|result| result["sequence"].as_u64()).collect();
        sequences.sort();
        assert!(sequences.into_iter().eq((1..=24).map(Some)), "{results:#?}");
        assert_eq!(game.apply(Transaction::new().put("server", "alive")).await?.sequence, 25);

        // A delegation's slot epochs are limited. Only a command that stalls uses one up.
        game.finish(Transaction::new()).await?;
        let slots = system.client.get_delegation(game.get_number()).await?.slots;
        assert!(slots[1].count == 24 && slots[1].epoch_starts.len() < 4, "{slots:?}");
        Ok(())
    });
}

#[test]
fn revokes_resumes_extends_and_closes() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_json("delegate a --interval 1m");
        cli.run_json("apply 1 --put a=kept");
        let revoked = json!({"state": "returned", "reason": "revoked", "resumable": true, "committed_sequence": 1});
        assert_fields(&cli.run_json("revoke 1"), revoked);
        cli.assert_fails("apply 1 --put a=late", "stale_delegation", "resumable");
        let successor = cli.run_json("resume 1 --executor executor-1");
        assert_fields(
            &successor,
            json!({"number": 2, "executor": "executor-1", "state": "active"}),
        );
        assert_fields(&cli.run_json("delegation 1"), json!({"successor": 2, "resumable": false}));
        cli.assert_fails("apply 1 --put a=late", "stale_delegation", "continued by delegation 2");
        assert!(
            cli.run_json("extend 2 --duration 2h")["end_height"].as_u64()
                > successor["end_height"].as_u64()
        );
        assert_eq!(cli.run_json("delegations")["delegations"][0]["number"], 2);
        cli.run_json("revoke 2");
        assert_eq!(cli.run_json("close 2")["outcome"]["kind"], "abandoned");
        cli.assert_fails("resume 2", "not_resumable", "delegation 2");
        Ok(())
    });
}

#[test]
fn reports_a_rollback_an_unknown_outcome_and_an_unavailable_ledger() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        cli.run_json("delegate a --executor executor-1");
        interceptor.set_policy(Policy::DropCommits);
        cli.assert_fails(
            "apply 1 --put a=1 --wait committed --timeout 1s",
            "outcome_unknown",
            "1s",
        );
        cli.assert_fails("apply 1 --put a=2 --wait committed", "rolled_back", "sequence 0");
        assert_fields(
            &cli.run_json("delegation 1"),
            json!({"state": "reverted", "reason": "lease_expired"}),
        );

        let count_safe = || {
            let status = cli.run_json("status");
            status["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|node| node["safe_to_restart"] == true)
                .count()
        };
        cli.run_json("status --wait-until-safe ledger-1");
        assert_eq!(count_safe(), 5);
        system.kill_node(NodeId::Ledger(4))?;
        cli.assert_fails(
            "status --wait-until-safe ledger-1 --timeout 1s",
            "unavailable",
            "not safe",
        );
        system.kill_nodes(&[2, 3].map(NodeId::Ledger))?;
        assert_eq!(count_safe(), 0);
        cli.assert_fails("get a --timeout 1s", "unavailable", "");
        system.kill_nodes(&[0, 1].map(NodeId::Ledger))?;
        cli.assert_fails("put a 3 --timeout 1s", "unavailable", "");
        cli.assert_fails("status", "unavailable", "no ledger node answers");
        system.list_ledgers().try_for_each(|node| system.restart_node(node))?;
        assert_eq!(cli.run_json("get a")["records"][0]["value"], Value::Null);
        Ok(())
    });
}

#[test]
fn names_the_cause_of_an_error_and_escapes_control_characters() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.assert_fails("put a 1 b", "invalid", "\"b\" has no value");
        cli.assert_fails("get", "invalid", "<KEY>");
        cli.assert_fails("apply one --put a=1", "invalid", "'one'");
        cli.assert_fails("apply 1 --put a", "invalid", "KEY=VALUE");
        cli.assert_fails("delegate a --duration soon", "invalid", "--duration");
        cli.assert_fails("delegate a a", "invalid", "twice");
        cli.assert_fails("delegate a --executor nobody --timeout 3s", "not_found", "nobody");
        cli.assert_fails(&format!("put {} 1", "k".repeat(257)), "too_large", "257");
        cli.assert_fails("get a --profile missing.toml", "invalid", "missing.toml");
        Cli(system.get_profile_path("executor")).assert_fails(
            "put a 1",
            "unauthorized",
            "executor",
        );
        assert_eq!(cli.run_json("list")["records"], json!([]));

        cli.run_json("put \u{1b}[2Jkey \u{1b}[2Jvalue");
        let listing = cli.run_text("list");
        assert!(listing.contains("[2Jkey") && !listing.contains('\u{1b}'), "{listing:?}");
        Ok(())
    });
}

#[test]
fn writes_and_shows_integers_that_a_transfer_can_use() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_text(&format!("put --integer ann 100 bob 0 max {}", u64::MAX));
        system.client.write(Transaction::new().transfer("ann", "bob", 30)).await?;
        cli.run_text("put text 7");
        let read = cli.run_json("get --integer ann max text absent");
        let integers: Vec<_> = (0..4).map(|index| read["records"][index].get("integer")).collect();
        assert_eq!(json!(integers), json!(["70", u64::MAX.to_string(), null, null]));
        assert!(cli.run_text("get bob").contains("(integer 30)"));
        let listing = cli.run_text("list --integer");
        assert!(listing.contains(" 70\n") && listing.contains("not an 8-byte"), "{listing}");
        for value in ["-1", "1.5", "1,000", "18446744073709551616"] {
            cli.assert_fails(&format!("put --integer ann {value}"), "invalid", value);
        }
        cli.run_text("delegate ann");
        cli.run_text("undelegate 1 --integer --expect ann=70 --put ann=71");
        assert_eq!(cli.run_json("list ann --integer")["records"][0]["integer"], "71");
        Ok(())
    });
}

#[test]
fn shows_no_lease_margin_above_the_lease_duration_while_a_voter_is_silent() {
    run_system(keep_defaults, async |system| {
        let leader = system.find_leader(TIMEOUT)?;
        let follower = system.list_ledgers().find(|&node| node != leader).unwrap();
        system.pause_node(follower)?;
        let status = Cli::new(system).run_json("status");
        system.resume_node(follower)?;
        let executors = status["executors"].as_array().unwrap();
        assert_eq!(executors.len(), 2);
        for lease in executors {
            let [expiry_height, height] = [&lease["expiry_height"], &status["height"]];
            let margin_blocks = expiry_height.as_i64().unwrap() - height.as_i64().unwrap();
            assert!(margin_blocks <= Parameters::default().lease_ttl_blocks as i64, "{status}");
        }
        Ok(())
    });
}

#[test]
fn prints_each_page_of_a_listing_before_it_reads_the_next() {
    const RECORD_COUNT: usize = 3000;
    run_system(keep_defaults, async |system| {
        // A page of these is larger than a pipe, so the command cannot run ahead of its reader.
        let add_record = |batch: Transaction, index| batch.put(format!("{index:04}"), [0; 200]);
        for start in (0..RECORD_COUNT).step_by(1000) {
            system.client.write((start..start + 1000).fold(Transaction::new(), add_record)).await?;
        }
        let cli = Cli::new(system);
        let listing = cli.run_json("list --limit 2500");
        assert_eq!(listing["records"].as_array().unwrap().len(), 2500);
        assert_eq!(listing["has_more"], true);
        assert_eq!(cli.run_text("list --limit 9999").lines().count(), RECORD_COUNT + 2);
        assert_eq!(cli.run_json("list none")["records"], json!([]));

        let mut command = cli.spawn_json("list --limit 9999 --timeout 5s");
        let mut output = BufReader::new(command.0.stdout.take().unwrap());
        output.fill_buf()?;
        system.kill_nodes(&system.list_ledgers().collect::<Vec<_>>())?;
        let listing: Value = serde_json::from_reader(output)?;
        assert_eq!(listing["records"].as_array().unwrap().len(), 1024);
        assert!(listing["error"]["code"].is_string() && !command.0.wait()?.success());
        system.list_ledgers().try_for_each(|node| system.restart_node(node))
    });
}

fn start_dev(directory: &Path) -> Result<(Background, Vec<Value>)> {
    let mut command = Command::new(BINARY);
    command.args(["dev", "--executors", "1", "--dir"]).arg(directory).stdout(Stdio::piped());
    let mut dev = Background(command.spawn()?);
    let mut lines = dev.read_lines();
    assert!(lines.next().unwrap().starts_with("ready"));
    std::thread::spawn(move || lines.count());
    Ok((dev, serde_json::from_slice(&std::fs::read(directory.join("nodes.json"))?)?))
}

fn get_pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

#[test]
fn dev_survives_a_dead_node_and_continues_its_chain() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cli = Cli(directory.path().join("client.toml"));
    let (mut dev, nodes) = start_dev(directory.path())?;
    let roles =
        nodes.iter().map(|node| (node["role"].as_str().unwrap(), node.get("data_dir").is_some()));
    assert!(roles.eq([("ledger", true); 5].into_iter().chain([("executor", false)])));
    assert_eq!(Http::new(nodes[5]["http"].as_str().unwrap()).send_get("/metrics")?.status(), 200);
    cli.run_json("put a 1");

    kill_process(get_pid(&nodes[0]), Signal::KILL)?;
    cli.run_json("put b 2");
    std::fs::remove_dir_all(nodes[0]["data_dir"].as_str().unwrap())?;
    let command: Vec<String> = serde_json::from_value(nodes[0]["command"].clone())?;
    let restarted = Background(
        create_node_command(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn()?,
    );
    let (http, start_time) = (Http::new(nodes[0]["http"].as_str().unwrap()), Instant::now());
    while !http
        .get_json("/v1/records?key=b")
        .is_ok_and(|read| read["records"][0]["value"] == "Mg==")
    {
        assert!(start_time.elapsed() < TIMEOUT, "the restarted node does not recover");
        std::thread::sleep(Duration::from_millis(100));
    }
    drop(restarted);

    kill_process(Pid::from_child(&dev.0), Signal::TERM)?;
    assert!(dev.0.wait()?.success());
    assert!(nodes.iter().all(|node| rustix::process::test_kill_process(get_pid(node)).is_err()));
    let _dev = start_dev(directory.path())?;
    assert_eq!(cli.run_json("get a")["records"][0]["value"], "MQ==");
    Ok(())
}

#[test]
fn demo_shows_each_step_and_removes_its_directory() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let output = Command::new(BINARY).arg("demo").env("TMPDIR", directory.path()).output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{output:?}");
    for step in
        ["is locked by delegation", "rolled back after", "writable again", "the ledger has 200"]
    {
        assert!(text.contains(step), "{text}");
    }
    assert!(
        text.contains("through relay-") && text.contains("the spectator has tick 30 "),
        "{text}"
    );
    let history = text.lines().filter_map(|line| line.strip_prefix("   height ")?.split_once(": "));
    let expected = [("write", "ann"), ("lock", "ann"), ("revert", "ann"), ("write", "carol")]
        .map(|(cause, owner)| format!("{cause}, and it belongs to {owner}"));
    assert_eq!(Vec::from_iter(history.map(|(_, change)| change)), expected, "{text}");
    assert_eq!(directory.path().read_dir()?.count(), 0);
    Ok(())
}

#[test]
fn takes_fees_from_unlocked_wallets_and_pays_credits_and_refunds() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        let read_balance = |key: &str| {
            let record = &cli.run_json(&format!("get --integer {key}"))["records"][0];
            json!([record["integer"], record["held_credit"]])
        };
        cli.run_json("put --integer ann 100 bob 100");
        cli.run_json("delegate pool --transfer ann pool 10 --transfer bob pool 10");
        cli.run_json("delegate ann side-pool --fee bob side-pool 5");
        cli.assert_fails("delegate x --transfer ann x 1", "delegated", "ann");
        cli.assert_fails("delegate x --refund x ann ten", "invalid", "ten");
        cli.assert_fails("apply 1 --credit pool ann 1", "invalid", "finish");
        cli.assert_fails("undelegate 1 --credit pool ann 21", "operation_failed", "pool");
        cli.run_json("undelegate 1 --credit pool ann 19 --credit pool treasury 1");
        cli.run_json("put --credit bob ann 5");
        let expected = [json!(["90", "24"]), json!(["80", null]), json!(["1", null])];
        assert_eq!(["ann", "bob", "treasury"].map(read_balance), expected);
        assert!(cli.run_text("get ann").contains("held credit of 24"));
        let response = system.create_http(NodeId::Ledger(0)).get_json("/v1/records?key=ann")?;
        assert_eq!(response["records"][0]["held_credit"], "24");

        cli.run_json("revoke 2");
        cli.run_json("close 2");
        assert_eq!(["ann", "bob"].map(read_balance), [json!(["114", null]), json!(["85", null])]);
        Ok(())
    });
}

#[test]
fn shows_a_standby_and_a_reassignment_while_both_executors_fail_in_turn() {
    run_system(keep_defaults, async |system| {
        let cli = Cli::new(system);
        cli.run_json("delegate a --standby --reassign --executor executor-1");
        let wait_for_field = async |name: &str, expected: Value| {
            let probe =
                async || Ok(Some(cli.run_json("delegation 1")).filter(|it| it[name] == expected));
            wait_until(&format!("{name} to be {expected}"), probe).await
        };
        wait_for_field("standby", json!("executor-2")).await?;
        let status = cli.run_json("status");
        let mut executors = status["executors"].as_array().unwrap().iter();
        assert_eq!(executors.find(|it| it["name"] == "executor-2").unwrap()["standby_count"], 1);
        cli.run_json("apply 1 --put a=applied");

        system.kill_node(EXECUTORS[0])?;
        let promoted = wait_for_field("executor", json!("executor-2")).await?;
        assert_eq!((&promoted["state"], &promoted["standby"]), (&json!("active"), &Value::Null));
        assert!(cli.run_text("delegation 1").contains("none attached"));
        let http = system.create_http(system.find_leader(TIMEOUT)?);
        assert_eq!(http.get_metric("leasehold_ledger_unprotected_delegations")?, 1.0);
        wait_for_field("committed_sequence", json!(1)).await?;

        system.kill_node(EXECUTORS[1])?;
        system.restart_node(EXECUTORS[1])?;
        wait_for_field("successor", json!(2)).await?;
        cli.run_json("undelegate 2");
        assert_eq!(system.client.read(["a"]).await?.get_value("a"), Some(&b"applied"[..]));
        Ok(())
    });
}
