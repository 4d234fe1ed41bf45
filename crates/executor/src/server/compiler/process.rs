//! Both sides of a compilation in a child process, whose memory and time are limited.
//!
//! The child reads the module from its standard input. It writes the machine code to its standard
//! output, or the module's fault to its standard error.

use std::io::{self, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, Output, Stdio};
use std::time::Duration;

use leasehold_protocol::{Error, check_limit};
use leasehold_runtime::{
    CodeOptions, CompileError, CompiledModule, MemoryProtection, Program, generate_code,
};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, setrlimit, waitid,
};
use tokio::io::AsyncWriteExt;

/// The hidden subcommand with which an executor starts its own binary. It calls [`run_compiler`].
pub const COMPILER_COMMAND: &str = "compile-program";
const BOUNDS_CHECKS_FLAG: &str = "--bounds-checks";
const TIME_LIMIT_FLAG: &str = "--time-limit";

const MAX_MEMORY_MEBIBYTES: u64 = 512;
/// Under a lower limit of the host, an allocation can fail before `MAX_MEMORY_MEBIBYTES`.
const MIN_ADDRESS_SPACE_BYTES: u64 = (2 * MAX_MEMORY_MEBIBYTES) << 20;
const MAX_CPU_SECONDS: u64 = 20;
/// The executor keeps the code in its own memory.
const MAX_CODE_BYTES: usize = 32 * 1024 * 1024;
/// A child that lives this long within its CPU time is frozen or starved.
const TIMEOUT: Duration = Duration::from_secs(300);
/// A child that a signal has stopped for this long is replaced.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);
const STOP_CHECK_COUNT: u32 = 60;
/// Cranelift recurses little, but a module chooses its input.
const STACK_BYTES: usize = 16 * 1024 * 1024;
/// The status of a panic too.
const PROGRAM_FAULT_STATUS: u8 = 101;
const CRASH_SIGNALS: [Signal; 4] = [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL];

/// Dropping the future kills the child.
pub(super) async fn compile_in_child(
    module: &[u8],
    has_time_limit: bool,
) -> Result<Program, CompileError> {
    // Guard regions would leave the rest of the executor no address space.
    let address_space_limit = getrlimit(Resource::As).current;
    let protection = match address_space_limit {
        Some(_) => MemoryProtection::BoundsChecks,
        None => MemoryProtection::GuardRegions,
    };
    let options = CodeOptions { protection, has_time_limit };
    let output = tokio::time::timeout(TIMEOUT, run_child(module, options)).await;
    let output = output.unwrap_or_else(|elapsed| Err(elapsed.into()));
    let output =
        output.map_err(|error| CompileError::Host(format!("cannot run the compiler: {error}")))?;
    if !output.status.success() {
        return Err(classify_failure(&output, address_space_limit));
    }
    #[expect(unsafe_code, reason = "wasmtime cannot verify machine code")]
    // SAFETY: The child is this binary, and succeeds only after it has written all of the code.
    let compiled = unsafe { CompiledModule::load_code(&output.stdout, options) }?;
    Program::instantiate(&compiled)
}

async fn run_child(module: &[u8], options: CodeOptions) -> io::Result<Output> {
    // On Linux, this is the running binary even after an upgrade has replaced its file.
    let binary = match cfg!(target_os = "linux") {
        true => "/proc/self/exe".into(),
        false => std::env::current_exe()?,
    };
    let mut command = leasehold_os::create_node_command(binary);
    command.arg0("leasehold").arg(COMPILER_COMMAND);
    command
        .args((options.protection == MemoryProtection::BoundsChecks).then_some(BOUNDS_CHECKS_FLAG));
    command.args(options.has_time_limit.then_some(TIME_LIMIT_FLAG));
    // The allocator would map 1 GiB before the limit on memory is set.
    command.env("MIMALLOC_ARENA_RESERVE", "32MiB").env("RUST_BACKTRACE", "0");
    run_command(command, module, STOP_TIMEOUT).await
}

async fn run_command(
    mut command: Command,
    input: &[u8],
    stop_timeout: Duration,
) -> io::Result<Output> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
    let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been awaited");
    let exchange_data = async {
        child.stdin.take().expect("it is piped").write_all(input).await?;
        child.wait_with_output().await
    };
    tokio::select! {
        output = exchange_data => output,
        () = wait_until_stopped(pid, stop_timeout) => Err(io::Error::other("a signal has stopped its process")),
    }
}

/// It counts checks instead of time, so a pause of the executor with its children ends nothing.
async fn wait_until_stopped(pid: Pid, duration: Duration) {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let mut stopped_count = 0;
    while stopped_count < STOP_CHECK_COUNT {
        tokio::time::sleep(duration / STOP_CHECK_COUNT).await;
        let is_stopped = matches!(waitid(WaitId::Pid(pid), options), Ok(Some(_)));
        stopped_count = if is_stopped { stopped_count + 1 } else { 0 };
    }
}

fn classify_failure(
    Output { status, stderr, .. }: &Output,
    address_space_limit: Option<u64>,
) -> CompileError {
    const REMEDY: &str = "split its largest functions, and build it with --release";
    let text = String::from_utf8_lossy(stderr).trim().replace(char::is_control, " ");
    let is_signal = |signal: &Signal| status.signal() == Some(signal.as_raw());
    let is_crash = CRASH_SIGNALS.iter().any(is_signal);
    if let Some(limit) = address_space_limit.filter(|&it| is_crash && it < MIN_ADDRESS_SPACE_BYTES)
    {
        return CompileError::Host(format!(
            "the compiler ended with {status} under a limit of {limit} bytes of address space: {text:.300}"
        ));
    }
    let message = if is_signal(&Signal::XCPU) {
        format!("compiling the module takes more than {MAX_CPU_SECONDS} s of CPU time: {REMEDY}")
    } else if is_signal(&Signal::ABORT) && text.starts_with("memory allocation of") {
        format!(
            "compiling the module takes more than {MAX_MEMORY_MEBIBYTES} MiB of memory: {REMEDY}"
        )
    } else if is_crash {
        format!("the module crashes the compiler ({status}): {text:.300}")
    } else if status.code() == Some(PROGRAM_FAULT_STATUS.into()) {
        format!("{text:.300}")
    } else {
        // For example, the kernel killed it because the host is out of memory.
        return CompileError::Host(format!("the compiler ended with {status}: {text:.300}"));
    };
    CompileError::Program(Error::Invalid(message))
}

/// The main function of the child.
pub fn run_compiler(has_bounds_checks: bool, has_time_limit: bool) -> ExitCode {
    let protection = match has_bounds_checks {
        true => MemoryProtection::BoundsChecks,
        false => MemoryProtection::GuardRegions,
    };
    let (status, message) = match compile_standard_input(CodeOptions { protection, has_time_limit })
    {
        Ok(Ok(())) => return ExitCode::SUCCESS,
        Ok(Err(error)) => (PROGRAM_FAULT_STATUS.into(), error.to_string()),
        Err(error) => (ExitCode::FAILURE, error.to_string()),
    };
    // The status suffices.
    _ = io::stderr().write_all(message.as_bytes());
    status
}

/// The outer error is the host's, and the inner one the module's.
fn compile_standard_input(options: CodeOptions) -> io::Result<Result<(), Error>> {
    leasehold_os::exit_with_parent()?;
    limit_resources()?;
    let mut module = Vec::new();
    io::stdin().read_to_end(&mut module)?;
    let compile = move || {
        let code = generate_code(&module, options)?;
        check_limit("the size of the module's machine code in bytes", code.len(), MAX_CODE_BYTES)?;
        Ok(code)
    };
    let result = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(compile)?.join();
    match result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
        Ok(code) => io::stdout().write_all(&code).and_then(|()| io::stdout().flush()).map(Ok),
        Err(error) => Ok(Err(error)),
    }
}

fn limit_resources() -> io::Result<()> {
    let limits = [
        (Resource::Data, MAX_MEMORY_MEBIBYTES << 20),
        (Resource::Cpu, MAX_CPU_SECONDS),
        (Resource::Core, 0),
    ];
    for (resource, limit) in limits {
        setrlimit(resource, Rlimit { current: Some(limit), ..getrlimit(resource) })?;
    }
    // If the host runs out of memory, Linux then kills this process instead of an executor.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    Ok(())
}

#[test]
fn blames_the_host_for_an_allocation_that_fails_below_its_address_space_limit() {
    let output = Output {
        status: std::process::ExitStatus::from_raw(Signal::ABORT.as_raw()),
        stdout: Vec::new(),
        stderr: b"memory allocation of 4096 bytes failed".to_vec(),
    };
    let is_host_fault = |limit| matches!(classify_failure(&output, limit), CompileError::Host(_));
    assert_eq!([None, Some(4 << 30), Some(340 << 20)].map(is_host_fault), [false, false, true]);
}

#[tokio::test]
async fn fails_for_a_stopped_child_but_waits_for_a_slow_one() {
    let run_script = async |script: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        let output = run_command(command, &[], Duration::from_millis(600));
        let result = tokio::time::timeout(TIMEOUT / 10, output).await;
        result.expect("the result precedes the timeout").is_ok()
    };
    assert_eq!(tokio::join!(run_script("kill -STOP $$"), run_script("sleep 2")), (false, true));
}
