//! Merges requests for new delegations into batches while the ledger has a backlog of them.
//!
//! A request alone pays for whole writes of 64 items. Without a backlog it is sent at once, because
//! waiting would only delay its match. See `journal/start-rate.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::limits::{ITEMS_PER_WRITE, MAX_BATCH_DELEGATES};
use leasehold_protocol::{Delegate, Effect, SigningKey, Time};

use crate::environment::TICK_INTERVAL;
use crate::responses::{Member, Response};
use crate::{Error, HandleId, RequestOptions, Result};

/// With this many unanswered requests, a backlog is assumed before a reply shows it.
const BURST_REQUEST_COUNT: usize = 64;
/// A reply that takes this long has waited for more than the next block.
const BACKLOG_LATENCY: Duration = Duration::from_millis(700);
/// The longest wait for a full batch, and how long a slow reply is evidence of a backlog.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// A request waits for at most this fraction of its timeout.
const TIMEOUT_DIVISOR: u32 = 8;
/// A batch is full if at most one in this many of the items that it pays for is unused.
const UNUSED_ITEM_DIVISOR: usize = 16;

pub(crate) struct DelegateRequest {
    pub member: Member,
    pub key: Arc<SigningKey>,
    pub delegate: Box<Delegate>,
    pub options: RequestOptions,
    pub queued_at: Time,
    /// Its caller has stopped waiting, so it is not repeated.
    pub is_withdrawn: bool,
    /// `HandleOptions::revokes_automatically`.
    pub may_report: bool,
}

impl DelegateRequest {
    pub fn compute_remaining_options(&self, now: Time) -> RequestOptions {
        let timeout = self.options.timeout.saturating_sub(now - self.queued_at);
        RequestOptions { timeout, ..self.options }
    }
}

#[derive(Default)]
pub(crate) struct DelegateQueue {
    /// Its requests have the same key and options.
    open_batch: Vec<DelegateRequest>,
    /// The requests of each transaction that is due.
    transactions: VecDeque<Vec<DelegateRequest>>,
    unanswered_count: usize,
    backlog_until: Time,
}

impl DelegateQueue {
    pub fn push_request(&mut self, request: DelegateRequest) {
        if self.open_batch.first().is_some_and(|first| {
            first.options != request.options
                || first.key.get_public_key() != request.key.get_public_key()
        }) {
            self.close_batch();
        }
        let has_backlog =
            request.queued_at < self.backlog_until || self.unanswered_count >= BURST_REQUEST_COUNT;
        self.unanswered_count += 1;
        self.open_batch.push(request);
        if !has_backlog || self.is_batch_full() {
            self.close_batch();
        }
    }

    /// Returns the requests of the next transaction to submit, oldest first.
    pub fn pop_transaction(&mut self, now: Time) -> Option<Vec<DelegateRequest>> {
        if let Some(first) = self.open_batch.first() {
            let delay = if now < self.backlog_until { MAX_DELAY } else { TICK_INTERVAL };
            if now - first.queued_at >= delay.min(first.options.timeout / TIMEOUT_DIVISOR) {
                self.close_batch();
            }
        }
        self.transactions.pop_front()
    }

    /// Removes the request of `handle` if it waits for its transaction.
    pub fn remove_request(&mut self, handle: HandleId) {
        for requests in self.transactions.iter_mut().chain([&mut self.open_batch]) {
            self.unanswered_count -= requests.extract_if(.., |it| it.member.0 == handle).count();
        }
        self.transactions.retain(|requests| !requests.is_empty());
    }

    /// A request that failed in a batch, or whose batch was refused, is repeated alone. So it never
    /// gets the error of another request, unless its timeout has expired.
    pub fn handle_reply(
        &mut self,
        now: Time,
        sent_at: Time,
        requests: Vec<DelegateRequest>,
        reply: Result<Effect>,
    ) -> Vec<(Member, Response)> {
        if now - sent_at < BACKLOG_LATENCY {
            self.backlog_until = Time::ZERO;
        } else if self.unanswered_count >= MAX_BATCH_DELEGATES {
            self.backlog_until = now + MAX_DELAY;
        }
        let (is_batch, mut responses) = (requests.len() > 1, Vec::new());
        for (index, request) in requests.into_iter().enumerate() {
            let has_time = now - request.queued_at < request.options.timeout;
            let result = match &reply {
                Ok(Effect::DelegatedBatch(results)) if is_batch => {
                    let fields = results.get(index).copied().flatten();
                    fields.map(|(assignment, is_new)| Ok(Effect::Delegated { assignment, is_new }))
                }
                Err(Error::Refused(_)) if is_batch && has_time => None,
                // The batch's receipt would also confirm a request that failed in it.
                Err(Error::OutcomeUnknown { .. }) if is_batch => {
                    let name = &request.delegate.name;
                    Some(Err(Error::Timeout(format!(
                        "the request for delegation {name:?} got no answer; repeat it to learn its outcome"
                    ))))
                }
                _ => Some(reply.clone()),
            };
            match result {
                Some(result) => responses.push((request.member, Response::Delegated(result))),
                None if request.is_withdrawn => self.unanswered_count -= 1,
                None => self.transactions.push_back(vec![request]),
            }
        }
        self.unanswered_count -= responses.len();
        responses
    }

    fn is_batch_full(&self) -> bool {
        let item_count: usize = self.open_batch.iter().map(|it| it.delegate.count_items()).sum();
        let charged_count = item_count.next_multiple_of(ITEMS_PER_WRITE as usize);
        self.open_batch.len() == MAX_BATCH_DELEGATES
            || charged_count - item_count <= charged_count / UNUSED_ITEM_DIVISOR
    }

    fn close_batch(&mut self) {
        self.transactions.push_back(std::mem::take(&mut self.open_batch));
    }
}
