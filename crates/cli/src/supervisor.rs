//! Runs one executor per core. Each is a process, so that a crash reverts one core's delegations.

use std::num::NonZeroU16;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use leasehold_config::ExecutorConfig;
use rustix::process::{Pid, Signal, kill_process};

use crate::signals::StopSignals;

/// The least time between two starts of one executor. After a longer run it restarts at once.
const RESTART_INTERVAL: Duration = Duration::from_millis(500);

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
    let mut start_times = vec![Instant::now(); children.len()];
    while !signals.wait_for_signal(RESTART_INTERVAL) {
        for ((child, start_time), number) in children.iter_mut().zip(&mut start_times).zip(1..) {
            if start_time.elapsed() >= RESTART_INTERVAL
                && let Ok(Some(status)) = child.try_wait()
            {
                tracing::warn!(name = config.name, number, %status, "restarting an executor");
                *start_time = Instant::now();
                // An exit of this process would kill the other executors.
                match start_instance(number) {
                    Ok(new_child) => *child = new_child,
                    Err(error) => tracing::error!(name = config.name, "{error:#}"),
                }
            }
        }
    }
    let mut has_signal = true;
    loop {
        // First, because the ID of a child that has been reaped may belong to another process.
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        if children.is_empty() {
            return Ok(());
        } else if has_signal {
            // Not SIGTERM: an executor that got the same signal directly would count two.
            children
                .iter()
                .try_for_each(|child| kill_process(Pid::from_child(child), Signal::USR1))?;
        }
        has_signal = signals.wait_for_signal(RESTART_INTERVAL);
    }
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
