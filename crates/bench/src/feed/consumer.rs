//! One consumer of all changes, and its measurements.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use leasehold_checker::{Mirror, Nanos};
use leasehold_client::protocol::Height;
use leasehold_client::{ChangeBatch, ChangeFeed};

use super::{Feed, digest_change};
use crate::clock::{SECOND, to_nanos};
use crate::report::Metric;
use crate::run::{PendingWork, lock};
use crate::scenario::Action;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A consumer that is at most this far behind the chain has caught up.
const MAX_CURRENT_LAG: Nanos = SECOND;
/// The lag leaves out this first part of a fault of the consumer's archive.
const FAULT_EXCLUSION: Nanos = 5 * SECOND;

pub(super) struct Consumer<'a> {
    feed: &'a Feed<'a>,
    mirror: &'a Mutex<Mirror>,
    /// The end of the last `stop_feed`, until the consumer has caught up.
    stop_end: Option<Nanos>,
    /// The time of the previous batch, and the archive that was asked for the next.
    archive: (Nanos, String),
    excluded_until: Nanos,
}

impl<'a> Consumer<'a> {
    pub fn new(feed: &'a Feed<'a>, mirror: &'a Mutex<Mirror>) -> Self {
        Self { feed, mirror, stop_end: None, archive: Default::default(), excluded_until: 0 }
    }

    pub async fn consume_changes(mut self) -> Result<()> {
        let (run, mut stops) = (self.feed.run, Vec::<Range<Nanos>>::new());
        for event in run.plan.scenario.list_events(Action::StopFeed) {
            let start = run.plan.timeline.get_event_time(event.at_s);
            stops.push(start..start + to_nanos(event.duration_s));
        }
        stops.sort_by_key(|stop| stop.start);
        let pending_work = run.add_pending_work();
        for stop in stops {
            if run.clock.read() < stop.start {
                self.follow_until(stop.start, None).await?;
            }
            run.sleep_until(stop.end);
            self.stop_end = self.stop_end.max(Some(stop.end));
        }
        self.follow_until(Nanos::MAX, Some(pending_work)).await?;
        if self.stop_end.is_some() {
            self.record_sample(Metric::FeedCatchUp, Nanos::MAX);
        }
        Ok(())
    }

    /// Connects, and disconnects at `end`. Drops `pending_work` once it has caught up.
    async fn follow_until(
        &mut self,
        end: Nanos,
        mut pending_work: Option<PendingWork<'_>>,
    ) -> Result<()> {
        let (run, height) = (self.feed.run, lock(self.mirror).get_height().map(Height));
        let mut changes = self.feed.create_reader()?.follow_changes(&run.plan.key_prefix, height);
        // A consumer without a height could not continue, so it first finishes its listing.
        while !self.feed.is_checked.load(Ordering::SeqCst)
            && (run.clock.read() < end || lock(self.mirror).get_height().is_none())
        {
            pending_work.take_if(|_| self.stop_end.is_none());
            match tokio::time::timeout(POLL_INTERVAL, changes.next_batch()).await {
                Ok(Ok(batch)) => self.handle_batch(&batch, &changes),
                Ok(Err(error)) if error.get_code() != "unavailable" => {
                    lock(self.mirror).add_violation(format!("the feed failed: {error}"));
                    run.sleep_until(run.clock.read() + SECOND);
                    if run.is_over() {
                        break;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn handle_batch(&mut self, batch: &ChangeBatch, changes: &ChangeFeed) {
        let (run, ChangeBatch { block, is_complete }) = (self.feed.run, batch);
        let now = run.clock.read();
        let archive = format!("archive-{}", changes.get_archive_index() + 1);
        let (previous_time, previous_archive) =
            std::mem::replace(&mut self.archive, (now, archive));
        for fault in lock(&run.faults).iter().filter(|fault| fault.start >= previous_time) {
            if fault.archives.contains(&previous_archive) {
                self.excluded_until = fault.start + FAULT_EXCLUSION;
            }
        }
        // Only a block with changes has the time of its seal.
        let sealed_at = to_nanos(block.sealed_unix_ms as f64 / 1e3 - run.clock.start_unix_s);
        let lag = (block.sealed_unix_ms > 0).then(|| now.saturating_sub(sealed_at));
        let has_ledger_height = block.height.0 >= self.feed.ledger_height.load(Ordering::SeqCst);
        let is_current = lag.map_or(has_ledger_height, |lag| lag <= MAX_CURRENT_LAG);
        if let Some(stop_end) = self.stop_end {
            if is_current {
                self.record_sample(Metric::FeedCatchUp, now.saturating_sub(stop_end));
                self.stop_end = None;
            }
        } else if let Some(lag) = lag.filter(|_| run.plan.timeline.window.contains(&sealed_at)) {
            match now < self.excluded_until {
                true => lock(&run.partial).add_count("feed_lags_excluded_by_archive_fault", 1),
                false => self.record_sample(Metric::FeedLag, lag),
            }
        }
        let digests = block.changes.iter().map(digest_change);
        lock(self.mirror).apply_batch(block.height.0, *is_complete, digests);
        lock(&run.partial).add_count("feed_changes", block.changes.len() as u64);
    }

    fn record_sample(&self, metric: Metric, value: Nanos) {
        let run = self.feed.run;
        let bucket = run.plan.timeline.get_bucket(run.clock.read());
        lock(&run.partial).get_bucket_mut(bucket).samples.record(metric, value);
    }
}
