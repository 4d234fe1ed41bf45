//! The compaction of a fjall keyspace.
//!
//! fjall's own strategy prefers cheap merges. A table of deletions is small and overlaps much, so it
//! can stay above its values for good. A *major compaction* of all tables removes both.

use std::io;
use std::time::{Duration, Instant};

use fjall::{AbstractTree, Keyspace};
use lsm_tree::Table;

use crate::errors::{convert_read_error, convert_read_write_error, convert_write_error};
use crate::garbage::{count_table_bytes, estimate_garbage_bytes};

/// No other compaction runs during a major one, so new runs accumulate. A writer waits at this many.
/// fjall stores their number in a byte.
pub const MAX_RUNS_DURING_MAJOR_COMPACTION: usize = 64;
/// Garbage may take this much, and half the size of the live data.
const MIN_GARBAGE_BYTES: u64 = 256 << 20;
/// Estimates take at most this fraction of the time.
const ESTIMATE_INTERVAL_FACTOR: u32 = 20;
/// What a major compaction leaves for the node's other files.
const MIN_FREE_BYTES: u64 = 1 << 30;
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(60);

fn convert_compaction_error(keyspace: &Keyspace, error: fjall::Error) -> io::Error {
    let version = keyspace.tree.current_version();
    convert_read_write_error(error, version.iter_tables().map(|table| table.path.to_path_buf()))
}

/// Returns whether the tables have changed, so that another step may be due.
pub fn run_compaction_step(keyspace: &Keyspace) -> io::Result<bool> {
    let version_id = keyspace.tree.current_version().id();
    keyspace.compact().map_err(|error| convert_compaction_error(keyspace, error))?;
    Ok(keyspace.tree.current_version().id() != version_id)
}

/// Writes a second copy of the live data, while the keyspace takes writes.
pub fn run_major_compaction(keyspace: &Keyspace) -> io::Result<()> {
    let (start_time, old_bytes) = (Instant::now(), keyspace.disk_space());
    keyspace.major_compact().map_err(|error| convert_compaction_error(keyspace, error))?;
    let (duration, new_bytes) = (start_time.elapsed(), keyspace.disk_space());
    tracing::info!(old_bytes, new_bytes, ?duration, "compacted {}", keyspace.path().display());
    Ok(())
}

/// The newest first. The tables of one are disjoint, and ascend.
pub fn list_runs(keyspace: &Keyspace) -> Vec<Vec<Table>> {
    let version = keyspace.tree.current_version();
    let runs = version.iter_levels().flat_map(|level| level.iter());
    runs.map(|run| run.iter().cloned().collect()).collect()
}

/// Decides when a major compaction is due.
#[derive(Default)]
pub struct GarbageMonitor {
    next_estimate_time: Option<Instant>,
}

impl GarbageMonitor {
    /// `runs` are those of `keyspace`.
    pub fn check_garbage(&mut self, keyspace: &Keyspace, runs: &[Vec<Table>]) -> io::Result<bool> {
        let (start_time, table_bytes) = (Instant::now(), count_table_bytes(runs));
        if table_bytes <= MIN_GARBAGE_BYTES || self.next_estimate_time > Some(start_time) {
            return Ok(false);
        }
        let garbage_bytes = estimate_garbage_bytes(runs).map_err(convert_read_error)?;
        self.next_estimate_time =
            Some(start_time + start_time.elapsed() * ESTIMATE_INTERVAL_FACTOR);
        let live_bytes = table_bytes.saturating_sub(garbage_bytes);
        if garbage_bytes <= MIN_GARBAGE_BYTES + live_bytes / 2 {
            return Ok(false);
        }
        let disk = rustix::fs::statvfs(keyspace.path());
        let disk = disk.map_err(|error| convert_write_error(io::Error::from(error)))?;
        let (free_bytes, path) = (disk.f_bavail * disk.f_frsize, keyspace.path().display());
        // The estimate can be too low.
        let needed_bytes = live_bytes + table_bytes / 16 + MIN_FREE_BYTES.min(table_bytes / 4);
        if free_bytes < needed_bytes {
            tracing::warn!(
                garbage_bytes,
                free_bytes,
                needed_bytes,
                "the disk is too full to compact {path}"
            );
            self.next_estimate_time = Some(start_time + FULL_DISK_INTERVAL);
        }
        Ok(free_bytes >= needed_bytes)
    }
}
