//! Starts a node's process, and prepares it from the inside.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::Resource;

/// Holds the process ID of the parent in each node's environment.
const PARENT_VARIABLE: &str = "LEASEHOLD_PARENT_PID";

/// Returns a command for a node that must not outlive the thread that spawns it.
pub fn create_node_command(program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new(program);
    command.env(PARENT_VARIABLE, std::process::id().to_string()).stdin(Stdio::null());
    // Ctrl-C then reaches only the parent, which stops the nodes in order.
    command.process_group(0);
    command
}

/// A node calls this first, on its main thread. If `create_node_command` started the node, Linux
/// then kills it when its parent dies, even while the node is paused.
pub fn exit_with_parent() -> io::Result<()> {
    let Ok(expected_parent) = std::env::var(PARENT_VARIABLE) else {
        return Ok(());
    };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    if std::os::unix::process::parent_id().to_string() != expected_parent {
        return Err(io::Error::other(format!("parent process {expected_parent} has exited")));
    }
    Ok(())
}

/// Replaces this process with a new run of its command. Returns only after a failure.
pub fn restart_process() -> io::Error {
    match std::env::current_exe() {
        Ok(program) => Command::new(program).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    }
}

/// Makes SIGTERM and SIGINT end process 1, the first of a container, until it installs handlers.
/// The kernel would discard them, and a node that was loading would run until its grace period ends.
#[expect(unsafe_code, reason = "rustix does not wrap sigaction")]
pub fn exit_on_unhandled_signals() {
    extern "C" fn handle_signal(signal: libc::c_int) {
        // SAFETY: all zeros are a valid `sigaction`, and both functions are async-signal-safe.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            // Tokio's handler, which also calls the one that it has replaced, has this flag.
            if action.sa_flags & libc::SA_SIGINFO == 0 {
                libc::_exit(128 + signal);
            }
        }
    }
    if std::process::id() == 1 {
        for signal in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the handler has the expected signature, and is async-signal-safe.
            unsafe { libc::signal(signal, handle_signal as *const () as libc::sighandler_t) };
        }
    }
}

/// Raises the soft limit to the hard one. The usual 1,024 is far below a node's connections.
pub fn raise_open_file_limit() {
    let mut limit = rustix::process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // macOS refuses an unlimited value. The old limit then stays.
    let _ = rustix::process::setrlimit(Resource::Nofile, limit);
}

/// Keeps a write by this thread from stopping the process (a background write to a terminal) or
/// from killing it (a file at `RLIMIT_FSIZE`). The first then succeeds, and the second fails.
#[expect(unsafe_code, reason = "rustix does not wrap pthread_sigmask")]
pub fn block_output_signals() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes the set, which outlives the calls that use it.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGTTOU);
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGXFSZ);
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}
