//! A thread that moves the change sets of each restart point into the record store, and compacts that.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;
use crossbeam_channel::Sender;
use leasehold_ledger_state::State;

use crate::store_reads::wait_for_store;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct Merger {
    requests: Sender<(State, Weak<()>)>,
    /// Each request has a weak reference until its merge has ended.
    request_counter: Arc<()>,
}

impl Merger {
    pub fn start(report_failure: impl FnOnce(anyhow::Error) + Send + 'static) -> io::Result<Self> {
        let (sender, requests) = crossbeam_channel::unbounded::<(State, Weak<()>)>();
        thread::Builder::new().name("merger".to_owned()).spawn(move || {
            leasehold_os::mark_background();
            let result = requests.iter().try_for_each(|request| {
                let ((state, _reference), start_time) =
                    (requests.try_iter().last().unwrap_or(request), Instant::now());
                state.merge_changes().map(|()| {
                    let (height, duration) = (state.get_height(), start_time.elapsed());
                    tracing::info!(%height, ?duration, "merged the changes into the record store");
                })
            });
            result.context("cannot write to the record store").unwrap_or_else(report_failure);
        })?;
        Ok(Self { requests: sender, request_counter: Arc::default() })
    }

    /// `state` is that of the durable restart point, so the store is never ahead of that.
    pub fn request_merge(&self, state: State) {
        drop(self.requests.send((state, Arc::downgrade(&self.request_counter))));
    }

    /// Waits while a merge is requested and `is_over_limit`. Without a request only further blocks
    /// can lead to one. It counts as a wait for the store, so a leader hands over.
    pub fn wait_while_busy(&self, is_over_limit: impl Fn() -> bool) {
        let must_wait = || Arc::weak_count(&self.request_counter) > 0 && is_over_limit();
        if must_wait() {
            tracing::warn!(
                "the record store merges too slowly, so this node waits with its next block"
            );
            wait_for_store(|| {
                while must_wait() {
                    thread::sleep(POLL_INTERVAL);
                }
            });
        }
    }
}

#[test]
fn waits_only_while_a_merge_is_requested_and_the_limit_is_exceeded() {
    let (requests, _receiver) = crossbeam_channel::unbounded();
    let merger = Merger { requests, request_counter: Arc::default() };
    merger.wait_while_busy(|| true);
    let reference = std::cell::Cell::new(Some(Arc::downgrade(&merger.request_counter)));
    merger.wait_while_busy(|| false);
    let check_count = std::cell::Cell::new(0);
    merger.wait_while_busy(|| {
        if check_count.replace(check_count.get() + 1) == 3 {
            reference.take();
        }
        true
    });
    assert_eq!(check_count.get(), 4);
}
