//! `leasehold sink`: mirrors the settled records into a database.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clap::{Args, Subcommand};
use leasehold_sink::{Database, SinkOptions, TableName};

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
    #[command(flatten)]
    logging: LogArguments,
}

pub fn run_sink(SinkCommand::Postgres(arguments): SinkCommand) -> Result<()> {
    let PostgresArguments { url, prefix, table, profile, logging } = arguments;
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
    let options = SinkOptions { database, table, prefix };
    let Err(error) = runtime.block_on(leasehold_sink::run_sink(&options, load_profile));
    Err(error)
}
