//! One node's process, across restarts.

use std::fs::{self, File};
use std::io;
use std::process::{Child, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leasehold_os::create_node_command;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::NodeInfo;
use crate::runtime::BackgroundRuntime;

/// Covers all processes of a node so far. Zero on a system without `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    pub cpu_time: Duration,
    pub peak_memory_bytes: u64,
    /// The resident memory of the running process.
    pub memory_bytes: u64,
    /// The part of `memory_bytes` that is no file's.
    pub anonymous_bytes: u64,
    /// What the running process has written to disks.
    pub written_bytes: u64,
}

#[derive(Default)]
pub struct NodeProcess {
    /// `None` once it has been reaped, so that no signal goes to a reused process ID.
    child: Option<Child>,
    is_exit_expected: bool,
    unexpected_exit: Option<ExitStatus>,
    /// Of the processes before the current one.
    earlier_cpu_time: Duration,
    usage: ResourceUsage,
}

impl NodeProcess {
    pub fn start(&mut self, node: &NodeInfo, runtime: &BackgroundRuntime) -> Result<()> {
        ensure!(!self.is_running(), "{} is still running", node.name);
        let log = File::options().create(true).append(true).open(&node.log)?;
        let mut command = create_node_command(&node.command[0]);
        command.args(&node.command[1..]).stdout(log.try_clone()?).stderr(log);
        let child = runtime.run_future(async move { command.spawn() });
        self.child = Some(child.with_context(|| format!("cannot run {}", node.command[0]))?);
        self.is_exit_expected = false;
        self.earlier_cpu_time = self.usage.cpu_time;
        Ok(())
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Reaps the process if it has exited.
    pub fn is_running(&mut self) -> bool {
        if let Some(Ok(Some(status))) = self.child.as_mut().map(Child::try_wait) {
            self.child = None;
            if !self.is_exit_expected {
                self.unexpected_exit = Some(status);
            }
        }
        self.child.is_some()
    }

    pub fn get_unexpected_exit(&mut self) -> Option<ExitStatus> {
        self.is_running();
        self.unexpected_exit
    }

    /// Returns false if the process is not running.
    pub fn send_signal(&mut self, signal: Signal) -> bool {
        if !self.is_running() {
            return false;
        }
        self.measure_usage();
        self.is_exit_expected |= signal == Signal::KILL || signal == Signal::TERM;
        let pid = self.child.as_ref().map(Pid::from_child);
        pid.is_some_and(|pid| rustix::process::kill_process(pid, signal).is_ok())
    }

    /// Returns once every thread has acted on SIGSTOP, or the process has exited.
    pub fn wait_until_paused(&self) -> io::Result<()> {
        if let Some(child) = &self.child {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::process::waitid(WaitId::Pid(Pid::from_child(child)), options)?;
        }
        Ok(())
    }

    pub fn measure_usage(&mut self) -> ResourceUsage {
        let current = self.get_pid().and_then(read_usage);
        let ResourceUsage { cpu_time, peak_memory_bytes, .. } = self.usage;
        self.usage = ResourceUsage { cpu_time, peak_memory_bytes, ..current.unwrap_or_default() };
        if let Some(current) = current {
            self.usage.cpu_time = self.earlier_cpu_time + current.cpu_time;
            self.usage.peak_memory_bytes =
                self.usage.peak_memory_bytes.max(current.peak_memory_bytes);
        }
        self.usage
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child
            && child.kill().is_ok()
        {
            drop(child.wait());
        }
    }
}

fn read_usage(pid: u32) -> Option<ResourceUsage> {
    let statistics = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` and `stime` are the 12th and 13th fields after the parenthesized program name.
    let times = statistics.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let read_bytes = |label: &str| {
        let field = status.lines().find_map(|line| line.strip_prefix(label))?;
        Some(field.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    };
    let transfers = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes = transfers.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Some(ResourceUsage {
        cpu_time: Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32,
        peak_memory_bytes: read_bytes("VmHWM:").unwrap_or(0),
        memory_bytes: read_bytes("VmRSS:").unwrap_or(0),
        anonymous_bytes: read_bytes("RssAnon:").unwrap_or(0),
        written_bytes: written_bytes.and_then(|field| field.parse().ok()).unwrap_or(0),
    })
}
