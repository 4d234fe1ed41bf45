//! `leasehold sink`: mirrors the settled records into a database.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clap::{Args, Subcommand};
use leasehold_net::{Listener, PublicTlsFiles, TlsFiles};
use leasehold_sink::{Database, SinkMetrics, SinkOptions, TableName};

use crate::logging::LogArguments;

#[derive(Subcommand)]
pub enum SinkCommand {
    /// Keep a PostgreSQL table equal to the settled records with a key prefix.
    Postgres(PostgresArguments),
}

#[derive(Args)]
pub struct PostgresArguments {
    /// postgres://USER@HOST:PORT/DATABASE, with `sslmode` and `sslrootcert` as in libpq. The password
    /// may be in PGPASSWORD.
    #[arg(long, env = "LEASEHOLD_SINK_URL", hide_env_values = true)]
    url: String,
    /// Mirror only the keys that start with this.
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// The table of the records. NAME_position has its height.
    #[arg(long, value_name = "NAME", default_value = "leasehold_records")]
    table: TableName,
    /// The client profile, which needs no key [default: leasehold-dev/client.toml, if it exists]
    #[arg(long, value_name = "FILE", env = "LEASEHOLD_PROFILE")]
    profile: Option<PathBuf>,
    /// Serve /metrics and /healthz at this IP:PORT. Any but a loopback address needs TLS.
    #[arg(long, value_name = "ADDRESS")]
    http_listen: Option<SocketAddr>,
    /// The PEM certificate chain for --http-listen.
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "http_listen"])]
    tls_certificate: Option<PathBuf>,
    /// Its key.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    logging: LogArguments,
}

pub fn run_sink(SinkCommand::Postgres(arguments): SinkCommand) -> Result<()> {
    let PostgresArguments { url, prefix, table, profile, logging, .. } = arguments;
    logging.start_logging()?;
    leasehold_os::exit_with_parent()?;
    let password = std::env::var("PGPASSWORD").ok();
    let database = Database::from_url(&url, password.as_deref()).context("--url is invalid")?;
    let load_profile = || {
        crate::client::load_profile(profile.as_deref())
            .map_err(|failure| anyhow!(failure.0.message))
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let metrics = SinkMetrics::default();
    if let Some(address) = arguments.http_listen {
        let tls = arguments.tls_certificate.zip(arguments.tls_key).map(|(certificate, key)| {
            // As a public certificate, it is read again after a renewal. It has no peers to verify.
            let public =
                Some(PublicTlsFiles { certificate: certificate.clone(), key: key.clone() });
            TlsFiles { ca: PathBuf::new(), certificate, key, public }
        });
        let server = tls.as_ref().map(|tls| tls.load_server_config(None)).transpose()?;
        let _context = runtime.enter();
        let listener = Listener::bind(address, server, leasehold_metrics::HTTP_LIMITS)
            .context("--http-listen needs a free port, and --tls-certificate unless on loopback")?;
        leasehold_metrics::start_sampling(tls.as_ref(), None)?;
        metrics.start_server(listener, &table);
    }
    let options = SinkOptions { database, table, prefix, metrics };
    let Err(error) = runtime.block_on(leasehold_sink::run_sink(&options, load_profile));
    Err(error)
}
