//! Reads. One that times out is repeated on another node under the same ID, and the first answer
//! wins: every copy began after the request did, so any of them is linearizable.

use std::time::Duration;

use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Error, NodeIndex, Query, Time};

use super::{Ledger, Reply, collect_ids};
use crate::{NodeChoice, ReadOptions, RequestOptions, Result};

const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
/// For long polls, which wait for a block, and when no node is healthy, where more copies would
/// only add load.
const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(900);
/// For a node that keeps answering other linearizable reads.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct PendingQuery {
    request: LedgerRequest,
    choice: NodeChoice,
    options: RequestOptions,
    deadline: Time,
    /// The node with the latest copy, or `None` while the query waits for a retry.
    node: Option<NodeIndex>,
    sent_at: Time,
    retry_at: Time,
    refusal_count: u32,
    last_refusal: Option<Error>,
    /// The submission whose receipt this query looks up.
    submission: Option<RequestId>,
}

impl PendingQuery {
    fn is_local(&self) -> bool {
        matches!(self.request, LedgerRequest::Query { consistency: Consistency::MinHeight(_), .. })
    }
}

impl Ledger {
    pub fn start_query(
        &mut self,
        query: Query,
        read: ReadOptions,
        options: RequestOptions,
    ) -> RequestId {
        let id = self.allocate_id();
        let request = LedgerRequest::Query { id, consistency: read.consistency, query };
        self.insert_query(id, request, read.node, options)
    }

    pub fn start_status(&mut self, node: NodeIndex, options: RequestOptions) -> RequestId {
        let id = self.allocate_id();
        self.insert_query(id, LedgerRequest::Status { id }, NodeChoice::Only(node), options)
    }

    /// Returns false if the query was refused.
    pub(super) fn start_receipt_query(&mut self, query: Query, submission: RequestId) -> bool {
        let id = self.start_query(query, ReadOptions::default(), RequestOptions::default());
        match self.queries.get_mut(&id) {
            Some(pending) => pending.submission = Some(submission),
            None => self.replies.retain(|&(reply_id, _)| reply_id != id),
        }
        self.queries.contains_key(&id)
    }

    fn insert_query(
        &mut self,
        id: RequestId,
        request: LedgerRequest,
        choice: NodeChoice,
        options: RequestOptions,
    ) -> RequestId {
        if let NodeChoice::Preferred(node) | NodeChoice::Only(node) = choice
            && usize::from(node) >= self.nodes.len()
        {
            let message =
                format!("node index {node} is not below the node count {}", self.nodes.len());
            self.replies.push_back((id, Err(Error::Invalid(message).into())));
        } else if self.admit_request(id) {
            let pending = PendingQuery {
                request,
                choice,
                options,
                deadline: self.now + options.timeout,
                node: None,
                sent_at: self.now,
                retry_at: self.now,
                refusal_count: 0,
                last_refusal: None,
                submission: None,
            };
            self.send_query(id, pending);
        }
        id
    }

    fn send_query(&mut self, id: RequestId, mut pending: PendingQuery) {
        let node = match pending.choice {
            NodeChoice::Only(node) => Some(node),
            NodeChoice::Preferred(node) if !self.nodes[usize::from(node)].is_suspect => Some(node),
            _ => self.choose_node(),
        };
        (pending.node, pending.retry_at) = (None, self.now);
        if let Some(connection) = node.and_then(|node| self.get_connection(node)) {
            self.network.send(connection, &pending.request);
            let has_short_timeout = self.has_healthy_node()
                && !matches!(pending.choice, NodeChoice::Only(_))
                && !pending.is_local();
            (pending.node, pending.sent_at) = (node, self.now);
            pending.retry_at +=
                if has_short_timeout { ATTEMPT_TIMEOUT } else { LONG_ATTEMPT_TIMEOUT };
        }
        self.queries.insert(id, pending);
    }

    fn resend_query(&mut self, id: RequestId) {
        if let Some(pending) = self.queries.remove(&id) {
            self.send_query(id, pending);
        }
    }

    pub(super) fn handle_answer(&mut self, node: NodeIndex, id: RequestId, answer: Reply) {
        if self.queries.get(&id).is_some_and(|pending| !pending.is_local()) {
            self.nodes[usize::from(node)].read_at = self.now;
        }
        self.complete_query(id, Ok(answer));
    }

    pub(super) fn complete_query(&mut self, id: RequestId, result: Result<Reply>) {
        match self.queries.remove(&id).map(|pending| pending.submission) {
            Some(Some(submission)) => self.handle_receipt_lookup(submission, result),
            Some(None) => self.replies.push_back((id, result)),
            None => {}
        }
    }

    pub(super) fn handle_query_refusal(&mut self, node: NodeIndex, id: RequestId, error: Error) {
        let Some(pending) = self.queries.get(&id).filter(|pending| pending.node == Some(node))
        else {
            return;
        };
        let retry_at = match error {
            Error::Overloaded { retry_after_ms, .. } if pending.options.retries_overloaded => {
                self.compute_retry_time(retry_after_ms, pending.refusal_count)
            }
            Error::Unavailable(_) | Error::NotLeader { .. } => {
                let refusal_count = pending.refusal_count;
                self.nodes[usize::from(node)].is_suspect = true;
                self.compute_retry_time(0, refusal_count.min(3))
            }
            error => return self.complete_query(id, Err(error.into())),
        };
        let fails_over = !matches!(error, Error::Overloaded { .. }) && self.has_healthy_node();
        let pending = self.queries.get_mut(&id).expect("the query is pending");
        (pending.node, pending.retry_at, pending.last_refusal) = (None, retry_at, Some(error));
        pending.refusal_count += 1;
        if fails_over && !matches!(pending.choice, NodeChoice::Only(_)) {
            self.resend_query(id);
        }
    }

    pub(super) fn redirect_queries(&mut self, node: NodeIndex) {
        for id in collect_ids(&self.queries, |pending| pending.node == Some(node)) {
            self.resend_query(id);
        }
    }

    pub(super) fn check_queries(&mut self) {
        let now = self.now;
        for id in
            collect_ids(&self.queries, |pending| now >= pending.retry_at.min(pending.deadline))
        {
            let pending = &self.queries[&id];
            if now >= pending.deadline {
                let error = (pending.last_refusal.clone())
                    .unwrap_or_else(|| self.describe_timeout(pending.options.timeout));
                self.complete_query(id, Err(error.into()));
                continue;
            }
            let Some(node) = pending.node.map(|node| &mut self.nodes[usize::from(node)]) else {
                self.resend_query(id);
                continue;
            };
            node.is_suspect = true;
            // A node that is working through a backlog gets no new reads, but copies of the reads
            // that it has would spread the overload.
            let is_progressing = now - node.read_at < ATTEMPT_TIMEOUT && !pending.is_local();
            if is_progressing && now - pending.sent_at < BACKLOG_TIMEOUT {
                self.queries
                    .entry(id)
                    .and_modify(|pending| pending.retry_at = now + ATTEMPT_TIMEOUT);
            } else {
                self.resend_query(id);
            }
        }
    }
}
