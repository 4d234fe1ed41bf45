//! Opens the files of a released build, which `scripts/record-compatibility-fixture` recorded.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_config::{ExecutorConfig, LedgerConfig, Profile};
use leasehold_ledger_state::State;
use serde_json::Value;
use tempfile::TempDir;

use crate::{BINARY, run_leasehold, wait_until};

const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/fixtures/7770fcd.tar.gz");

fn extract_fixture() -> Result<TempDir> {
    let directory = TempDir::new()?;
    let status = Command::new("tar").args(["-xzf", FIXTURE]).current_dir(&directory).status()?;
    assert!(status.success());
    Ok(directory)
}

fn run_as_client(chain_directory: &Path, arguments: &str) -> Value {
    let arguments = format!("{arguments} --profile client.toml --json");
    serde_json::from_str(&run_leasehold(chain_directory, &arguments).unwrap()).unwrap()
}

#[test]
fn continues_a_released_chain_with_the_same_state_hashes() -> Result<()> {
    let directory = extract_fixture()?;
    let read_text = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    let hash_lines = read_text("state-hashes.txt");
    let expected_hashes: BTreeMap<_, _> =
        hash_lines.lines().filter_map(|line| line.split_once(' ')).collect();
    let chain = directory.path().join("chain");
    let options = ClusterOptions::new(BINARY, &chain);

    // The released build continued without executors too, so its blocks were as empty as these.
    let cluster = Cluster::start(ClusterOptions { executor_count: 0, ..options.clone() })?;
    for node in cluster.list_ledgers() {
        // The recording lacks a few heights.
        wait_until(|| {
            let status = cluster.get_status(node).unwrap();
            let expected_hash = expected_hashes.get(status.height.to_string().as_str());
            let hash = status.state_hash.to_string();
            expected_hash.inspect(|&&expected| assert_eq!(hash, expected, "{node}")).is_some()
        });
        let log = cluster.read_log_tail(node, usize::MAX);
        let line = log.lines().find(|line| line.contains("loaded the state")).unwrap();
        assert!(!line.contains("height=0 "), "{node} did not load its snapshot: {line}");
    }
    for (command, field, file) in
        [("list", "records", "records.json"), ("outcomes", "outcomes", "outcomes.json")]
    {
        assert_eq!(run_as_client(&chain, command)[field], read_text(file).parse::<Value>()?);
    }
    drop(cluster);

    let _cluster = Cluster::start(options)?;
    let delegations = run_as_client(&chain, "delegations");
    assert_eq!(delegations["delegations"].as_array().unwrap().len(), 2);
    for delegation in delegations["delegations"].as_array().unwrap() {
        let (name, number) = (delegation["name"].as_str().unwrap(), &delegation["number"]);
        let successor = &run_as_client(&chain, &format!("resume {number}"))["number"];
        run_as_client(&chain, &format!("undelegate {successor} --expect {name}/b=active"));
    }
    Ok(())
}

#[test]
fn opens_a_released_deployment_and_restores_its_backup() -> Result<()> {
    let directory = extract_fixture()?;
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
    assert_eq!(run_leasehold(path, "init").unwrap(), expected);

    let state = State::read_snapshot(File::open(path.join("chain.backup"))?)?;
    assert_eq!(state.get_active_delegation_count(), 2);
    let identity = format!("height {} with state hash {}", state.get_height(), state.get_hash());
    assert!(fs::read_to_string(path.join("backup.txt"))?.contains(&identity), "{identity}");
    assert!(run_leasehold(path, "restore chain.backup").unwrap().contains(&identity));
    Ok(())
}
