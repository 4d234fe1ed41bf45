//! Opens the files of released builds, which `scripts/record-compatibility-fixture` recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_config::{ExecutorConfig, LedgerConfig, Profile};
use leasehold_ledger_state::State;
use leasehold_net::rustls::pki_types::TrustAnchor;
use leasehold_net::{NodeIdentity, load_roots};
use leasehold_protocol::Block;
use leasehold_replication::Storage;
use serde_json::Value;
use tempfile::TempDir;

use crate::{BINARY, assert_failure, run_leasehold, wait_until};

fn extract_fixture(release: &str) -> Result<TempDir> {
    let path = format!("{}/tests/operations/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let directory = TempDir::new()?;
    assert!(Command::new("tar").args(["-xzf", &path]).current_dir(&directory).status()?.success());
    Ok(directory)
}

fn run_as_client(chain_directory: &Path, arguments: &str) -> Value {
    let arguments = format!("{arguments} --profile client.toml --json");
    serde_json::from_str(&run_leasehold(chain_directory, &arguments).unwrap()).unwrap()
}

#[test]
fn continues_a_chain_of_7770fcd() -> Result<()> {
    continue_chain("7770fcd", 2)
}

/// Its nodes were killed under load, with active, resumable and ended delegations.
#[test]
fn continues_a_chain_of_a4b9bbc() -> Result<()> {
    continue_chain("a4b9bbc", 11)
}

/// It also has programs, a model with its deltas, standbys, held credits, prefixes and added keys.
#[test]
fn continues_a_chain_of_a5ade5c() -> Result<()> {
    continue_chain("a5ade5c", 17)
}

#[test]
fn opens_a_deployment_and_a_backup_of_7770fcd() -> Result<()> {
    open_deployment("7770fcd", 2)
}

#[test]
fn opens_a_deployment_and_a_backup_of_a4b9bbc() -> Result<()> {
    open_deployment("a4b9bbc", 10)
}

#[test]
fn opens_a_deployment_and_a_backup_of_a5ade5c() -> Result<()> {
    open_deployment("a5ade5c", 16)
}

/// Its log also records state hashes, which the replay must reproduce.
#[test]
fn continues_a_chain_of_310bec8() -> Result<()> {
    continue_chain("310bec8", 17)
}

#[test]
fn opens_a_deployment_and_a_backup_of_310bec8() -> Result<()> {
    open_deployment("310bec8", 16)
}

#[test]
fn continues_a_chain_of_cc5a119c() -> Result<()> {
    continue_chain("cc5a119c", 17)
}

#[test]
fn opens_a_deployment_and_a_backup_of_cc5a119c() -> Result<()> {
    open_deployment("cc5a119c", 16)
}

/// Its ledger nodes have merged their records into a store, and one is an archive.
#[test]
fn continues_a_chain_of_e22e18dc() -> Result<()> {
    continue_chain("e22e18dc", 17)
}

#[test]
fn opens_a_deployment_and_a_backup_of_e22e18dc() -> Result<()> {
    open_deployment("e22e18dc", 16)
}

#[test]
fn serves_the_history_and_the_recordings_of_e22e18dc() -> Result<()> {
    let directory = extract_fixture("e22e18dc")?;
    let read_text = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    let chain = directory.path().join("chain");
    let _cluster = Cluster::start(ClusterOptions {
        executor_count: 0,
        archive_count: 1,
        history_retention: Some(Duration::from_hours(100 * 365 * 24)),
        ..ClusterOptions::new(BINARY, &chain)
    })?;
    // Each run reverts the live delegations at a later height of its own.
    let backup = State::read_snapshot(File::open(directory.path().join("chain.backup"))?)?;
    let list_changes = |page: Value| {
        let is_stored = |change: &&Value| change["height"].as_u64() <= Some(backup.get_height().0);
        Vec::from_iter(page["changes"].as_array().unwrap().iter().filter(is_stored).cloned())
    };
    let expected = list_changes(serde_json::from_str(&read_text("changes.json"))?);
    assert_eq!(expected.len(), 19);
    let changes = list_changes(run_as_client(&chain, "changes --prefix snapshot/ --after 0"));
    assert_fields_equal(&changes, &Value::from(expected).to_string());
    let names = ["snapshot", "log"]
        .map(|prefix| ["finished", "resumed", "program"].map(|name| format!("{prefix}/{name}")));
    for (index, name) in names.as_flattened().iter().enumerate() {
        let expected: Value =
            serde_json::from_str(read_text("recordings.json").lines().nth(index).unwrap())?;
        let recording = run_as_client(&chain, &format!("recording {name}"));
        assert_fields_equal(
            recording["frames"].as_array().unwrap(),
            &expected["frames"].to_string(),
        );
    }
    Ok(())
}

/// The state hash also covers what no command prints.
#[test]
fn replays_the_log_of_each_release_to_the_state_of_its_backup() -> Result<()> {
    for release in ["7770fcd", "a4b9bbc", "a5ade5c", "310bec8", "cc5a119c"] {
        let directory = extract_fixture(release)?;
        let backup = State::read_snapshot(File::open(directory.path().join("chain.backup"))?)?;
        let data_directory = directory.path().join("chain/ledger-1");
        let (storage, snapshot) = Storage::open(&data_directory, backup.get_chain_id(), 0)?;
        let mut state = State::read_snapshot(snapshot.expect("the node has a snapshot"))?;
        assert!(state.get_height() < backup.get_height(), "{release} has no block to replay");
        for entry in storage.read_entries() {
            let data = entry?.data;
            if !data.is_empty() && state.get_height() < backup.get_height() {
                state = state.apply_block(&Block::decode(&data)?)?.0;
            }
        }
        assert_eq!(state.get_hash(), backup.get_hash(), "{release}");
    }
    Ok(())
}

fn continue_chain(release: &str, delegation_count: usize) -> Result<()> {
    let directory = extract_fixture(release)?;
    let read_text = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    let chain = directory.path().join("chain");
    let options = ClusterOptions::new(BINARY, &chain);
    // This node computes the hash of the genesis, which its peers compare with the recorded one,
    // and then fetches a snapshot of the old format.
    fs::remove_dir_all(chain.join("ledger-5"))?;

    let cluster = Cluster::start(ClusterOptions { executor_count: 0, ..options.clone() })?;
    let nodes: Vec<_> = cluster.list_ledgers().collect();
    for &node in &nodes[..4] {
        let log = cluster.read_log_tail(node, usize::MAX);
        let line = log.lines().find(|line| line.contains("loaded the state")).unwrap();
        assert!(!line.contains("height=0 "), "{node} did not load its snapshot: {line}");
    }
    wait_until(|| run_as_client(&chain, "status")["executors"] == Value::Array(Vec::new()));
    wait_until(|| {
        let statuses = nodes.iter().map(|&node| cluster.get_status(node).unwrap());
        let states: BTreeSet<_> = statuses.map(|it| (it.height, it.state_hash)).collect();
        let heights: BTreeSet<_> = states.iter().map(|(height, _)| height).collect();
        assert_eq!(states.len(), heights.len(), "the state hashes differ: {states:?}");
        states.len() == 1
    });
    let list_records = || run_as_client(&chain, "list --limit 5000");
    // As in the recording, the reservations for `reassign` lapse first.
    let is_free = |record: &Value| record["delegation"].is_null();
    wait_until(|| list_records()["records"].as_array().unwrap().iter().all(is_free));
    let listing = list_records();
    let (loaded, others): (Vec<_>, Vec<_>) = (listing["records"].as_array().unwrap().iter())
        .partition(|record| record["key"].as_str().unwrap().starts_with("load/"));
    assert_fields_equal(others, &read_text("records.json"));
    let outcomes = run_as_client(&chain, "outcomes");
    assert_fields_equal(outcomes["outcomes"].as_array().unwrap(), &read_text("outcomes.json"));
    let confirmed_files = fs::read_dir(directory.path().join("confirmed/load"));
    assert_eq!(loaded.len(), confirmed_files.map_or(0, Iterator::count));
    for record in loaded {
        let key = record["key"].as_str().unwrap();
        let confirmed: u64 = read_text(&format!("confirmed/{key}")).trim().parse()?;
        let value = BASE64_STANDARD.decode(record["value"].as_str().unwrap())?;
        // One more write may have been in flight.
        let expected = confirmed..=confirmed + 1;
        assert!(expected.contains(&String::from_utf8(value)?.parse()?), "{record}");
    }
    drop(cluster);

    let _cluster = Cluster::start(options)?;
    let delegations = run_as_client(&chain, "delegations");
    assert_eq!(delegations["delegations"].as_array().unwrap().len(), delegation_count);
    for delegation in delegations["delegations"].as_array().unwrap() {
        let (name, number) = (delegation["name"].as_str().unwrap(), &delegation["number"]);
        let successor = &run_as_client(&chain, &format!("resume {number}"))["number"];
        let has_program = !delegation["program"].is_null();
        if has_program {
            run_as_client(&chain, &format!("call {successor} roll --slot 0"));
            run_as_client(&chain, &format!("apply {successor} --delete {name}/prefix/new"));
        }
        run_as_client(&chain, &format!("undelegate {successor} --expect {name}/b=active"));
        if has_program {
            // The fee of 10, and the credit of 5 that was held.
            let pool = run_as_client(&chain, &format!("get --integer {name}/pool"));
            assert_eq!(pool["records"][0]["integer"], "15");
        }
    }
    Ok(())
}

/// Compares the fields that the released build printed. This build may print more.
#[track_caller]
fn assert_fields_equal<'a>(objects: impl IntoIterator<Item = &'a Value>, expected_json: &str) {
    let expected: Vec<BTreeMap<String, Value>> = serde_json::from_str(expected_json).unwrap();
    let objects: Vec<_> = objects.into_iter().collect();
    assert_eq!(objects.len(), expected.len());
    for (object, fields) in objects.into_iter().zip(expected) {
        let selected = fields.keys().map(|field| (field.clone(), object[field].clone()));
        assert_eq!(selected.collect::<BTreeMap<_, _>>(), fields);
    }
}

fn open_deployment(release: &str, active_count: usize) -> Result<()> {
    let directory = extract_fixture(release)?;
    let (path, deployment) = (directory.path(), directory.path().join("deployment"));
    let ledger = LedgerConfig::load(&deployment.join("nodes/ledger-1/node.toml"))?;
    ledger.create_peer_connector()?;
    let genesis = ledger.load_genesis()?;
    let mut import = genesis.import.as_ref().unwrap().open()?;
    assert_eq!(State::from_genesis(&genesis.to_genesis(), Some(&mut import))?.get_key_count(), 1);
    let executor = ExecutorConfig::load(&deployment.join("nodes/games/node.toml"))?;
    executor.load_server_tls()?;
    let profile = Profile::load(&deployment.join("profiles/shop/profile.toml"))?;
    profile.create_connector()?;
    let keys = [executor.load_key()?, profile.load_key()?.unwrap()];
    for (key, principal) in keys.iter().zip(&genesis.principals[1..]) {
        assert_eq!(principal.keys, [key.get_public_key()]);
    }

    let expected = format!("updated the deployment of chain {} in deployment\n", genesis.chain_id);
    let (tls, old_ca) = (ledger.tls.unwrap(), path.join("old-ca.pem"));
    let had_identities = !matches!(release, "7770fcd" | "a4b9bbc");
    assert_eq!(tls.check_identity(NodeIdentity::Ledger(0)).is_ok(), had_identities);
    fs::copy(&tls.ca, &old_ca)?;
    let output = run_leasehold(path, "init").unwrap();
    assert!(output.starts_with(&expected) && !output.contains("principal"), "{output}");
    tls.check_identity(NodeIdentity::Ledger(0))?;
    // Clients may keep their `ca.pem`, because only its name constraints are new.
    let [old_root, new_root] = [&old_ca, &tls.ca].map(|ca| load_roots(ca).unwrap().roots.remove(0));
    assert!(new_root.name_constraints.is_some());
    let name_constraints = new_root.name_constraints.clone().filter(|_| had_identities);
    assert_eq!(old_root, TrustAnchor { name_constraints, ..new_root });

    let state = State::read_snapshot(File::open(path.join("chain.backup"))?)?;
    assert_eq!(state.get_active_delegation_count(), active_count);
    let identity =
        format!("height {} with state hash {}", state.get_height(), state.get_recorded_hash());
    assert!(fs::read_to_string(path.join("backup.txt"))?.contains(&identity), "{identity}");
    // The backup is of another chain than the deployment, and lacks its administrator's key.
    assert_failure(path, "restore chain.backup", "no administrator has a key");
    for expected in [1, 2] {
        let output = run_leasehold(path, "restore chain.backup --trust admin").unwrap();
        assert!(output.contains(&identity));
        assert_eq!(leasehold_deployment::read_generation(&path.join("deployment"))?, expected);
    }
    Ok(())
}
