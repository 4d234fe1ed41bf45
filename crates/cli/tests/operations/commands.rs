use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::{Client, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_config::{ExecutorConfig, GenesisFile, HashedFile, LedgerConfig, Profile, save_toml};
use leasehold_os::create_node_command;
use leasehold_protocol::ChainId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::{BINARY, TIMEOUT, assert_failure, run_leasehold, wait_until};

fn start_cluster(directory: &TempDir) -> Result<Cluster> {
    let options = ClusterOptions::new(BINARY, directory.path());
    Cluster::start(ClusterOptions { executor_count: 1, replica_count: 1, ..options })
}

#[test]
fn transfers_the_leadership_and_cordons_an_executor() -> Result<()> {
    let directory = TempDir::new()?;
    let (cluster, path) = (start_cluster(&directory)?, directory.path());
    for index in [0, 1] {
        let target = NodeId::Ledger(index);
        // A follower is current only once it has answered the leader.
        wait_until(|| run_leasehold(path, &format!("transfer-leadership --to {target}")).is_ok());
        assert_eq!(cluster.find_leader(TIMEOUT)?, target);
    }
    assert_failure(path, "transfer-leadership --to replica-1", "must be a current voter");
    assert_failure(path, "transfer-leadership --profile client.toml", "unauthorized");
    assert_eq!(cluster.find_leader(TIMEOUT)?, NodeId::Ledger(1));

    assert_failure(path, "cordon executor-9", "no executor named");
    assert_failure(path, "cordon executor-1 --profile client.toml", "unauthorized");
    for (command, expected) in [("cordon executor-1", true), ("uncordon executor-1", false)] {
        run_leasehold(path, command).unwrap();
        assert_eq!(cluster.list_leases(NodeId::Ledger(0))?[0].is_cordoned, expected);
    }
    Ok(())
}

#[test]
fn rotates_the_administrators_key_and_changes_permissions() -> Result<()> {
    let directory = TempDir::new()?;
    let (_cluster, path) = (start_cluster(&directory)?, directory.path());
    let old_key = run_leasehold(path, "key show keys/admin.key").unwrap();
    fs::copy(path.join("keys/admin.key"), path.join("keys/old.key"))?;
    let old_profile = fs::read_to_string(path.join("admin.toml"))?.replace("admin.key", "old.key");
    fs::write(path.join("old.toml"), old_profile)?;

    assert_failure(path, "key retire keys/admin.key", "no rotation in progress");
    assert_failure(path, "key rotate keys/admin.key --profile client.toml", "unauthorized");
    run_leasehold(path, "key rotate keys/admin.key").unwrap();
    assert_failure(path, "key rotate keys/admin.key", "not finished");
    run_leasehold(path, "principal grant shop write:item/ write:x --profile old.toml").unwrap();
    run_leasehold(path, "key retire keys/admin.key").unwrap();
    assert_failure(path, "principal grant shop administer --profile old.toml", "unauthorized");
    assert!(!run_leasehold(path, "principal list").unwrap().contains(&old_key));

    let shop = run_leasehold(path, "principal withdraw shop write:x").unwrap();
    assert_eq!(shop, "shop\n  permission write:item/\n");
    assert_failure(path, "principal withdraw shop write:typo", "does not exist");
    assert_failure(path, "principal withdraw admin administer", "no administrator");
    assert_failure(path, "key generate keys/admin.key", "exists already");
    Ok(())
}

#[test]
fn rotates_the_target_of_a_linked_key_file() -> Result<()> {
    let directory = TempDir::new()?;
    let (_cluster, path) = (start_cluster(&directory)?, directory.path());
    let (link, target) = (path.join("keys/admin.key"), path.join("target.key"));
    fs::rename(&link, &target)?;
    std::os::unix::fs::symlink("../target.key", &link)?;
    let old_key = fs::read(&target)?;

    run_leasehold(path, "key rotate keys/admin.key").unwrap();
    run_leasehold(path, "key retire keys/admin.key").unwrap();
    assert!(link.is_symlink());
    assert_ne!(fs::read(&target)?, old_key);
    let new_key = run_leasehold(path, "key show target.key").unwrap();
    assert!(run_leasehold(path, "principal list").unwrap().contains(&new_key));
    Ok(())
}

#[test]
fn blames_no_node_for_a_backup_that_cannot_be_written() -> Result<()> {
    let directory = TempDir::new()?;
    let _cluster = start_cluster(&directory)?;
    let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" backup saved --profile admin.toml";
    let output =
        Command::new("sh").args(["-c", script, BINARY]).current_dir(directory.path()).output()?;
    let message = String::from_utf8(output.stderr)?;
    assert!(message.contains("cannot write the backup on this machine"), "{message}");
    assert_eq!(String::from_utf8(output.stdout)?, "");
    assert!(!output.status.success());
    Ok(())
}

#[tokio::test]
async fn restores_a_backup_as_a_new_chain_with_the_same_state_hash() -> Result<()> {
    let directory = TempDir::new()?;
    let (cluster, path) = (start_cluster(&directory)?, directory.path());
    let (old_profile, transaction) = (cluster.get_profile(), Transaction::new());
    let client = Client::new(&old_profile)?;
    client.write(transaction.clone().put("key", b"saved")).await?;
    let output = run_leasehold(path, "backup saved").unwrap();
    assert!(output.ends_with("from replica-1\n"), "{output}");
    assert_failure(path, "backup saved", "exists already");
    client.write(transaction.clone().put("key", b"later")).await?;
    let ledgers: Vec<_> = cluster.list_ledgers().collect();
    cluster.kill_nodes(&ledgers)?;

    let (genesis_path, backup) =
        (path.join("genesis.toml"), HashedFile::compute(&path.join("saved"))?);
    let genesis = GenesisFile {
        chain_id: ChainId(rand::random()),
        backup: Some(backup),
        principals: Vec::new(),
        ..GenesisFile::load(&genesis_path)?
    };
    save_toml(&genesis_path, &genesis)?;
    assert_failure(path, "ledger --config config/ledger-1.toml", &old_profile.chain_id.to_string());
    for node in ledgers {
        cluster.wipe_node(node)?;
        cluster.restart_node(node)?;
    }
    let client = Client::new(&Profile { chain_id: genesis.chain_id, ..old_profile })?;
    let client = client.with_timeout(TIMEOUT);
    client.write(transaction.expect_value("key", b"saved").delete("key")).await?;
    let state_hash = output.split(' ').nth(6).unwrap();
    let log = cluster.read_log_tail(NodeId::Ledger(0), usize::MAX);
    assert!(log.contains(&format!("state_hash={state_hash}")), "{state_hash} is not in {log}");
    assert_failure(path, "backup refused", "the peer is on chain");
    Ok(())
}

#[test]
fn supervises_the_executors_of_a_per_core_host() -> Result<()> {
    let directory = TempDir::new()?;
    let options = ClusterOptions::new(BINARY, directory.path());
    // The first executor's two instances take the four ports of both.
    let cluster = Cluster::start(options)?;
    cluster.kill_nodes(&cluster.list_executors().collect::<Vec<_>>())?;
    let config_path = &cluster.get_node(NodeId::Executor(0)).config;
    let mut config = ExecutorConfig::load(config_path)?;
    config.listen.set_port(config.http_listen.port() + 2);
    config.advertised_address = config.listen.to_string();
    save_toml(config_path, &config)?;
    let mut command = create_node_command(BINARY);
    let mut supervisor = command
        .args(["executor", "--per-core", "2", "--log", "off", "--config"])
        .arg(config_path)
        .spawn()?;
    let count_leases = |name: &str| {
        let leases = cluster.list_leases(NodeId::Ledger(0)).unwrap();
        leases.iter().filter(|lease| lease.executor == name).count()
    };
    wait_until(|| count_leases("executor-1-1") == 1 && count_leases("executor-1-2") == 1);

    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", supervisor.id()))?;
    let first_pid = Pid::from_raw(children.split(' ').next().unwrap().parse()?);
    kill_process(first_pid.unwrap(), Signal::KILL)?;
    wait_until(|| {
        let leases = cluster.list_leases(NodeId::Ledger(0)).unwrap();
        leases.iter().any(|lease| lease.id.0 == 5 && lease.executor == "executor-1-1")
    });

    // Each process could take the other's delegation, but no other host can take the host's.
    let path = directory.path();
    wait_until(|| cluster.list_leases(NodeId::Ledger(0)).unwrap().len() == 2);
    run_leasehold(path, "delegate key --executor executor-1-2 --profile client.toml").unwrap();
    run_leasehold(path, "status --wait-until-safe executor-1-2").unwrap();
    assert_failure(path, "status --wait-until-safe executor-1 --timeout 2s", "is not safe");
    run_leasehold(path, "apply 1 --put key=value --profile client.toml").unwrap();

    // Without a ledger the drain cannot end, until a second signal arrives.
    cluster.kill_nodes(&cluster.list_ledgers().collect::<Vec<_>>())?;
    let supervisor_pid = Pid::from_child(&supervisor);
    kill_process(supervisor_pid, Signal::TERM)?;
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(supervisor.try_wait()?, None);
    kill_process(supervisor_pid, Signal::TERM)?;
    wait_until(|| supervisor.try_wait().unwrap().is_some());
    assert!(supervisor.wait()?.success());
    Ok(())
}

#[tokio::test]
async fn three_voters_recover_without_the_others_only_with_the_operators_flag() -> Result<()> {
    let directory = TempDir::new()?;
    let cluster = start_cluster(&directory)?;
    let client = Client::new(&cluster.get_profile())?.with_timeout(TIMEOUT);
    client.write(Transaction::new().put("key", b"saved")).await?;
    cluster.kill_nodes(&cluster.list_ledgers().collect::<Vec<_>>())?;
    let survivors = [0, 1, 2].map(NodeId::Ledger);
    survivors.iter().try_for_each(|&node| cluster.restart_node(node))?;

    let node = cluster.get_node(survivors[0]);
    let peers = LedgerConfig::load(&node.config)?.peers;
    let expected = format!(r#"voters at [\"{}\", \"{}\"]"#, peers[3], peers[4]);
    let request_readiness = || -> std::io::Result<String> {
        let mut stream = TcpStream::connect(node.http.trim_start_matches("http://"))?;
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
        std::io::read_to_string(stream)
    };
    wait_until(|| request_readiness().is_ok_and(|response| response.contains(&expected)));
    assert!(cluster.find_leader(Duration::from_secs(4)).is_err());

    cluster.kill_nodes(&survivors)?;
    let _processes = survivors.map(|node| {
        let mut command = create_node_command(BINARY);
        command.args(&cluster.get_node(node).command[1..]);
        command.args(["--unsafe-poll-answers", "2", "--log", "off"]);
        tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap()
    });
    client.write(Transaction::new().expect_value("key", b"saved").delete("key")).await?;
    Ok(())
}
