//! The threads that prefetch from the record store, and the handover of a leader whose store stalls.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use crossbeam_channel::Sender;
use leasehold_ledger_core::{Prefetch, View};
use leasehold_os::read_clock;
use leasehold_protocol::Block;
use tokio::sync::watch;

use crate::NodeHandle;
use crate::merge_monitor::MergeMonitor;
use crate::store_reads::{READ_THREAD_COUNT, find_oldest_wait, get_sequencer_wait_time};

/// The keys of three full blocks. A later prefetch would end after the block that needs it.
const MAX_QUEUE_LENGTH: usize = 2400;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Prefetcher(Sender<Prefetch>);

impl Prefetcher {
    pub fn start(node: &NodeHandle) -> io::Result<Self> {
        let (sender, prefetches) = crossbeam_channel::unbounded::<Prefetch>();
        for _ in 0..READ_THREAD_COUNT {
            let (node, prefetches) = (node.clone(), prefetches.clone());
            thread::Builder::new().name("prefetch".to_owned()).spawn(move || {
                for prefetch in prefetches {
                    prefetch.run(&node.get_view().state);
                }
            })?;
        }
        let node = node.clone();
        thread::Builder::new()
            .name("store-monitor".to_owned())
            .spawn(move || monitor_store(&node))?;
        Ok(Self(sender))
    }

    pub fn enqueue_prefetch(&self, prefetch: Prefetch) {
        if prefetch.is_awaited() || self.0.len() < MAX_QUEUE_LENGTH {
            drop(self.0.send(prefetch));
        }
    }
}

/// While a node that is behind executes a block, a thread loads the keys of the next one.
pub(crate) struct ReplayPrefetcher(Sender<Bytes>);

impl ReplayPrefetcher {
    pub fn start(views: watch::Receiver<Arc<View>>) -> io::Result<Self> {
        let (sender, encodings) = crossbeam_channel::bounded::<Bytes>(1);
        thread::Builder::new().name("replay-prefetch".to_owned()).spawn(move || {
            for block in encodings.iter().filter_map(|encoding| Block::decode(&encoding).ok()) {
                let view = views.borrow().clone();
                view.state.prefetch_block(&block);
            }
        })?;
        Ok(Self(sender))
    }

    /// Skips the block while the thread is busy.
    pub fn enqueue_block(&self, encoding: &Bytes) {
        drop(self.0.try_send(encoding.clone()));
    }
}

/// Hands the leadership over when one wait for the store has lasted `HANDOVER_TIMEOUT`, or the
/// sequencer's waits for one block have. The sequencer cannot, because it may be the one that waits.
fn monitor_store(node: &NodeHandle) {
    let (mut height, mut block_start_wait) = (node.get_view().get_height(), Duration::ZERO);
    let (mut observed_wait, mut was_stalled) = ((None, Duration::ZERO), false);
    let mut merge_monitor = MergeMonitor::default();
    loop {
        thread::sleep(CHECK_INTERVAL);
        check_merges(node, &mut merge_monitor);
        #[cfg(feature = "fault-injection")]
        inject_requested_delay(node);
        // The checks measure the wait, so that a pause of the whole process counts as one interval.
        let oldest_wait = find_oldest_wait();
        observed_wait = match observed_wait {
            (Some(start_time), duration) if oldest_wait == Some(start_time) => {
                (oldest_wait, duration + CHECK_INTERVAL)
            }
            _ => (oldest_wait, Duration::ZERO),
        };
        let (view_height, total_wait) = (node.get_view().get_height(), get_sequencer_wait_time());
        if std::mem::replace(&mut height, view_height) != view_height {
            block_start_wait = total_wait;
        }
        let is_stalled = observed_wait.1.max(total_wait - block_start_wait) >= HANDOVER_TIMEOUT;
        if is_stalled {
            if !was_stalled {
                let duration = oldest_wait.map(|start_time| read_clock() - start_time);
                tracing::warn!(?duration, "the record store is too slow for this node to lead");
            }
            // It has no effect on a follower.
            node.0.replication.transfer_leadership(None);
        }
        was_stalled = is_stalled;
    }
}

fn check_merges(node: &NodeHandle, monitor: &mut MergeMonitor) {
    let view = node.get_view();
    if view.leading_term.is_none() {
        *monitor = MergeMonitor::default();
        return;
    }
    let unmerged_bytes = view.state.count_unmerged_bytes();
    let max_bytes = view.state.get_copy_quotas().get_max_unmerged_bytes();
    let successor = monitor.choose_successor(
        node.get_config().index,
        view.get_height(),
        unmerged_bytes,
        max_bytes,
    );
    if successor.is_some() {
        tracing::warn!(unmerged_bytes, "the record store merges too slowly for this node to lead");
        node.0.replication.transfer_leadership(successor);
    }
}

/// A test writes the milliseconds to `inject-store-delay`. Only the builds of tests have the feature.
#[cfg(feature = "fault-injection")]
fn inject_requested_delay(node: &NodeHandle) {
    let text = std::fs::read_to_string(node.get_config().data_dir.join("inject-store-delay"));
    let delay_ms = text.ok().and_then(|text| text.parse().ok()).unwrap_or(0);
    crate::store_reads::INJECTED_DELAY_MS.store(delay_ms, std::sync::atomic::Ordering::Relaxed);
}
