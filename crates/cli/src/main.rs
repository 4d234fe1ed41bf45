//! The `leasehold` binary.

#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod standard_output;

mod allocator;
mod bench;
mod client;
mod demo;
mod dev;
mod init;
mod logging;
mod lossy_writer;
mod node;
mod node_connections;
mod operator;
mod signals;
mod sink;
mod supervisor;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{} (cluster {})",
        env!("CARGO_PKG_VERSION"),
        leasehold_protocol::VersionRange::SUPPORTED
    )
});

/// Updates a slow ledger's records in milliseconds, under time-limited delegations.
#[derive(Parser)]
#[command(version = VERSION.as_str())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one")]
enum Command {
    /// Play matches on a temporary cluster, kill an executor, and show each step.
    Demo,
    /// Run five ledger nodes and some executors on this machine.
    Dev(dev::DevArguments),
    /// Generate a deployment's keys, certificates and configuration from a host list.
    Init(init::InitArguments),
    /// Run one ledger node or read replica.
    Ledger(node::LedgerArguments),
    /// Run an executor, or one per core.
    Executor(node::ExecutorArguments),
    /// Run a relay, which passes matches on to spectators.
    Relay(node::NodeArguments),
    /// Compile one program for the executor that started this process.
    #[command(name = leasehold_executor::COMPILER_COMMAND, hide = true)]
    Compiler {
        #[arg(long)]
        bounds_checks: bool,
        #[arg(long)]
        time_limit: bool,
    },
    /// Wait, for an init container of the image, which has no other program.
    #[command(hide = true)]
    Sleep { duration: humantime::Duration },
    #[command(flatten)]
    Client(client::ClientCommand),
    #[command(flatten)]
    Operator(operator::OperatorCommand),
    /// Mirror the settled records into a database, until interrupted.
    #[command(subcommand)]
    Sink(sink::SinkCommand),
    /// Run a scenario, check every answer, and write a report.
    Bench(bench::BenchArguments),
    /// Merge the partial reports of a distributed run.
    BenchMerge(bench::MergeArguments),
    /// Check a recorded client history against the promises.
    CheckHistory(bench::CheckHistoryArguments),
}

fn main() -> ExitCode {
    leasehold_os::exit_on_unhandled_signals();
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return client::report_usage_error(error),
    };
    let result = match arguments.command {
        Command::Demo => demo::run_demo(),
        Command::Client(command) => return command.run(),
        Command::Compiler { bounds_checks, time_limit } => {
            return leasehold_executor::run_compiler(bounds_checks, time_limit);
        }
        Command::Dev(arguments) => dev::run_dev(arguments),
        Command::Init(arguments) => init::run_init(arguments),
        Command::Ledger(arguments) => node::run_ledger(arguments),
        Command::Executor(arguments) => node::run_executor(arguments),
        Command::Relay(arguments) => node::run_relay(arguments),
        Command::Sleep { duration } => {
            std::thread::sleep(duration.into());
            Ok(())
        }
        Command::Operator(command) => operator::run_operator_command(command),
        Command::Sink(command) => sink::run_sink(command),
        Command::Bench(arguments) => bench::run_bench(arguments),
        Command::BenchMerge(arguments) => bench::run_merge(arguments),
        Command::CheckHistory(arguments) => bench::run_check_history(arguments),
    };
    let result = result.and_then(|()| standard_output::check_output());
    let result = result.inspect_err(logging::print_error);
    logging::flush_logs();
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
