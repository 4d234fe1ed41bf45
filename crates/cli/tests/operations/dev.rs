use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use leasehold_client::{Client, Transaction};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{BINARY, assert_failure, wait_until};

pub struct DevProcess {
    child: Child,
    pub nodes: Vec<Value>,
}

impl DevProcess {
    fn start(directory: &Path) -> Self {
        Self::start_with_options(directory, &[])
    }

    pub fn start_with_options(directory: &Path, options: &[&str]) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--executors", "1", "--dir"]).arg(directory).args(options);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "{line:?}");
        let nodes = serde_json::from_slice(&fs::read(directory.join("nodes.json")).unwrap());
        Self { child, nodes: nodes.unwrap() }
    }

    fn get_node_pid(&self, index: usize) -> Pid {
        Pid::from_raw(self.nodes[index]["pid"].as_i64().unwrap() as i32).unwrap()
    }

    fn count_running_nodes(&self) -> usize {
        (0..self.nodes.len()).filter(|&index| is_running(self.get_node_pid(index))).count()
    }
}

impl Drop for DevProcess {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
    }
}

/// A process that has exited has no command line, also before it is reaped.
fn is_running(pid: Pid) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command| !command.is_empty())
}

#[tokio::test]
async fn survives_a_dead_node_continues_its_chain_and_leaves_no_process() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let create_client = || Client::from_file(directory.path().join("client.toml"));
    let mut dev = DevProcess::start(directory.path());
    assert_failure(directory.path(), "dev --dir .", "another process is running the cluster");
    kill_process(dev.get_node_pid(0), Signal::KILL)?;
    create_client()?.write(Transaction::new().put("key", b"value")).await?;
    assert_eq!(dev.count_running_nodes(), 5);
    kill_process(Pid::from_child(&dev.child), Signal::TERM)?;
    assert!(dev.child.wait()?.success());
    assert_eq!(dev.count_running_nodes(), 0);

    // The log would have other results under another genesis.
    let genesis_path = directory.path().join("genesis.toml");
    let genesis = fs::read_to_string(&genesis_path)?;
    fs::write(&genesis_path, genesis.replace("writes_per_s = 2000", "writes_per_s = 3000"))?;
    assert_failure(directory.path(), "dev --dir .", "undo the edit of the genesis file");
    fs::remove_file(&genesis_path)?;
    assert_failure(directory.path(), "dev --dir .", "genesis.toml is missing");
    fs::write(&genesis_path, genesis)?;

    let mut dev = DevProcess::start(directory.path());
    create_client()?.write(Transaction::new().expect_value("key", b"value").delete("key")).await?;
    kill_process(dev.get_node_pid(1), Signal::STOP)?;
    dev.child.kill()?;
    wait_until(|| dev.count_running_nodes() == 0);
    Ok(())
}
