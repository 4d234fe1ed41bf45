//! Runs a scenario against a cluster, checks every answer, and reports what it measured.
//!
//! A run consists of shards. Each has a `generator` thread, which sends an open-loop load through
//! the public SDK, and a `meter` thread, which passes the history to the checker and derives the
//! measurements. Their partial reports merge in the same way within a process and across machines.

mod audience;
mod audit;
mod clock;
mod distributed;
mod feed;
mod generator;
mod history;
mod local;
mod memory;
mod meter;
mod plan;
mod progress;
mod report;
mod run;
mod sampling;
mod scenario;
mod standby_changes;

pub use distributed::{
    ExistingCluster, PartialReport, Share, merge_reports, run_on_existing_cluster,
};
pub use history::{HistoryVerdict, check_history};
pub use local::{LocalCluster, run_on_local_cluster};
pub use report::{Figure, Report};
pub use run::RunOptions;
pub use scenario::Scenario;
