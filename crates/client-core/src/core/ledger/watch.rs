//! Watches. Every height has a block, so silence means that the node has failed or is cut off.

use std::time::Duration;

use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Error, Height, NodeIndex, Time, WatchBlock, WatchFilter};

use super::{Ledger, Reply, collect_ids};

const BLOCK_TIMEOUT: Duration = Duration::from_millis(1200);

pub(super) struct Watch {
    request: RequestId,
    filter: WatchFilter,
    /// The last delivered block.
    height: Height,
    node: Option<NodeIndex>,
    retry_at: Time,
    /// The refusals since the last block.
    refusal_count: u32,
}

impl Ledger {
    pub fn start_watch(&mut self, filter: WatchFilter, height: Height) -> RequestId {
        let request = self.allocate_id();
        let watch =
            Watch { request, filter, height, node: None, retry_at: self.now, refusal_count: 0 };
        self.send_watch(watch);
        request
    }

    pub fn stop_watch(&mut self, request: RequestId) {
        for id in collect_ids(&self.watches, |watch| watch.request == request) {
            self.remove_watch(id);
        }
    }

    fn send_watch(&mut self, mut watch: Watch) {
        let (id, node) = (self.allocate_id(), self.choose_node());
        (watch.node, watch.retry_at) = (None, self.now);
        if let Some(connection) = node.and_then(|node| self.get_connection(node)) {
            let (filter, after_height) = (watch.filter.clone(), Some(watch.height));
            self.network.send(connection, &LedgerRequest::Watch { id, filter, after_height });
            (watch.node, watch.retry_at) = (node, self.now + BLOCK_TIMEOUT);
        }
        self.watches.insert(id, watch);
    }

    fn remove_watch(&mut self, id: RequestId) -> Option<Watch> {
        let watch = self.watches.remove(&id)?;
        if let Some(connection) =
            watch.node.and_then(|node| self.nodes[usize::from(node)].connection)
        {
            self.network.send(connection, &LedgerRequest::Cancel { id });
        }
        Some(watch)
    }

    fn restart_watch(&mut self, id: RequestId) {
        if let Some(watch) = self.remove_watch(id) {
            if let Some(node) = watch.node {
                self.nodes[usize::from(node)].is_suspect = true;
            }
            self.send_watch(watch);
        }
    }

    pub(super) fn handle_watch_block(&mut self, id: RequestId, block: WatchBlock) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        if block.height == watch.height + 1 {
            (watch.height, watch.refusal_count) = (block.height, 0);
            watch.retry_at = self.now + BLOCK_TIMEOUT;
            self.height = self.height.max(block.height);
            self.replies.push_back((watch.request, Ok(Reply::Block(block))));
        } else if block.height > watch.height {
            self.restart_watch(id);
        }
    }

    pub(super) fn handle_watch_refusal(&mut self, id: RequestId, error: Error) {
        let Some(mut watch) = self.watches.remove(&id) else { return };
        watch.refusal_count += 1;
        watch.retry_at = match error {
            // A node that has just restarted retains fewer blocks than the others.
            Error::Gap { .. } if (watch.refusal_count as usize) < self.nodes.len() => self.now,
            Error::Overloaded { retry_after_ms, .. } => {
                self.compute_retry_time(retry_after_ms, watch.refusal_count)
            }
            Error::Unavailable(_) | Error::NotLeader { .. } | Error::SlowConsumer => {
                self.compute_retry_time(0, watch.refusal_count.min(3))
            }
            error => return self.replies.push_back((watch.request, Err(error.into()))),
        };
        self.watches.insert(id, Watch { node: None, ..watch });
    }

    pub(super) fn redirect_watches(&mut self, node: NodeIndex) {
        for id in collect_ids(&self.watches, |watch| watch.node == Some(node)) {
            self.restart_watch(id);
        }
    }

    pub(super) fn check_watches(&mut self) {
        let now = self.now;
        for id in collect_ids(&self.watches, |watch| now >= watch.retry_at) {
            self.restart_watch(id);
        }
    }
}
