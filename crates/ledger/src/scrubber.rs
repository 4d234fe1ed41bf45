//! A thread that reads all records, at a start and then rarely, to find corruption that no request has met.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use leasehold_ledger_core::View;
use tokio::sync::watch;

use crate::sequencer_thread::Input;

/// Leaves the disk to the log. A slower scrub would retain more of the tables that compactions replace.
const BYTES_PER_SECOND: f64 = 100e6;
const MIN_SLEEP: Duration = Duration::from_millis(10);
const MIN_INTERVAL: Duration = Duration::from_secs(3600);
/// The interval is at least this many times the last scrub's duration.
const INTERVAL_FACTOR: u32 = 50;

pub(crate) fn run_scrubber(views: &watch::Receiver<Arc<View>>, inputs: &Sender<Input>) {
    leasehold_os::mark_background();
    loop {
        let view = views.borrow().clone();
        let (records, divergence_count) = (view.state.to_records_only(), view.divergence_count);
        drop(view);
        let (start_time, mut byte_count) = (Instant::now(), 0);
        let result = records.verify_records(|page_bytes| {
            byte_count += page_bytes;
            let min_duration = Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
            let lead = min_duration.saturating_sub(start_time.elapsed());
            if lead >= MIN_SLEEP {
                thread::sleep(lead);
            }
        });
        let (height, duration) = (records.get_height(), start_time.elapsed());
        drop(records);
        match result {
            Ok(()) => tracing::info!(%height, byte_count, ?duration, "verified the records"),
            Err(error) => drop(inputs.send(Input::ScanFailed(divergence_count, error))),
        }
        thread::sleep(MIN_INTERVAL.max(duration * INTERVAL_FACTOR));
    }
}
