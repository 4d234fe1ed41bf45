//! `leasehold dev`: a local cluster in the foreground.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use leasehold_cluster::{BasePort, Cluster, ClusterOptions};

use crate::logging::LogArguments;
use crate::lossy_writer::LossyWriter;
use crate::signals::StopSignals;

const DEFAULT_BASE_PORT: u16 = 7100;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For the executors' drain, and again for the ledger's shutdown.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Args)]
pub struct DevArguments {
    /// Holds the chain, the keys and the logs. An existing chain is continued.
    #[arg(long = "dir", value_name = "DIR", default_value = "leasehold-dev")]
    directory: PathBuf,
    #[arg(long = "executors", value_name = "N", default_value_t = 2)]
    executor_count: usize,
    /// The executors get these regions in turn.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = NonEmptyStringValueParser::new())]
    regions: Vec<String>,
    /// The ledger nodes get these zones in turn, and so do the executors.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = NonEmptyStringValueParser::new())]
    zones: Vec<String>,
    /// Ledger nodes that serve reads and do not vote.
    #[arg(long = "replicas", value_name = "N", default_value_t = 0)]
    replica_count: usize,
    /// Replicas that also keep the history of changes, for `changes`, `history` and `sink`.
    #[arg(long = "archives", value_name = "N", default_value_t = 0)]
    archive_count: usize,
    /// Processes that pass matches on to spectators, who otherwise use the executors.
    #[arg(long = "relays", value_name = "N", default_value_t = 0)]
    relay_count: usize,
    /// For how long the archives keep changes [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    history_retention: Option<Duration>,
    /// The nodes use the ports after this one [default: 7100, or any free range].
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Encrypt all connections, although they are on loopback.
    // For testing a client's TLS setup. It is off because loopback has no eavesdropper, and curl and
    // browsers would have to trust the authority: see `journal/listener-limits.md`.
    #[arg(long = "tls")]
    use_tls: bool,
    #[command(flatten)]
    logging: LogArguments,
}

pub fn run_dev(arguments: DevArguments) -> Result<()> {
    arguments.logging.start_logging()?;
    let default_port = BasePort::Preferred(DEFAULT_BASE_PORT);
    // A signal during the start ends this process, and with it the nodes.
    let cluster = Cluster::start(ClusterOptions {
        executor_count: arguments.executor_count,
        regions: arguments.regions,
        zones: arguments.zones,
        replica_count: arguments.replica_count,
        archive_count: arguments.archive_count,
        relay_count: arguments.relay_count,
        history_retention: arguments.history_retention,
        base_port: arguments.base_port.map_or(default_port, BasePort::Exact),
        use_tls: arguments.use_tls,
        ..ClusterOptions::new(std::env::current_exe()?, arguments.directory)
    })?;
    let mut signals = StopSignals::register()?;
    let banner = format!(
        "ready: {} ledger nodes and {} executors\n  dashboard: {}\n  export LEASEHOLD_PROFILE={}\n",
        cluster.list_ledgers().count(),
        arguments.executor_count,
        cluster.list_nodes()[0].http,
        cluster.get_profile_path("client").display(),
    );
    // In one write, because a script may close the pipe after the first line.
    LossyWriter::start(rustix::stdio::stdout(), |_| {})?.queue_message(banner.as_bytes());
    let mut reported_nodes = HashSet::new();
    while !signals.wait_for_signal(EXIT_POLL_INTERVAL) {
        for (node, status) in cluster.list_unexpected_exits() {
            if reported_nodes.insert(node) {
                let log = cluster.get_node(node).log.display();
                tracing::warn!(%node, %status, %log, "a node exited; nodes.json has its command");
            }
        }
    }
    cluster.stop(STOP_TIMEOUT);
    Ok(())
}
