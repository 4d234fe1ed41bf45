//! The operator's commands, through the binary. `tests/operations/drill.sh` runs them on several
//! hosts and under load.

mod commands;
mod compatibility;
mod containers;
mod deployed;
mod dev;
mod init;
mod log_readers;
mod metrics;
mod versions;
mod voter_rename;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");
const TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `leasehold` in `directory` with its `admin.toml`. Returns standard output if it succeeds,
/// and standard error otherwise.
fn run_leasehold(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).env("LEASEHOLD_PROFILE", "admin.toml");
    let output = command.args(arguments.split(' ')).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(String::from_utf8);
    if output.status.success() { Ok(stdout.unwrap()) } else { Err(stderr.unwrap()) }
}

#[track_caller]
fn assert_failure(directory: &Path, arguments: &str, expected: &str) {
    let message = run_leasehold(directory, arguments).expect_err(arguments);
    assert!(message.contains(expected), "{arguments}: {message}");
}

#[track_caller]
fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
