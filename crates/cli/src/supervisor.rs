//! Runs one executor per core. Each is a process, so that a crash reverts one core's delegations.

use std::num::NonZeroU16;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result};
use leasehold_config::ExecutorConfig;
use rustix::process::{Pid, Signal, kill_process};

use crate::signals::StopSignals;

/// Also the least time between two starts of one executor.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns after SIGTERM or SIGINT, once every executor has drained. A second signal ends the drains.
pub fn supervise_executors(config: &ExecutorConfig, core_count: Option<NonZeroU16>) -> Result<()> {
    let core_count = match core_count {
        Some(core_count) => core_count,
        None => std::thread::available_parallelism()?.try_into()?,
    };
    // What would fail in every executor fails here, once.
    config.derive_instance(core_count)?;
    config.load_key()?;
    config.load_server_tls()?;
    let mut signals = StopSignals::register()?;
    let mut children = (1..=core_count.get()).map(start_instance).collect::<Result<Vec<_>>>()?;
    while !signals.wait_for_signal(EXIT_POLL_INTERVAL) {
        for (child, number) in children.iter_mut().zip(1..) {
            if let Some(status) = child.try_wait()? {
                tracing::warn!(name = config.name, number, %status, "restarting an executor");
                *child = start_instance(number)?;
            }
        }
    }
    let mut has_signal = true;
    while !children.is_empty() {
        if has_signal {
            children
                .iter()
                .try_for_each(|child| kill_process(Pid::from_child(child), Signal::TERM))?;
        }
        has_signal = signals.wait_for_signal(DRAIN_POLL_INTERVAL);
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }
    Ok(())
}

fn start_instance(number: u16) -> Result<Child> {
    // This path still names the running program after an upgrade has replaced its file.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = leasehold_os::create_node_command(program);
    let mut arguments = std::env::args_os();
    std::os::unix::process::CommandExt::arg0(&mut command, arguments.next().unwrap_or_default());
    command.args(arguments).arg(format!("--instance={number}"));
    command.spawn().with_context(|| format!("cannot start executor {number}"))
}
