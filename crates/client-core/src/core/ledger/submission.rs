//! Ledger transactions.
//!
//! Invariant: while any copy of a signed transaction is unanswered, only the same bytes are sent,
//! and no failure is reported. The doubt ends with a receipt, or with the absence of one at
//! `valid_until_height`. So a transaction takes effect at most once, and a failure is true.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_TRANSACTION_BYTES, RECEIPT_RETENTION_BLOCKS};
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{
    Answer, Body, Error, Height, NodeIndex, Query, Receipt, SigningKey, Time, Transaction,
    TransactionId, check_limit,
};
use rand::Rng;

use super::{Ledger, Reply, Submitted, collect_ids};
use crate::{RequestOptions, Result};

/// Long enough for a queue under overload. A refusal after an election takes this long to confirm.
const VALIDITY_BLOCKS: u64 = 25;
/// An older height would shorten the validity too much.
const MAX_HEIGHT_AGE: Duration = Duration::from_secs(2);
/// A transaction that has waited longer than a block may have been sent to a former leader.
const DISCOVERY_DELAY: Duration = Duration::from_millis(600);

pub(super) struct Submission {
    request: RequestId,
    key: Arc<SigningKey>,
    body: Body,
    options: RequestOptions,
    deadline: Time,
    signed: Option<Signed>,
    stage: Stage,
    refusal_count: u32,
    last_refusal: Option<Error>,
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
    fn get_doubt(&self) -> Option<&Signed> {
        self.signed.as_ref().filter(|signed| signed.unanswered_count > 0)
    }

    fn is_sent_to(&self, filter: impl Fn(NodeIndex) -> bool) -> bool {
        matches!(self.stage, Stage::Sent { node, .. } if filter(node))
    }
}

impl Ledger {
    pub fn start_submission(
        &mut self,
        key: Arc<SigningKey>,
        body: Body,
        options: RequestOptions,
    ) -> RequestId {
        let request = self.allocate_id();
        if self.admit_request(request) {
            let submission = Submission {
                request,
                key,
                body,
                options,
                deadline: self.now + options.timeout,
                signed: None,
                stage: Stage::Waiting { until: self.now },
                refusal_count: 0,
                last_refusal: None,
            };
            self.submissions.insert(request, submission);
            self.send_submission(request);
        }
        request
    }

    pub(super) fn has_current_height(&self) -> bool {
        self.height_time.is_some_and(|time| self.now - time < MAX_HEIGHT_AGE)
    }

    /// Returns false if the leader or the height is not known yet.
    fn send_submission(&mut self, id: RequestId) -> bool {
        // A copy on a connection that then fails to open would be in doubt for no reason.
        let connection = self.get_connection(self.leader).filter(|&connection| {
            self.network.is_established(connection) && self.has_current_height()
        });
        let Some(connection) = connection else {
            self.discover_leader();
            return false;
        };
        let Some(submission) = self.submissions.get_mut(&id) else { return true };
        let signed = submission.signed.get_or_insert_with(|| {
            let valid_until_height = self.height + VALIDITY_BLOCKS;
            let transaction = Transaction {
                chain_id: self.network.chain_id,
                signer: submission.key.get_public_key(),
                valid_until_height,
                nonce: self.random.random(),
                body: submission.body.clone(),
            };
            let signed = transaction.sign(&submission.key);
            Signed {
                id: signed.id,
                valid_until_height,
                encoding: signed.encoding,
                unanswered_count: 0,
            }
        });
        let size = signed.encoding.len();
        if let Err(error) =
            check_limit("the transaction's size in bytes", size, MAX_TRANSACTION_BYTES)
        {
            self.complete_submission(id, Err(error.into()));
            return true;
        }
        signed.unanswered_count += 1;
        submission.stage = Stage::Sent { node: self.leader, time: self.now };
        let transaction = signed.encoding.clone();
        self.network.send(connection, &LedgerRequest::Submit { id, transaction });
        true
    }

    pub(super) fn send_due_submissions(&mut self) {
        let now = self.now;
        let is_due = |submission: &Submission| matches!(submission.stage, Stage::Waiting { until } if until <= now);
        for id in collect_ids(&self.submissions, is_due) {
            if !self.send_submission(id) {
                return;
            }
        }
    }

    /// Makes the submissions at the matching nodes due again. Their copies there stay in doubt.
    pub(super) fn detach_submissions(&mut self, filter: impl Fn(NodeIndex) -> bool) {
        for submission in self.submissions.values_mut() {
            if submission.is_sent_to(&filter) {
                submission.stage = Stage::Waiting { until: self.now };
            }
        }
    }

    fn complete_submission(&mut self, id: RequestId, result: Result<Submitted>) {
        if let Some(submission) = self.submissions.remove(&id) {
            self.replies.push_back((submission.request, result.map(Reply::Submitted)));
        }
    }

    /// Drops a signature that is proven to have had no effect. The next gets a new ID, so that no
    /// late response is counted against it.
    fn retry_with_new_signature(&mut self, id: RequestId, until: Time) {
        if let Some(submission) = self.submissions.remove(&id) {
            let id = self.allocate_id();
            let stage = Stage::Waiting { until };
            self.submissions.insert(id, Submission { signed: None, stage, ..submission });
        }
    }

    pub(super) fn handle_receipt(&mut self, id: RequestId, receipt: Receipt) {
        let Receipt { height, index, result } = receipt;
        match result {
            Ok(effect) => self.complete_submission(id, Ok(Submitted { height, index, effect })),
            Err(error) => self.handle_failure(id, error),
        }
    }

    pub(super) fn handle_undecided(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        hint: Option<NodeIndex>,
    ) {
        self.abandon_leader(node, hint);
        if let Some(submission) = self.submissions.get_mut(&id)
            && submission.is_sent_to(|target| target == node)
        {
            submission.stage = Stage::Waiting { until: self.now };
        }
    }

    pub(super) fn handle_submission_refusal(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        error: Error,
    ) {
        let Some(submission) = self.submissions.get_mut(&id) else { return };
        let Some(signed) = &mut submission.signed else { return };
        signed.unanswered_count = signed.unanswered_count.saturating_sub(1);
        let (transaction, is_in_doubt) = (signed.id, signed.unanswered_count > 0);
        if !submission.is_sent_to(|target| target == node) {
            return;
        }
        submission.stage = Stage::Waiting { until: self.now };
        match error {
            Error::NotLeader { .. } | Error::Unavailable(_) => {
                let hint = if let Error::NotLeader { leader } = error { leader } else { None };
                // Later redirections wait for a tick, or two outdated hints would form a busy loop.
                let is_first_refusal = submission.last_refusal.replace(error).is_none();
                self.abandon_leader(node, hint);
                if is_first_refusal && hint.is_some() {
                    self.send_submission(id);
                }
            }
            _ if !is_in_doubt => self.handle_failure(id, error),
            _ => {
                (submission.stage, submission.last_refusal) =
                    (Stage::LookingUpReceipt, Some(error));
                if !self.start_receipt_query(Query::Receipt(transaction), id) {
                    self.delay_submission(id);
                }
            }
        }
    }

    /// Handles the failure of a transaction that is proven to have had no effect.
    fn handle_failure(&mut self, id: RequestId, error: Error) {
        let Some(submission) = self.submissions.get_mut(&id) else { return };
        let (deadline, refusal_count) = (submission.deadline, submission.refusal_count);
        submission.refusal_count += 1;
        submission.last_refusal = Some(error.clone());
        let retry_at = match error {
            Error::Overloaded { retry_after_ms, .. } if submission.options.retries_overloaded => {
                self.compute_retry_time(retry_after_ms, refusal_count)
            }
            Error::Expired { height, .. } => {
                self.observe_height(height);
                self.now
            }
            _ => Time::MAX,
        };
        if retry_at < deadline {
            self.retry_with_new_signature(id, retry_at);
        } else {
            self.complete_submission(id, Err(error.into()));
        }
    }

    pub(super) fn handle_receipt_lookup(&mut self, id: RequestId, result: Result<Reply>) {
        let Some(signed) = self.submissions.get(&id).and_then(|entry| entry.signed.as_ref()) else {
            return;
        };
        let Signed { id: transaction, valid_until_height, .. } = *signed;
        match result {
            Ok(Reply::Answer(_, Answer::Receipt(Some(receipt)))) => {
                self.handle_receipt(id, receipt)
            }
            Ok(Reply::Answer(height, Answer::Receipt(None))) if height >= valid_until_height => {
                if height < valid_until_height + RECEIPT_RETENTION_BLOCKS {
                    self.retry_with_new_signature(id, self.now);
                } else {
                    let error = crate::Error::OutcomeUnknown { transaction, valid_until_height };
                    self.complete_submission(id, Err(error));
                }
            }
            _ => self.delay_submission(id),
        }
    }

    fn delay_submission(&mut self, id: RequestId) {
        if let Some(submission) = self.submissions.get_mut(&id) {
            submission.stage = Stage::Waiting { until: self.now + BLOCK_TIME };
        }
    }

    pub(super) fn check_submissions(&mut self) {
        let now = self.now;
        for id in collect_ids(&self.submissions, |submission| now >= submission.deadline) {
            let submission = &self.submissions[&id];
            let error = match (submission.get_doubt(), &submission.last_refusal) {
                (Some(&Signed { id: transaction, valid_until_height, .. }), _) => {
                    crate::Error::OutcomeUnknown { transaction, valid_until_height }
                }
                (None, Some(refusal)) => refusal.clone().into(),
                (None, None) => self.describe_timeout(submission.options.timeout).into(),
            };
            self.complete_submission(id, Err(error));
        }
        self.send_due_submissions();
        let is_late = |submission: &Submission| matches!(submission.stage, Stage::Sent { time, .. } if now - time >= DISCOVERY_DELAY);
        if self.submissions.values().any(is_late) {
            self.discover_leader();
        }
    }
}
