//! A Valkey Cluster of three primaries and three replicas on loopback, tuned for a fast failover.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tempfile::TempDir;

use crate::probe::ServerProcess;

const NODE_COUNT: usize = 6;
const SETTINGS: &str = "--bind 127.0.0.1 --appendonly no --cluster-enabled yes \
    --cluster-node-timeout 500 --repl-diskless-sync-delay 0";
/// For the replicas' first synchronization, and for all nodes to learn of them.
const WARMUP_TIME: Duration = Duration::from_secs(4);
/// Limits what a silent node adds to the measured pause.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);

pub struct ValkeyCluster {
    nodes: Vec<(SocketAddr, ServerProcess)>,
    _directory: TempDir,
}

impl ValkeyCluster {
    /// `valkey-cli` must be beside `server`.
    pub fn start(server: &Path) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let start_node = |index| {
            let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
            let (address, bus_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
            drop(listeners);
            let node_directory = directory.path().join(format!("node-{index}"));
            std::fs::create_dir(&node_directory)?;
            let mut command = Command::new(server);
            command.args(SETTINGS.split_whitespace()).arg("--dir").arg(node_directory);
            command.args(["--port", &address.port().to_string(), "--save", ""]);
            command.args(["--cluster-port", &bus_address.port().to_string()]).stdout(Stdio::null());
            Ok((address, ServerProcess::start(command, address)?))
        };
        let nodes: Vec<_> = (0..NODE_COUNT).map(start_node).collect::<Result<_>>()?;
        let output = Command::new(server.with_file_name("valkey-cli"))
            .args(["--cluster", "create"])
            .args(nodes.iter().map(|node| node.0.to_string()))
            .args(["--cluster-replicas", "1", "--cluster-yes"])
            .output()
            .context("cannot run valkey-cli")?;
        ensure!(output.status.success(), "valkey-cli: {}", String::from_utf8_lossy(&output.stdout));
        Ok(Self { nodes, _directory: directory })
    }

    /// Sends `signal` to a counter's primary. Returns the seconds until the next acknowledged
    /// increment, and how many acknowledged increments were lost.
    pub fn measure_failover(self, signal: Signal) -> Result<(f64, u64)> {
        let (mut primary, mut count) = self.increment_counter()?;
        let fault_time = Instant::now() + WARMUP_TIME + Duration::from_secs_f64(rand::random());
        while Instant::now() < fault_time {
            sleep(WRITE_INTERVAL);
            (primary, count) = self.increment_counter()?;
        }
        let start = Instant::now();
        kill_process(Pid::from_child(&primary.0), signal)?;
        // A signal is asynchronous, so the old primary may still acknowledge.
        loop {
            let (node, next_count) = self.increment_counter()?;
            if node.0.id() != primary.0.id() {
                return Ok((start.elapsed().as_secs_f64(), (count + 1).saturating_sub(next_count)));
            }
            count = next_count;
        }
    }

    /// Tries all nodes in turn, so that no cached topology lengthens the pause.
    fn increment_counter(&self) -> Result<(&ServerProcess, u64)> {
        let deadline = Instant::now() + WRITE_TIMEOUT;
        loop {
            let mut nodes = self.nodes.iter();
            if let Some(result) = nodes.find_map(|node| Some((&node.1, send_increment(node.0)?))) {
                return Ok(result);
            }
            ensure!(Instant::now() < deadline, "Valkey accepted no write for {WRITE_TIMEOUT:?}");
            sleep(WRITE_INTERVAL);
        }
    }
}

/// Returns `None` if the node redirects, refuses or does not answer.
fn send_increment(address: SocketAddr) -> Option<u64> {
    let mut socket = TcpStream::connect_timeout(&address, REQUEST_TIMEOUT).ok()?;
    socket.set_read_timeout(Some(REQUEST_TIMEOUT)).ok()?;
    socket.write_all(b"INCR counter\r\n").ok()?;
    let mut reply = String::new();
    BufReader::new(socket).read_line(&mut reply).ok()?;
    reply.strip_prefix(':')?.trim_end().parse().ok()
}
