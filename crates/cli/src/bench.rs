//! `leasehold bench`, `bench-merge` and `check-history`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use leasehold_bench::{
    ExistingCluster, LocalCluster, PartialReport, Report, RunOptions, Scenario, Share,
    check_history, merge_reports, run_on_existing_cluster, run_on_local_cluster,
};

#[derive(Args)]
pub struct BenchArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// Receives the report as JSON, or with --shard the partial report.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Receives the client history as JSON lines.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The number of generator threads. The default follows from the scenario's load.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=256))]
    threads: Option<u32>,
    /// Show no progress.
    #[arg(long)]
    quiet: bool,

    /// Encrypt every connection, on loopback too.
    #[arg(long, conflicts_with = "profile", help_heading = "Local cluster")]
    tls: bool,
    /// Keep the cluster's data and logs in this new directory.
    #[arg(long, conflicts_with = "profile", help_heading = "Local cluster")]
    dir: Option<PathBuf>,
    /// Pin the executors to these cores, in order.
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    #[arg(conflicts_with = "profile", help_heading = "Local cluster")]
    executor_cores: Vec<usize>,
    /// Give no other thread a dedicated core. Use it on a machine that has other load.
    #[arg(long, conflicts_with = "profile", help_heading = "Local cluster")]
    share_cores: bool,
    /// Upgrade each node to this program in the measured window, and finalize the upgrade.
    #[arg(long, value_name = "FILE", conflicts_with = "profile", help_heading = "Local cluster")]
    upgrade_to: Option<PathBuf>,

    /// Run against the cluster of this profile instead of starting one.
    #[arg(long, value_name = "FILE", help_heading = "Existing cluster")]
    profile: Option<PathBuf>,
    /// The key of a further principal. Keys are dealt to the writers and owners in turn.
    #[arg(long = "key", value_name = "FILE", requires = "profile")]
    #[arg(help_heading = "Existing cluster")]
    keys: Vec<PathBuf>,
    /// Every key that the run writes begins with this and the start time.
    #[arg(long, default_value = "bench/", requires = "profile", help_heading = "Existing cluster")]
    key_prefix: String,
    /// Generate this share of the load, and write a partial report for `bench-merge`.
    #[arg(long, value_name = "INDEX/COUNT", requires = "start_at")]
    #[arg(help_heading = "Existing cluster")]
    shard: Option<Share>,
    /// When the warm-up begins. The run's records must have been written by then.
    #[arg(long, value_name = "UNIX_SECONDS", requires = "profile")]
    #[arg(help_heading = "Existing cluster")]
    start_at: Option<f64>,
    /// Names the faults that were injected from outside. It is read when the run has ended.
    #[arg(long, value_name = "FILE", requires = "profile", conflicts_with = "shard")]
    #[arg(help_heading = "Existing cluster")]
    faults: Option<PathBuf>,
}

#[derive(Args)]
pub struct MergeArguments {
    /// The scenario file that the shards ran.
    scenario: PathBuf,
    /// The partial report of every shard.
    #[arg(required = true)]
    partial_reports: Vec<PathBuf>,
    /// Receives the report as JSON.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Names the faults that were injected from outside.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

#[derive(Args)]
pub struct CheckHistoryArguments {
    /// A file in the format of `bench --history`.
    history: PathBuf,
}

pub fn run_bench(arguments: BenchArguments) -> Result<()> {
    crate::allocator::retain_freed_memory();
    let (report_path, shard) = (&arguments.report, arguments.shard);
    let scenario = Scenario::load(&arguments.scenario)?;
    // Fails before the run if the path is wrong, and leaves no earlier report behind.
    write_output(report_path, "")?;
    let options = RunOptions {
        history: arguments.history,
        thread_count: arguments.threads,
        shows_progress: !arguments.quiet,
    };
    let Some(profile) = arguments.profile else {
        let cluster = LocalCluster {
            binary: std::env::current_exe()?,
            next_binary: arguments.upgrade_to,
            directory: arguments.dir,
            use_tls: arguments.tls,
            executor_cores: arguments.executor_cores,
            shares_cores: arguments.share_cores,
        };
        return publish_report(&run_on_local_cluster(scenario, &cluster, &options)?, report_path);
    };
    let cluster = ExistingCluster {
        profile,
        keys: arguments.keys,
        key_prefix: arguments.key_prefix,
        share: shard.unwrap_or(Share { index: 0, count: 1 }),
        start_unix_s: arguments.start_at,
    };
    let partial = run_on_existing_cluster(scenario.clone(), &cluster, &options)?;
    if shard.is_some() {
        return write_output(report_path, &serde_json::to_string(&partial)?);
    }
    let report = merge_reports(&scenario, [Ok(partial)], arguments.faults.as_deref())?;
    publish_report(&report, report_path)
}

pub fn run_merge(arguments: MergeArguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let partials = arguments.partial_reports.iter().map(|path| PartialReport::load(path));
    let report = merge_reports(&scenario, partials, arguments.faults.as_deref())?;
    publish_report(&report, &arguments.report)
}

pub fn run_check_history(arguments: CheckHistoryArguments) -> Result<()> {
    let verdict = check_history(&arguments.history)?;
    print_line!("{}", serde_json::to_string_pretty(&verdict)?);
    ensure!(verdict.violation_count == 0, "the history has {} violations", verdict.violation_count);
    let (late_count, unjudged_count) = (verdict.late_explanation_count, verdict.unjudged_count);
    ensure!(
        late_count + unjudged_count == 0,
        "the history is invalid: late_explanation_count is {late_count}, and unjudged_count is {unjudged_count}"
    );
    Ok(())
}

fn publish_report(report: &Report, path: &Path) -> Result<()> {
    print_line!("{report}");
    write_output(path, &(serde_json::to_string_pretty(report)? + "\n"))?;
    ensure!(report.passed, "the run did not pass; {} has the details", path.display());
    Ok(())
}

fn write_output(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
