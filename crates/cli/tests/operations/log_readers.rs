//! Every kind of process works while its standard output and error are closed or full.

use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::Result;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_os::create_node_command;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::{BINARY, run_leasehold, wait_until};

/// Returns a pipe on which the next write blocks.
fn create_full_pipe() -> io::Result<(PipeReader, PipeWriter)> {
    let (reader, mut writer) = io::pipe()?;
    fcntl_setfl(&writer, OFlags::NONBLOCK)?;
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty())?;
    Ok((reader, writer))
}

/// Runs `test` with a pipe that is full, and with one whose reader is closed.
fn run_with_each_pipe(test: impl Fn(&PipeWriter) -> Result<()>) -> Result<()> {
    let (reader, writer) = create_full_pipe()?;
    test(&writer)?;
    drop(reader);
    test(&writer)
}

fn spawn_with_output(mut command: Command, pipe: &PipeWriter) -> io::Result<Child> {
    command
        .env("LEASEHOLD_LOG", "debug")
        .stdout(pipe.try_clone()?)
        .stderr(pipe.try_clone()?)
        .spawn()
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = create_node_command(BINARY);
    command.current_dir(directory).args(arguments.split(' '));
    command
}

/// Returns the exit code.
fn wait_for_exit(child: &mut Child) -> Option<i32> {
    wait_until(|| child.try_wait().unwrap().is_some());
    child.wait().unwrap().code()
}

fn stop_process(child: &mut Child) {
    kill_process(Pid::from_child(child), Signal::TERM).unwrap();
    assert_eq!(wait_for_exit(child), Some(0));
}

#[test]
fn nodes_drain_and_hand_over_the_leadership() -> Result<()> {
    run_with_each_pipe(|pipe| {
        let directory = TempDir::new()?;
        let path = directory.path();
        let options = ClusterOptions { executor_count: 1, ..ClusterOptions::new(BINARY, path) };
        let cluster = Cluster::start(options)?;
        cluster.kill_nodes(&cluster.list_nodes().iter().map(|node| node.id).collect::<Vec<_>>())?;
        let spawn = |arguments: &str| spawn_with_output(create_command(path, arguments), pipe);
        let mut voters: Vec<_> = (cluster.list_ledgers())
            .map(|node| spawn(&format!("ledger --config config/{node}.toml")))
            .collect::<Result<_, _>>()?;
        let mut supervisor = spawn("executor --per-core 1 --config config/executor-1.toml")?;
        let run_as_client =
            |arguments| run_leasehold(path, &format!("{arguments} --profile client.toml"));
        wait_until(|| run_as_client("delegate key --name match --executor executor-1-1").is_ok());
        run_as_client("apply 1 --put key=applied").unwrap();
        stop_process(&mut supervisor);
        wait_until(|| run_leasehold(path, "transfer-leadership").is_ok());
        assert!(run_as_client("get key").unwrap().contains("\"applied\""));
        run_as_client("put other written").unwrap();
        voters.iter_mut().for_each(stop_process);
        Ok(())
    })
}

#[test]
fn a_node_that_fails_exits_so_that_it_can_be_restarted() -> Result<()> {
    let directory = TempDir::new()?;
    run_with_each_pipe(|pipe| {
        for arguments in ["ledger --config missing.toml", "executor --config missing.toml"] {
            let mut node = spawn_with_output(create_command(directory.path(), arguments), pipe)?;
            assert_eq!(wait_for_exit(&mut node), Some(1));
        }
        Ok(())
    })
}

#[test]
fn dev_serves_and_stops() -> Result<()> {
    run_with_each_pipe(|pipe| {
        let directory = TempDir::new()?;
        let path = directory.path();
        let mut dev = spawn_with_output(create_command(path, "dev --executors 1 --dir ."), pipe)?;
        wait_until(|| path.join("nodes.json").exists());
        let nodes: serde_json::Value = std::fs::read_to_string(path.join("nodes.json"))?.parse()?;
        // `dev` logs the exit.
        kill_process(
            Pid::from_raw(nodes[0]["pid"].as_i64().unwrap() as i32).unwrap(),
            Signal::KILL,
        )?;
        run_leasehold(path, "put key value --profile client.toml").unwrap();
        stop_process(&mut dev);
        Ok(())
    })
}

#[test]
fn a_command_completes_when_its_output_is_closed() -> Result<()> {
    let (directory, (_, pipe)) = (TempDir::new()?, io::pipe()?);
    let command = create_command(directory.path(), "key generate new.key");
    assert_eq!(wait_for_exit(&mut spawn_with_output(command, &pipe)?), Some(0));
    Ok(())
}

#[test]
fn a_late_reader_gets_whole_lines_and_the_number_of_dropped_ones() -> Result<()> {
    /// Each logs over 100 bytes, and the node queues 1 MiB.
    const CONNECTION_COUNT: usize = 12_000;
    let directory = TempDir::new()?;
    let options = ClusterOptions::new(BINARY, directory.path());
    let cluster = Cluster::start(ClusterOptions { executor_count: 0, ..options })?;
    cluster.kill_node(NodeId::Ledger(0))?;
    let (reader, pipe) = create_full_pipe()?;
    let arguments = "ledger --config config/ledger-1.toml --log-format json";
    let mut node = spawn_with_output(create_command(directory.path(), arguments), &pipe)?;
    cluster.wait_until_serving(NodeId::Ledger(0), crate::TIMEOUT)?;
    for _ in 0..CONNECTION_COUNT {
        let mut socket = TcpStream::connect(&cluster.get_node(NodeId::Ledger(0)).address)?;
        socket.write_all(&[0; 4])?;
        io::copy(&mut socket, &mut io::sink())?;
    }
    let lines = BufReader::new(reader).lines().map(Result::unwrap).filter(|line| !line.is_empty());
    let mut entries = lines.map(|line| line.parse::<serde_json::Value>().unwrap());
    assert!(entries.find_map(|entry| entry["line_count"].as_u64()).unwrap() > 0);
    stop_process(&mut node);
    Ok(())
}
