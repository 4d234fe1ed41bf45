//! Decodes the bytes of a connection, and routes the messages.

use leasehold_protocol::wire::{ExecutorRequest, ExecutorResponse, decode_messages};
use leasehold_protocol::{Error, Time};
use smallvec::SmallVec;

use super::handle::Handle;
use super::network::clear_buffer;
use super::{ConnectionId, Core};

impl Core {
    /// Takes the next bytes of `connection`. They need not end at a frame boundary.
    pub fn handle_input(&mut self, now: Time, connection: ConnectionId, bytes: &[u8]) {
        self.run_at(now, |core| {
            let Some(mut buffer) = core.context.ledger.network.take_input(connection) else {
                return;
            };
            let result = if buffer.is_empty() {
                core.handle_frames(connection, bytes)
                    .map(|length| buffer.extend_from_slice(&bytes[length..]))
            } else {
                buffer.extend_from_slice(bytes);
                core.handle_frames(connection, &buffer).map(|length| drop(buffer.drain(..length)))
            };
            if buffer.is_empty() {
                clear_buffer(&mut buffer);
            }
            core.context.ledger.network.restore_input(connection, buffer);
            if let Some(link) = core.context.executors.links.get_mut(connection) {
                link.observe_input(now);
            }
            if let Err(error) = result {
                core.drop_connection(connection, error.to_string());
            }
        });
    }

    /// Reports that `connection` failed to open, or ended.
    pub fn handle_disconnect(&mut self, now: Time, connection: ConnectionId, reason: String) {
        self.run_at(now, |core| core.drop_connection(connection, reason));
    }

    fn drop_connection(&mut self, connection: ConnectionId, reason: String) {
        match self.context.ledger.network.get_node(connection) {
            Some(node) => self.context.ledger.drop_connection(node, reason),
            None => self.drop_link(connection),
        }
    }

    pub(super) fn drop_link(&mut self, connection: ConnectionId) {
        self.context.ledger.network.disconnect(connection);
        if let Some(link) = self.context.executors.links.remove(connection) {
            link.iter_handles().for_each(|id| self.handles[id].detach_channel(&mut self.context));
        }
    }

    /// Handles the complete frames of `input`, and returns their total length.
    fn handle_frames(&mut self, connection: ConnectionId, input: &[u8]) -> Result<usize, Error> {
        let node = self.context.ledger.network.get_node(connection);
        let mut rest = input;
        while let Some(payload) = self.context.ledger.network.take_payload(connection, &mut rest)? {
            match node {
                Some(node) if payload.is_empty() => self.context.ledger.handle_hello(node),
                Some(node) => {
                    for response in decode_messages(payload) {
                        self.context.ledger.handle_response(node, response?);
                    }
                }
                None => {
                    self.prefetch_handles(connection, payload);
                    for response in decode_messages(payload) {
                        self.handle_executor_response(connection, response?)?;
                    }
                }
            }
        }
        Ok(input.len() - rest.len())
    }

    /// Overlaps the cache misses of the notices with which `payload` begins.
    fn prefetch_handles(&self, connection: ConnectionId, payload: &[u8]) {
        let Some(link) = self.context.executors.links.get(connection) else { return };
        let channels = decode_messages(payload).map_while(|response| match response {
            Ok(
                ExecutorResponse::Applied { channel, .. }
                | ExecutorResponse::Committed { channel, .. },
            ) => Some(channel),
            _ => None,
        });
        let ids: SmallVec<[_; 64]> =
            channels.filter_map(|channel| link.get_handle(channel)).collect();
        ids.into_iter().filter_map(|id| self.handles.get(id)).for_each(Handle::prefetch_pipeline);
    }

    #[inline]
    fn handle_executor_response(
        &mut self,
        connection: ConnectionId,
        response: ExecutorResponse<'_>,
    ) -> Result<(), Error> {
        let context = &mut self.context;
        let Some(link) = context.executors.links.get_mut(connection) else { return Ok(()) };
        let channel = match response {
            ExecutorResponse::Heartbeat { lease, height, is_suspended, .. } => {
                link.observe_heartbeat(lease, is_suspended);
                context.ledger.height = context.ledger.height.max(height);
                return Ok(());
            }
            ExecutorResponse::Disconnect(error) => return Err(*error),
            ExecutorResponse::Committed { channel, .. }
            | ExecutorResponse::Update { channel, .. } => channel,
            ExecutorResponse::Applied { channel, .. }
            | ExecutorResponse::Rejected { channel, .. }
            | ExecutorResponse::Opened { channel, .. }
            | ExecutorResponse::Snapshot { channel, .. }
            | ExecutorResponse::Closed { channel, .. } => {
                link.observe_answer();
                link.coalescer.record_answer(context.ledger.now, channel);
                channel
            }
        };
        let handle = link.get_handle(channel).map(|id| &mut self.handles[id]);
        match (response, handle) {
            (ExecutorResponse::Applied { number, sequence, .. }, Some(handle)) => {
                handle.handle_applied(context, number, sequence);
            }
            (ExecutorResponse::Committed { watermark, .. }, Some(handle)) => {
                handle.handle_watermark(context, watermark);
            }
            (ExecutorResponse::Rejected { number, error, .. }, Some(handle)) => {
                handle.handle_rejected(context, number, *error);
            }
            (ExecutorResponse::Update { sequence, writes, .. }, Some(handle)) => {
                let cost = leasehold_protocol::wire::get_update_cost(writes);
                context
                    .ledger
                    .network
                    .send(connection, &ExecutorRequest::Consumed { channel, cost });
                handle.handle_update(context, sequence, writes);
            }
            (ExecutorResponse::Snapshot { snapshot, .. }, Some(handle)) => {
                handle.handle_snapshot(context, *snapshot);
            }
            (ExecutorResponse::Opened { opened, .. }, Some(handle)) => {
                handle.handle_opened(context, *opened)
            }
            (ExecutorResponse::Opened { .. }, None) if link.start_closing(channel) => {
                context.ledger.network.send(connection, &ExecutorRequest::Close { channel });
            }
            (ExecutorResponse::Closed { reason, .. }, handle) => {
                if let Some(handle) = handle {
                    handle.handle_closed(context, *reason);
                }
                if let Some(link) = context.executors.links.get_mut(connection) {
                    link.free_channel(channel);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
