//! Watches. Every height has a block, so silence means that the node has failed or is cut off.

use std::time::Duration;

use leasehold_protocol::limits::MAX_TRANSACTION_BYTES;
use leasehold_protocol::wire::{LedgerRequest, RequestId, decode_value};
use leasehold_protocol::{Error, Height, NodeIndex, Time, WatchDecoder, WatchFilter, check_limit};

use super::{Nodes, OVERLOAD_SCHEDULE, Pool, UNAVAILABLE_SCHEDULE, collect_ids};
use crate::backoff::Backoff;
use crate::environment::Environment;
use crate::reply::Reply;
use crate::{Credential, SortedMap};

/// It doubles up to twice while a watch gets no block, since the round trip may be longer.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(1200);
/// Between the parts of a large block, which another node would have to send from its start.
const PART_TIMEOUT: Duration = BLOCK_TIMEOUT.saturating_mul(4);
/// A watch fails once the nodes have had no room for it for this long.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// A smaller part that completes no block is a snapshot, or has mostly hidden keys.
const MIN_LARGE_PART_BYTES: usize = 16 * 1024;

struct Watch {
    request: RequestId,
    filter: WatchFilter,
    credential: Option<Credential>,
    /// The last delivered block.
    height: Height,
    /// Until the first block, the greatest height to which `Unauthorized` may raise `height`.
    max_start: Height,
    node: Option<NodeIndex>,
    /// It was sending a large block, so it keeps that one for longer than the other nodes do.
    retaining_node: Option<NodeIndex>,
    /// The last refusal was `Gap`.
    has_gap: bool,
    retry_at: Time,
    /// The refusals since the last block.
    refusal_count: usize,
    /// The timeouts since the last block.
    timeout_count: u32,
    /// The time of the first `Overloaded` since a node last accepted the watch.
    overload_time: Option<Time>,
    backoff: Backoff,
    decoder: WatchDecoder,
}

#[derive(Default)]
pub(super) struct Watches {
    /// Keyed by the ID on the wire, which changes with each node.
    active: SortedMap<RequestId, Box<Watch>>,
}

impl Watches {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn start_watch(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        filter: WatchFilter,
        credential: Option<Credential>,
        (height, max_start): (Height, Height),
    ) -> RequestId {
        let request = environment.allocate_request_id();
        if let WatchFilter::Prefix(prefix) = &filter
            && let Err(error) =
                check_limit("the prefix's size in bytes", prefix.len(), MAX_TRANSACTION_BYTES)
        {
            environment.fail_request(request, error);
            return request;
        }
        let (retry_at, backoff) = (environment.now, Backoff::default());
        let watch = Watch {
            request,
            filter,
            credential,
            height,
            max_start,
            node: None,
            retaining_node: None,
            has_gap: false,
            retry_at,
            refusal_count: 0,
            timeout_count: 0,
            overload_time: None,
            backoff,
            decoder: WatchDecoder::default(),
        };
        self.send_watch(environment, nodes, Box::new(watch));
        request
    }

    pub fn stop_watch(&mut self, environment: &mut Environment, nodes: &Nodes, request: RequestId) {
        for id in collect_ids(&self.active, |watch| watch.request == request) {
            self.remove_watch(environment, nodes, id);
        }
    }

    pub fn fail_watches(&mut self, environment: &mut Environment, nodes: &Nodes, error: &Error) {
        for id in collect_ids(&self.active, |_| true) {
            if let Some(watch) = self.remove_watch(environment, nodes, id) {
                environment.fail_request(watch.request, error.clone());
            }
        }
    }

    pub fn handle_part(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        part: &[u8],
    ) {
        let Some(watch) = self.active.get_mut(&id) else { return };
        let block = match decode_value(part).and_then(|part| watch.decoder.decode_part(part)) {
            Ok(Some(block)) => block,
            // The connection's other watches wait behind the parts of a large block.
            Ok(None) if part.len() >= MIN_LARGE_PART_BYTES => {
                let (node, retry_at) = (watch.node, environment.now + PART_TIMEOUT);
                for watch in self.active.values_mut().filter(|watch| watch.node == node) {
                    (watch.retry_at, watch.refusal_count) = (watch.retry_at.max(retry_at), 0);
                    watch.retaining_node = node;
                }
                return;
            }
            Ok(None) => return watch.retry_at = environment.now + BLOCK_TIMEOUT,
            Err(_) => return self.restart_watch(environment, nodes, id),
        };
        if block.height == watch.height + 1 {
            (watch.height, watch.max_start, watch.refusal_count) = (block.height, block.height, 0);
            (watch.timeout_count, watch.overload_time) = (0, None);
            (watch.retry_at, watch.backoff) = (environment.now + BLOCK_TIMEOUT, Backoff::default());
            environment.replies.push_back((watch.request, Ok(Reply::Block(block))));
        } else if block.height > watch.height {
            self.restart_watch(environment, nodes, id);
        }
    }

    pub fn handle_refusal(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        id: RequestId,
        error: Error,
    ) {
        let Some(mut watch) = self.active.remove(&id) else { return };
        let now = environment.now;
        watch.refusal_count += 1;
        watch.has_gap = matches!(error, Error::Gap { .. });
        watch.retaining_node.take_if(|&mut node| watch.has_gap && watch.node == Some(node));
        match error {
            // A node that has just restarted retains fewer blocks than the others.
            Error::Gap { .. } if watch.refusal_count < nodes.get_indexes(Pool::Ledger).len() => {}
            Error::Overloaded { retry_after_ms, .. }
                if now - *watch.overload_time.get_or_insert(now) < OVERLOAD_TIMEOUT =>
            {
                watch.backoff.start_delay(environment, OVERLOAD_SCHEDULE, retry_after_ms);
            }
            Error::Unavailable(_) | Error::NotLeader { .. } | Error::SlowConsumer => {
                watch.backoff.start_delay(environment, UNAVAILABLE_SCHEDULE, 0);
            }
            // The token was signed at an outdated height.
            Error::Expired { height, .. }
                if matches!(watch.credential, Some(Credential::Owner(_))) =>
            {
                nodes.raise_height(environment.now, height);
                return self.send_watch(environment, nodes, watch);
            }
            // One block at a time, since each of them may have a write that followed the call.
            Error::Unauthorized(_) if watch.height < watch.max_start => {
                (watch.height, watch.refusal_count) = (watch.height + 1, 0);
                return self.send_watch(environment, nodes, watch);
            }
            error => return environment.fail_request(watch.request, error),
        }
        (watch.node, watch.retry_at) = (None, watch.backoff.get_due_time());
        self.active.insert(id, watch);
    }

    pub fn redirect_watches(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        node: NodeIndex,
    ) {
        for id in collect_ids(&self.active, |watch| watch.node == Some(node)) {
            self.restart_watch(environment, nodes, id);
        }
    }

    pub fn extend_timeouts(&mut self, duration: Duration) {
        let watches = self.active.values_mut().filter(|watch| watch.node.is_some());
        watches.for_each(|watch| watch.retry_at += duration);
    }

    pub fn check_timeouts(&mut self, environment: &mut Environment, nodes: &mut Nodes) {
        let (now, mut has_repeated_timeout) = (environment.now, false);
        for id in collect_ids(&self.active, |watch| now >= watch.retry_at) {
            if let Some(watch) = self.active.get_mut(&id).filter(|watch| watch.node.is_some()) {
                (watch.timeout_count, watch.overload_time) = (watch.timeout_count + 1, None);
                has_repeated_timeout |= watch.timeout_count > 1;
            }
            self.restart_watch(environment, nodes, id);
        }
        // Trying one node per timeout could outlast the retained blocks. Suspect nodes are probed
        // in parallel, so the next timeout moves the watch to one that has answered.
        if has_repeated_timeout {
            for node in 0..nodes.get_indexes(Pool::Ledger).end as NodeIndex {
                if !self.active.values().any(|watch| watch.node == Some(node)) {
                    nodes.set_suspect(node, true);
                }
            }
        }
    }

    fn send_watch(
        &mut self,
        environment: &mut Environment,
        nodes: &mut Nodes,
        mut watch: Box<Watch>,
    ) {
        let id = environment.allocate_request_id();
        // That node gets one attempt for each gap, although a timeout has made it suspect.
        let retaining_node = watch.retaining_node.filter(|_| std::mem::take(&mut watch.has_gap));
        let node = retaining_node.or_else(|| nodes.choose_node(environment.now, Pool::Ledger));
        (watch.node, watch.retry_at) = (None, environment.now);
        watch.decoder = WatchDecoder::default();
        if let Some(connection) = node.and_then(|node| nodes.connect_node(environment, node)) {
            nodes.authenticate_request(environment, connection, watch.credential.as_ref());
            let (filter, after_height) = (watch.filter.clone(), Some(watch.height));
            environment
                .network
                .send(connection, &LedgerRequest::Watch { id, filter, after_height });
            (watch.node, watch.retry_at) =
                (node, environment.now + BLOCK_TIMEOUT * (1 << watch.timeout_count.min(2)));
        }
        self.active.insert(id, watch);
    }

    fn remove_watch(
        &mut self,
        environment: &mut Environment,
        nodes: &Nodes,
        id: RequestId,
    ) -> Option<Box<Watch>> {
        let watch = self.active.remove(&id)?;
        if let Some(connection) = watch.node.and_then(|node| nodes.get_connection(node)) {
            environment.network.send(connection, &LedgerRequest::Cancel { id });
        }
        Some(watch)
    }

    fn restart_watch(&mut self, environment: &mut Environment, nodes: &mut Nodes, id: RequestId) {
        if let Some(watch) = self.remove_watch(environment, nodes, id) {
            if let Some(node) = watch.node {
                nodes.set_suspect(node, true);
            }
            self.send_watch(environment, nodes, watch);
        }
    }
}
