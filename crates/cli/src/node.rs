//! `leasehold ledger`, `executor` and `relay`: run one node.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use leasehold_config::{ExecutorConfig, LedgerConfig, RelayConfig};
use leasehold_ledger::Exit;
use leasehold_metrics::start_sampling;
use leasehold_protocol::Height;

use crate::logging::LogArguments;
use crate::supervisor;

#[derive(Args)]
pub struct NodeArguments {
    /// The node's configuration, as `init` or `dev` wrote it.
    #[arg(long = "config", env = "LEASEHOLD_CONFIG", value_name = "FILE")]
    config_path: PathBuf,
    #[command(flatten)]
    logging: LogArguments,
}

#[derive(Args)]
pub struct LedgerArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// When no voter leads, recover once N of the other voters answer, instead of all four. This
    /// loses committed blocks if an answering voter has an old or empty disk. See the operations
    /// guide first.
    // It gains availability when one or two machines are permanently lost, and is off because only an
    // operator can know that the other disks are current: see `journal/restart-rules.md`.
    #[arg(long = "unsafe-poll-answers", value_name = "N", value_parser = value_parser!(u8).range(2..=3))]
    poll_answers: Option<u8>,
    /// Save the state of this stopped node as a backup, and exit. For a chain that cannot continue.
    #[arg(long = "save-backup", value_name = "FILE", conflicts_with = "poll_answers")]
    backup_path: Option<PathBuf>,
    /// With `--save-backup` on an archive: save the state as of this past height.
    #[arg(long, requires = "backup_path")]
    height: Option<Height>,
    /// Let this voter, which may be running, begin a new chain, and exit. With
    /// requires_start_command, run it once for all five. Never run it after a loss of data.
    #[arg(long, conflicts_with_all = ["poll_answers", "backup_path"])]
    start_chain: bool,
    /// Print the last principals that this node has recorded, which a restore needs, and exit.
    #[arg(long, conflicts_with_all = ["poll_answers", "backup_path", "start_chain"])]
    print_principals: bool,
}

#[derive(Args)]
pub struct ExecutorArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Run one executor process on each of the first CORES cores [default: all], and restart any
    /// that exits. They are named NAME-1, NAME-2 and so on, and use consecutive ports.
    #[arg(long, value_name = "CORES")]
    per_core: Option<Option<NonZeroU16>>,
    /// Added by `--per-core` to the arguments of each of its processes.
    #[arg(long, hide = true)]
    instance: Option<NonZeroU16>,
}

pub fn run_ledger(arguments: LedgerArguments) -> Result<()> {
    crate::allocator::retain_freed_memory();
    prepare_process(&arguments.node)?;
    let config = LedgerConfig::load(&arguments.node.config_path)?;
    if let Some(path) = &arguments.backup_path {
        return crate::operator::save_offline_backup(&config, path, arguments.height);
    }
    if arguments.start_chain {
        return leasehold_ledger::permit_chain_start(&config);
    }
    if arguments.print_principals {
        return print_principals(&config);
    }
    start_sampling(config.tls.as_ref(), Some(&config.data_dir))?;
    match leasehold_ledger::run_ledger(config, arguments.poll_answers.map(usize::from))? {
        Exit::Stopped => Ok(()),
        Exit::Restart => {
            tracing::info!("restarting to begin the chain");
            crate::logging::flush_logs();
            Err(leasehold_os::restart_process()).context("cannot restart")
        }
    }
}

fn print_principals(config: &LedgerConfig) -> Result<()> {
    let path = config.data_dir.join(leasehold_config::LAST_PRINCIPALS_FILE);
    if path.try_exists()? {
        print_line!("{}", std::fs::read_to_string(path)?.trim_end());
    }
    Ok(())
}

pub fn run_executor(arguments: ExecutorArguments) -> Result<()> {
    crate::allocator::retain_freed_memory();
    prepare_process(&arguments.node)?;
    let mut config = ExecutorConfig::load(&arguments.node.config_path)?;
    if let Some(number) = arguments.instance {
        config = config.derive_instance(number)?;
        config.core = leasehold_os::find_core(number);
    } else if let Some(core_count) = arguments.per_core {
        return supervisor::supervise_executors(&config, core_count);
    }
    start_sampling(config.tls.as_ref(), None)?;
    Ok(leasehold_executor::run_executor(config)?)
}

pub fn run_relay(arguments: NodeArguments) -> Result<()> {
    prepare_process(&arguments)?;
    let config = RelayConfig::load(&arguments.config_path)?;
    start_sampling(config.tls.as_ref(), None)?;
    Ok(leasehold_relay::run_relay(config)?)
}

fn prepare_process(arguments: &NodeArguments) -> Result<()> {
    arguments.logging.start_logging()?;
    leasehold_os::exit_with_parent()?;
    leasehold_os::raise_open_file_limit();
    Ok(())
}
