//! Batches a generator's history and statistics for its meter.

use std::sync::mpsc::SyncSender;

use leasehold_checker::Nanos;
use leasehold_client::Error;

use crate::clock::SECOND;
use crate::meter::{Batch, Entry};
use crate::plan::Timeline;
use crate::report::{Bucket, Metric, Partial};

const BATCH_INTERVAL: Nanos = SECOND / 100;

pub struct Output {
    sender: SyncSender<Batch>,
    batch: Batch,
    next_batch_at: Nanos,
    pub statistics: Partial,
}

impl Output {
    pub fn new(sender: SyncSender<Batch>) -> Self {
        Self { sender, batch: Vec::new(), next_batch_at: 0, statistics: Partial::default() }
    }

    #[inline]
    pub fn push(&mut self, at: Nanos, entry: Entry) {
        self.batch.push((at, entry));
    }

    pub fn increment_counter(&mut self, name: &str) {
        self.statistics.add_count(name, 1);
    }

    /// Counts an error that overload or a fault explains. Any other fails the run.
    pub fn count_error(&mut self, request: &str, error: &Error) {
        match error.get_code() {
            code @ ("overloaded" | "unavailable" | "outcome_unknown" | "expired") => {
                self.increment_counter(&format!("{request}_{code}"));
            }
            _ => self.statistics.add_failure(format!("{request} failed: {error}")),
        }
    }

    #[inline]
    pub fn record_delay(
        &mut self,
        timeline: &Timeline,
        scheduled_at: Nanos,
        now: Nanos,
        is_tick: bool,
    ) {
        if let Some(bucket) = self.get_measured_bucket(timeline, scheduled_at) {
            bucket.samples.record(Metric::SchedulingDelay, now - scheduled_at);
            bucket.scheduled_ticks += u64::from(is_tick);
        }
    }

    #[inline]
    pub fn get_measured_bucket(&mut self, timeline: &Timeline, time: Nanos) -> Option<&mut Bucket> {
        timeline
            .window
            .contains(&time)
            .then(|| self.statistics.get_bucket_mut(timeline.get_bucket(time)))
    }

    pub fn send_statistics(&mut self, now: Nanos) {
        let statistics = std::mem::take(&mut self.statistics);
        self.push(now, Entry::Statistics(Box::new(statistics)));
    }

    pub fn send_batch_if_due(&mut self, now: Nanos) {
        if now >= self.next_batch_at {
            self.next_batch_at = now + BATCH_INTERVAL;
            self.send_batch();
        }
    }

    /// The meter ends early only by a panic, which the run reports when it joins the thread.
    pub fn send_batch(&mut self) {
        let next_batch = Vec::with_capacity(self.batch.len() + self.batch.len() / 4);
        drop(self.sender.send(std::mem::replace(&mut self.batch, next_batch)));
    }
}
