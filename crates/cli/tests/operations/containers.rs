//! The settings with which nodes run under an orchestrator. `tests/operations/kubernetes.sh` runs the Helm chart.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use leasehold_config::{ExecutorConfig, LedgerConfig};
use rustix::process::{Pid, Signal, kill_process};

use crate::deployed::{Deployment, SHOP, VOTERS};
use crate::{assert_failure, run_leasehold, wait_until};

/// Twice the time for which a voter announces its stop.
const STOP_DURATION: Duration = Duration::from_secs(6);

fn start_voter(deployment: &mut Deployment, node: &str) -> Result<()> {
    let config = LedgerConfig {
        requires_start_command: true,
        stop_timeout: Some(Duration::from_secs(3600)),
        ..deployment.load_ledger_config(node)?
    };
    deployment.start_node("ledger", node, &config)
}

fn permit_start(deployment: &Deployment, node: &str) {
    deployment.run_command(&format!("ledger --config {node}.toml --start-chain"));
}

fn start_chain() -> Result<Deployment> {
    let mut deployment = Deployment::create()?;
    for node in VOTERS {
        start_voter(&mut deployment, node)?;
        permit_start(&deployment, node);
    }
    deployment.run_command(&format!("put item/1 saved {SHOP} --timeout 60s"));
    Ok(deployment)
}

fn assert_no_chain(deployment: &Deployment) {
    let read_record =
        || run_leasehold(deployment.get_path(), &format!("get k {SHOP} --timeout 2s"));
    wait_until(|| read_record().unwrap_err().contains("no voter has data of chain"));
    // Longer than a first start takes.
    sleep(Duration::from_secs(4));
    assert!(read_record().unwrap_err().contains("--start-chain"));
}

fn terminate_process(deployment: &Deployment, index: usize) -> Result<()> {
    Ok(kill_process(Pid::from_child(&deployment.processes[index]), Signal::TERM)?)
}

fn list_running(deployment: &mut Deployment) -> Vec<usize> {
    let processes = deployment.processes.iter_mut().enumerate();
    processes
        .filter_map(|(index, process)| process.try_wait().unwrap().is_none().then_some(index))
        .collect()
}

#[test]
fn begins_a_chain_only_when_every_voter_is_told_to_and_never_again() -> Result<()> {
    let mut deployment = Deployment::create()?;
    VOTERS.iter().try_for_each(|node| start_voter(&mut deployment, node))?;
    VOTERS[..4].iter().for_each(|node| permit_start(&deployment, node));
    assert_no_chain(&deployment);
    permit_start(&deployment, VOTERS[4]);
    deployment.run_command(&format!("put item/1 saved {SHOP} --timeout 60s"));
    let mut data_directories = Vec::new();
    for node in VOTERS {
        let directory = deployment.load_ledger_config(node)?.data_dir;
        wait_until(|| {
            !directory.join("start-permit").exists()
                && directory.join("last-principals.toml").exists()
        });
        data_directories.push(directory);
    }
    assert_failure(
        deployment.get_path(),
        "ledger --config ledger-1.toml --start-chain",
        "has started",
    );

    deployment.kill_nodes();
    data_directories[..2].iter().try_for_each(fs::remove_dir_all)?;
    VOTERS.iter().try_for_each(|node| start_voter(&mut deployment, node))?;
    assert!(deployment.run_command(&format!("get item/1 {SHOP} --timeout 60s")).contains("saved"));

    deployment.kill_nodes();
    data_directories.iter().try_for_each(fs::remove_dir_all)?;
    VOTERS.iter().try_for_each(|node| start_voter(&mut deployment, node))?;
    assert_no_chain(&deployment);
    Ok(())
}

#[test]
fn stops_one_voter_at_a_time_unless_all_are_told_to_stop() -> Result<()> {
    let mut deployment = start_chain()?;
    for node in VOTERS {
        deployment.run_command(&format!("status --wait-until-safe {node} {SHOP} --timeout 60s"));
    }
    [3, 1].into_iter().try_for_each(|index| terminate_process(&deployment, index))?;
    wait_until(|| list_running(&mut deployment).len() < 5);
    sleep(STOP_DURATION);
    assert_eq!(list_running(&mut deployment), [0, 2, 3, 4]);
    deployment.run_command(&format!("put item/1 changed {SHOP} --timeout 60s"));
    start_voter(&mut deployment, VOTERS[1])?;
    wait_until(|| list_running(&mut deployment) == [0, 2, 4, 5]);

    [0, 2, 4, 5].into_iter().try_for_each(|index| terminate_process(&deployment, index))?;
    wait_until(|| list_running(&mut deployment).is_empty());
    Ok(())
}

#[test]
fn ends_a_drain_without_a_ledger_at_its_stop_timeout() -> Result<()> {
    let mut deployment = start_chain()?;
    let stop_timeout = Some(Duration::from_secs(2));
    let config = ExecutorConfig { stop_timeout, ..deployment.load_executor_config()? };
    deployment.start_node("executor", "games", &config)?;
    wait_until(|| run_leasehold(deployment.get_path(), &format!("delegate item/1 {SHOP}")).is_ok());
    deployment.run_command(&format!("apply 1 --put item/1=applied {SHOP}"));
    deployment.processes[..5].iter_mut().try_for_each(|voter| voter.kill())?;
    terminate_process(&deployment, 5)?;
    wait_until(|| list_running(&mut deployment).is_empty());
    assert!(!deployment.processes[5].wait()?.success());
    let log = fs::read_to_string(deployment.get_path().join("games.log"))?;
    assert!(log.contains("exceeded stop_timeout (2s); 1 delegations"), "{log}");
    Ok(())
}

#[test]
fn writes_values_without_a_secret_and_refuses_what_the_chart_decides() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    let write_hosts = |text| fs::write(path.join("hosts.toml"), format!("version = 1\n{text}"));
    for (text, expected) in [
        ("voters = ['a']\n[kubernetes]", "line 2, key `voters`: with [kubernetes]"),
        ("history_retention = '1d'\n[kubernetes]", "key `history_retention`"),
        ("[kubernetes]\n[network]\nhttp_port = 1", "key `network`"),
        ("[kubernetes]\nrelease = 'Game'", "key `kubernetes.release`"),
        ("[kubernetes]\nnamespace = 'a\"b'", "key `kubernetes.namespace`"),
        ("[kubernetes]\ncluster_domain = 'a..b'", "key `kubernetes.cluster_domain`"),
        ("", "key `voters`: expected 5 hosts"),
    ] {
        write_hosts(text)?;
        assert_failure(path, "init", expected);
    }
    write_hosts("[kubernetes]\nrelease = 'eu'\narchive_count = 0")?;
    let generate_values = || {
        assert!(!run_leasehold(path, "init").unwrap().contains("no longer"));
        fs::read_to_string(path.join("deployment/kubernetes/values.yaml")).unwrap()
    };
    let values = generate_values();
    // Otherwise each run would restart every pod.
    assert_eq!(generate_values(), values);
    let key = fs::read_to_string(path.join("deployment/nodes/eu-executor/signing.key"))?;
    let secrets =
        leasehold_net::read_private_file(&path.join("deployment/kubernetes/secrets.yaml"))?;
    for secret in [key.trim(), "PRIVATE KEY"] {
        assert!(secrets.contains(secret) && !values.contains(secret));
    }
    Ok(())
}
