//! Ledger transactions.
//!
//! Invariant: while any copy of a signed transaction is unanswered, only the same bytes are sent,
//! and no failure is reported. That ends with a receipt, or with the absence of one at
//! `valid_until_height`. So a transaction takes effect at most once, and a failure is true.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_TRANSACTION_BYTES, RECEIPT_RETENTION_BLOCKS};
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{
    Affinity, Answer, Body, Consistency, Error, Height, NodeIndex, Query, Receipt, SigningKey,
    Time, Transaction, TransactionId, check_limit,
};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Deadline, Nodes, OVERLOAD_SCHEDULE, Queries, Route, collect_ids};
use crate::backoff::Backoff;
use crate::environment::Environment;
use crate::reply::{Reply, Submitted};
use crate::{NodeChoice, RequestOptions, Result, SortedMap};

/// Long enough for a queue under overload. A refusal after an election takes this long to confirm.
const VALIDITY_BLOCKS: u64 = 25;
/// For a transaction that has expired before, as one does whose upload takes over 10 s.
pub(crate) const LONG_VALIDITY_BLOCKS: u64 = 100;
const MIN_UPLOAD_BYTES_PER_S: u64 = 16 * 1024;
/// A node reports the progress of an upload, at least once per TLS record: 4 s at the minimum rate.
const MAX_UPLOAD_REPORT_DELAY_S: u64 = 5;
/// Behind a proxy that forwards only whole WebSocket frames, it reports none. A longer upload is
/// repeated after its expiry, and so exceeds the default timeout.
const MAX_UNREPORTED_UPLOAD_S: u64 = 15;
/// A transaction that has waited longer than a block may have been sent to a former leader.
const DISCOVERY_DELAY: Duration = Duration::from_millis(600);

struct Submission {
    request: RequestId,
    key: Arc<SigningKey>,
    body: Body,
    options: RequestOptions,
    deadline: Deadline,
    signed: Option<Signed>,
    stage: Stage,
    backoff: Backoff,
    last_refusal: Option<Error>,
    /// No further copy is sent. It ends once the outcome of the earlier copies is known.
    is_withdrawn: bool,
}

struct Signed {
    id: TransactionId,
    valid_until_height: Height,
    encoding: Bytes,
    /// The copies that were sent and not refused.
    unanswered_count: u32,
}

#[derive(Clone, Copy)]
enum Stage {
    Waiting { until: Time },
    Sent { node: NodeIndex, time: Time },
    LookingUpReceipt,
}

impl Submission {
    /// Returns the signature if a copy of it may still take effect.
    fn get_unanswered(&self) -> Option<&Signed> {
        self.signed.as_ref().filter(|signed| signed.unanswered_count > 0)
    }

    fn is_due(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Waiting { until } if until <= now)
    }

    fn is_sent_to(&self, filter: impl Fn(NodeIndex) -> bool) -> bool {
        matches!(self.stage, Stage::Sent { node, .. } if filter(node))
    }

    fn has_expired(&self) -> bool {
        matches!(self.last_refusal, Some(Error::Expired { .. }))
    }

    fn sign_body(&self, environment: &mut Environment, height: Height) -> Signed {
        let valid_until_height =
            height + if self.has_expired() { LONG_VALIDITY_BLOCKS } else { VALIDITY_BLOCKS };
        let transaction = Transaction {
            chain_id: environment.network.chain_id,
            signer: self.key.get_public_key(),
            valid_until_height,
            nonce: environment.random.random(),
            body: self.body.clone(),
        };
        let signed = transaction.sign(&self.key);
        Signed { id: signed.id, valid_until_height, encoding: signed.encoding, unanswered_count: 0 }
    }
}

#[derive(Default)]
pub(super) struct Submissions {
    /// Keyed by the ID on the wire, which changes with each signature.
    pending: SortedMap<RequestId, Box<Submission>>,
    /// The submission whose receipt each query looks up.
    lookups: FxHashMap<RequestId, RequestId>,
    /// That of all of this client's delegations, so that it needs few connections to executors.
    affinity: Option<Affinity>,
    /// The submissions that started after this request are not sent yet.
    pub barrier: Option<RequestId>,
}

impl Submissions {
    pub fn get_count(&self) -> usize {
        self.pending.len()
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.pending.get(&id).is_some()
    }

    pub fn has_sent_to(&self, node: NodeIndex) -> bool {
        self.pending.values().any(|entry| entry.is_sent_to(|target| target == node))
    }

    /// Makes the next check of the timeouts end `request`.
    pub fn expire_submission(&mut self, request: RequestId) {
        let matches = self.pending.values_mut().filter(|entry| entry.request == request);
        matches.for_each(|submission| submission.deadline = Deadline::new(Time::ZERO));
    }

    /// Stops sending `request`. Returns the error that names its transaction, if a copy of that may
    /// still take effect.
    pub fn withdraw_submission(&mut self, request: RequestId) -> Option<crate::Error> {
        let submission = self.pending.values_mut().find(|entry| entry.request == request)?;
        submission.is_withdrawn = true;
        let &Signed { id: transaction, valid_until_height, .. } = submission.get_unanswered()?;
        Some(crate::Error::OutcomeUnknown { transaction, valid_until_height })
    }

    /// Replaces each due copy of a withdrawn submission: with a lookup of its receipt, or with a
    /// refusal if no copy is unanswered.
    pub fn resolve_withdrawn(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        queries: &mut Queries,
    ) {
        let now = environment.now;
        for id in collect_ids(&self.pending, |entry| entry.is_withdrawn) {
            let submission = &self.pending[&id];
            if submission.get_unanswered().is_none() {
                let error = Error::Unavailable("a call that timed out withdrew it".to_owned());
                self.complete_submission(environment, id, Err(error.into()));
            } else if submission.is_due(now) {
                self.start_lookup(environment, nodes, queries, id);
            }
        }
    }

    /// Returns for how long the large transactions that `node` has not answered may keep it silent.
    pub fn get_upload_time(&self, node: NodeIndex) -> Duration {
        let (mut total_s, mut limit_s) = (0, MAX_UPLOAD_REPORT_DELAY_S);
        for entry in self.pending.values().filter(|it| it.is_sent_to(|target| target == node)) {
            let Some(signed) = &entry.signed else { continue };
            let upload_time_s = signed.encoding.len() as u64 / MIN_UPLOAD_BYTES_PER_S;
            total_s += upload_time_s;
            // The limit must not grow with a stream of writes, unless a first attempt has failed:
            // one frame may hold several transactions.
            let is_repeated = signed.unanswered_count > 1 || entry.has_expired();
            limit_s = limit_s.max(if is_repeated { u64::MAX } else { upload_time_s });
        }
        Duration::from_secs(total_s.min(limit_s).min(MAX_UNREPORTED_UPLOAD_S))
    }

    pub fn start_submission(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        request: RequestId,
        key: Arc<SigningKey>,
        mut body: Body,
        options: RequestOptions,
    ) {
        let delegates = match &mut body {
            Body::Delegate(delegate) => std::slice::from_mut(delegate),
            Body::DelegateBatch(delegates) => &mut delegates[..],
            _ => &mut [],
        };
        for delegate in delegates {
            let affinity =
                self.affinity.get_or_insert_with(|| Affinity(environment.random.random()));
            delegate.affinity.get_or_insert(*affinity);
        }
        let submission = Submission {
            request,
            key,
            body,
            options,
            deadline: Deadline::new(environment.now + options.timeout),
            signed: None,
            stage: Stage::Waiting { until: environment.now },
            backoff: Backoff::default(),
            last_refusal: None,
            is_withdrawn: false,
        };
        self.pending.insert(request, Box::new(submission));
        self.send_submission(environment, nodes, request);
    }

    pub fn send_due(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let now = environment.now;
        for id in collect_ids(&self.pending, |entry| entry.is_due(now)) {
            if !self.send_submission(environment, nodes, id) {
                return;
            }
        }
    }

    /// Makes the submissions at the matching nodes due again. Their copies there stay unanswered.
    pub fn detach_submissions(&mut self, now: Time, filter: impl Fn(NodeIndex) -> bool) {
        for submission in self.pending.values_mut().filter(|entry| entry.is_sent_to(&filter)) {
            submission.deadline.remove_extensions();
            submission.stage = Stage::Waiting { until: now };
        }
    }

    pub fn fail_submissions(&mut self, environment: &mut Environment, cause: &Error) {
        for submission in std::mem::take(&mut self.pending).values() {
            let error = match submission.get_unanswered() {
                Some(_) => crate::Error::Interrupted(cause.clone()),
                None => cause.clone().into(),
            };
            environment.fail_request(submission.request, error);
        }
    }

    pub fn handle_receipt(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        receipt: Receipt,
    ) {
        let Receipt { height, index, result } = receipt;
        match result {
            Ok(effect) => {
                self.complete_submission(environment, id, Ok(Submitted { height, index, effect }));
            }
            Err(error) => self.handle_failure(environment, nodes, id, error),
        }
    }

    pub fn handle_undecided(&mut self, now: Time, node: NodeIndex, id: RequestId) {
        if let Some(submission) = self.pending.get_mut(&id)
            && submission.is_sent_to(|target| target == node)
        {
            submission.stage = Stage::Waiting { until: now };
        }
    }

    pub fn handle_refusal(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        queries: &mut Queries,
        node: NodeIndex,
        id: RequestId,
        error: Error,
    ) {
        let Some(submission) = self.pending.get_mut(&id) else { return };
        let Some(signed) = &mut submission.signed else { return };
        signed.unanswered_count = signed.unanswered_count.saturating_sub(1);
        let has_unanswered_copy = signed.unanswered_count > 0;
        if !submission.is_sent_to(|target| target == node) {
            return;
        }
        submission.stage = Stage::Waiting { until: environment.now };
        match error {
            Error::NotLeader { .. } | Error::Unavailable(_) => {
                let hint = if let Error::NotLeader { leader } = error { leader } else { None };
                // Later redirections wait for a tick, or two outdated hints would form a busy loop.
                let is_first_refusal = submission.last_refusal.replace(error).is_none();
                nodes.abandon_leader(node, hint);
                // A status shows whether the connection reaches another node than its index names, or
                // one that has no blocks.
                if hint == Some(node) || nodes.is_balanced {
                    nodes.discover_leader(environment);
                }
                if is_first_refusal && hint.is_some() {
                    self.send_submission(environment, nodes, id);
                }
            }
            _ if !has_unanswered_copy => self.handle_failure(environment, nodes, id, error),
            _ => {
                submission.last_refusal = Some(error);
                self.start_lookup(environment, nodes, queries, id);
            }
        }
    }

    fn start_lookup(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        queries: &mut Queries,
        id: RequestId,
    ) {
        let Some(submission) = self.pending.get_mut(&id) else { return };
        let Some(signed) = &submission.signed else { return };
        submission.stage = Stage::LookingUpReceipt;
        let lookup = environment.allocate_request_id();
        self.lookups.insert(lookup, id);
        let (consistency, query) = (Consistency::Linearizable, Query::Receipt(signed.id));
        let request = LedgerRequest::Query { id: lookup, consistency, query };
        let options = RequestOptions::default();
        queries.start_query(environment, nodes, lookup, (&request, None), NodeChoice::Any, options);
    }

    /// Returns the submission for which `query` looked up a receipt.
    pub fn take_lookup(&mut self, query: RequestId) -> Option<RequestId> {
        self.lookups.remove(&query)
    }

    pub fn handle_lookup(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        result: Result<Reply>,
    ) {
        let Some(submission) = self.pending.get_mut(&id) else { return };
        let Some(Signed { id: transaction, valid_until_height, .. }) = submission.signed else {
            return;
        };
        match result {
            Ok(Reply::Answer(_, Answer::Receipt(Some(receipt)))) => {
                self.handle_receipt(environment, nodes, id, receipt);
            }
            Ok(Reply::Answer(height, Answer::Receipt(None))) if height >= valid_until_height => {
                if height < valid_until_height + RECEIPT_RETENTION_BLOCKS {
                    self.retry_with_new_signature(environment, id, environment.now);
                } else {
                    let error = crate::Error::OutcomeUnknown { transaction, valid_until_height };
                    self.complete_submission(environment, id, Err(error));
                }
            }
            _ => submission.stage = Stage::Waiting { until: environment.now + BLOCK_TIME },
        }
    }

    pub fn extend_timeouts(&mut self, duration: Duration) {
        let sent = self.pending.values_mut().filter(|entry| entry.is_sent_to(|_| true));
        sent.for_each(|submission| submission.deadline.extend_by(duration));
    }

    pub fn check_timeouts(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let now = environment.now;
        for id in collect_ids(&self.pending, |submission| now >= submission.deadline.get_time()) {
            let submission = &self.pending[&id];
            let error = match (submission.get_unanswered(), &submission.last_refusal) {
                (Some(&Signed { id: transaction, valid_until_height, .. }), _) => {
                    crate::Error::OutcomeUnknown { transaction, valid_until_height }
                }
                // Both refusals only tell the SDK to try again, and a caller cannot act on them.
                (None, None | Some(Error::NotLeader { .. } | Error::Expired { .. })) => {
                    nodes.describe_timeout(submission.options.timeout).into()
                }
                (None, Some(refusal)) => refusal.clone().into(),
            };
            self.complete_submission(environment, id, Err(error));
        }
        self.send_due(environment, nodes);
        let is_late = |entry: &Submission| match entry.stage {
            Stage::Sent { time, .. } => now - time >= DISCOVERY_DELAY,
            _ => false,
        };
        if self.pending.values().any(|entry| is_late(entry)) && !nodes.is_uploading(environment) {
            nodes.discover_leader(environment);
        }
    }

    /// Returns false if the leader or the height is not known yet.
    fn send_submission(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
    ) -> bool {
        let Some(connection) = nodes.connect_route(environment) else {
            nodes.discover_leader(environment);
            return false;
        };
        let Some(submission) = self.pending.get_mut(&id).filter(|entry| !entry.is_withdrawn) else {
            return true;
        };
        if self.barrier.is_some_and(|barrier| submission.request > barrier) {
            return true;
        }
        let mut signed = (submission.signed.take())
            .unwrap_or_else(|| submission.sign_body(environment, nodes.get_height()));
        let subject = "the transaction's size in bytes";
        if let Err(error) = check_limit(subject, signed.encoding.len(), MAX_TRANSACTION_BYTES) {
            self.complete_submission(environment, id, Err(error.into()));
            return true;
        }
        signed.unanswered_count += 1;
        let transaction = signed.encoding.clone();
        submission.signed = Some(signed);
        let route = nodes.get_route();
        submission.stage = Stage::Sent { node: route.get_node(), time: environment.now };
        let request = match route {
            Route::Direct(_) => LedgerRequest::Submit { id, transaction },
            Route::Relay(_) => LedgerRequest::Relay { id, transaction },
        };
        environment.network.send(connection, &request);
        true
    }

    fn complete_submission(
        &mut self,
        environment: &mut Environment,
        id: RequestId,
        result: Result<Submitted>,
    ) {
        if let Some(submission) = self.pending.remove(&id) {
            environment.replies.push_back((submission.request, result.map(Reply::Submitted)));
        }
    }

    /// Drops a signature that is proven to have had no effect. The next gets a new ID, so that no
    /// late response is counted against it.
    fn retry_with_new_signature(
        &mut self,
        environment: &mut Environment,
        id: RequestId,
        until: Time,
    ) {
        if let Some(submission) = self.pending.remove(&id) {
            let (id, stage) = (environment.allocate_request_id(), Stage::Waiting { until });
            self.pending.insert(id, Box::new(Submission { signed: None, stage, ..*submission }));
        }
    }

    /// Handles the failure of a transaction that is proven to have had no effect.
    fn handle_failure(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        error: Error,
    ) {
        let Some(submission) = self.pending.get_mut(&id) else { return };
        // The first expiry is no failure of the upload, which then gets the long validity.
        if submission.last_refusal.replace(error.clone()).is_some() {
            submission.deadline.remove_extensions();
        }
        let retry_at = match error {
            Error::Overloaded { retry_after_ms, .. } if submission.options.retries_overloaded => {
                submission.backoff.start_delay(environment, OVERLOAD_SCHEDULE, retry_after_ms);
                submission.backoff.get_due_time()
            }
            Error::Expired { height, .. } => {
                nodes.confirm_height(environment.now, height);
                environment.now
            }
            _ => Time::MAX,
        };
        if retry_at < submission.deadline.get_time() {
            self.retry_with_new_signature(environment, id, retry_at);
        } else {
            self.complete_submission(environment, id, Err(error.into()));
        }
    }
}
