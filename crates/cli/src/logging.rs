//! Structured logs on standard error. No state of their reader stops or delays the process.

use std::io::{IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

use crate::lossy_writer::LossyWriter;

/// The longest that the last lines delay an exit, and so a restart.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);

static LOG_WRITER: OnceLock<Arc<LossyWriter>> = OnceLock::new();

#[derive(Args)]
pub struct LogArguments {
    /// A level, or a filter such as `info,leasehold_net=debug`.
    #[arg(long, env = "LEASEHOLD_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    #[arg(long, env = "LEASEHOLD_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    /// One object per line.
    Json,
}

impl LogArguments {
    pub fn start_logging(&self) -> Result<()> {
        // The storage library reports each of its files at the level `info`.
        let filter = EnvFilter::try_new(format!("fjall=error,lsm_tree=error,{}", self.log))
            .with_context(|| format!("--log {:?} is not a filter", self.log))?;
        let writer = LossyWriter::start(rustix::stdio::stderr(), |line_count| {
            tracing::warn!(line_count, "dropped log lines, because standard error was not read");
        })?;
        let writer = LOG_WRITER.get_or_init(|| writer).clone();
        let queue = writer.clone();
        leasehold_metrics::watch_resource("unwritten_log_bytes", move || queue.measure_usage());
        // Internal errors would go to standard error directly.
        let builder = tracing_subscriber::fmt().log_internal_errors(false);
        let builder = builder.with_env_filter(filter).with_writer(writer);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        // In every build profile: peers handle a crashed node, but not one that lacks a thread.
        std::panic::set_hook(Box::new(|panic| {
            tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::capture(), "aborting");
            flush_logs();
            std::process::abort();
        }));
        Ok(())
    }
}

/// Prints why the process exits, after the lines that it has logged.
pub fn print_error(error: &anyhow::Error) {
    let line = format!("error: {error:#}\n");
    match LOG_WRITER.get() {
        Some(writer) => writer.queue_message(line.as_bytes()),
        // The exit status reports the failure also if nothing can be printed.
        None => drop(stderr().write_all(line.as_bytes())),
    }
}

pub fn flush_logs() {
    if let Some(writer) = LOG_WRITER.get() {
        writer.wait_until_written(FLUSH_TIMEOUT);
    }
}
