//! A program of another release gets a refusal that names both versions.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use anyhow::Result;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_config::{ExecutorConfig, Profile, save_toml};
use leasehold_os::create_node_command;
use leasehold_protocol::ChainId;
use leasehold_protocol::wire::{Hello, MIN_WIRE_VERSION, append_frame};
use tempfile::TempDir;

use crate::{BINARY, TIMEOUT, assert_failure, wait_until};

/// Returns the first frame of wire version 1.
fn encode_old_hello(chain_id: ChainId) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, |payload| {
        payload.extend([&b"LSHD\x01\0"[..], &chain_id.0, &[0; 16]].concat())
    });
    frame
}

/// Returns the address of a server that sends that frame.
fn start_old_node(chain_id: ChainId) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            drop((socket.write_all(&encode_old_hello(chain_id)), socket.read(&mut [0; 4096])));
        }
    });
    address
}

#[test]
fn refuses_another_wire_version_in_both_directions() -> Result<()> {
    let directory = TempDir::new()?;
    let path = directory.path();
    let cluster =
        Cluster::start(ClusterOptions { executor_count: 1, ..ClusterOptions::new(BINARY, path) })?;
    let profile = Profile::load(&path.join("admin.toml"))?;
    let expected = format!("protocol version 1, and this program has {MIN_WIRE_VERSION}");
    for node in [NodeId::Ledger(0), NodeId::Executor(0)] {
        let mut socket = TcpStream::connect(&cluster.get_node(node).address)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.write_all(&encode_old_hello(profile.chain_id))?;
        let mut response = Vec::new();
        socket.read_to_end(&mut response)?;
        // An older client reads only the handshake, and names the versions itself.
        let mut frames = &response[..];
        let hello = leasehold_protocol::wire::take_frame(&mut frames, usize::MAX)?.unwrap();
        Hello::decode(hello, profile.chain_id)?;
        assert!(String::from_utf8_lossy(frames).contains(&expected), "{node}: {response:?}");
    }

    let voters: Vec<_> = (0..5).map(|_| start_old_node(profile.chain_id)).collect();
    save_toml(&path.join("old.toml"), &Profile { voters: voters.clone(), ..profile })?;
    for command in ["get key --timeout 2s", "put key value --timeout 2s", "status", "backup saved"]
    {
        assert_failure(path, &format!("{command} --profile old.toml"), &expected);
    }

    cluster.kill_node(NodeId::Executor(0))?;
    let config_path = &cluster.get_node(NodeId::Executor(0)).config;
    save_toml(config_path, &ExecutorConfig { voters, ..ExecutorConfig::load(config_path)? })?;
    let (mut command, log_path) = (create_node_command(BINARY), path.join("executor.log"));
    command.args(["executor", "--config"]).arg(config_path).stderr(fs::File::create(&log_path)?);
    let mut executor = command.spawn()?;
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains(&expected));
    executor.kill()?;
    executor.wait()?;
    Ok(())
}
