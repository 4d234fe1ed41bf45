//! Decodes the bytes of a connection, and routes the messages. These methods of [`Core`] have their
//! own file because they are the only ones that know the wire format.

use std::time::Duration;

use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, LedgerResponse, decode_messages,
};
use leasehold_protocol::{Error, Time};
use smallvec::SmallVec;

use crate::context::Context;
use crate::handle::Handle;
use crate::ledger::Source;
use crate::network::Frame;
use crate::{ConnectionId, Core};

impl Core {
    /// Takes the next bytes of `connection`. They need not end at a frame boundary.
    pub fn handle_input(&mut self, now: Time, connection: ConnectionId, bytes: &[u8]) {
        self.run_at(now, |core| {
            let Some(mut buffer) = core.context.environment.network.take_input(connection) else {
                return;
            };
            let source = core.context.ledger.find_source(&core.context.environment, connection);
            let result = if buffer.is_empty() {
                core.handle_frames(connection, source, bytes)
                    .map(|length| buffer.extend_from_slice(&bytes[length..]))
            } else {
                buffer.extend_from_slice(bytes);
                let result = core.handle_frames(connection, source, &buffer);
                result.map(|length| drop(buffer.drain(..length)))
            };
            if let Err(error) = result {
                return core.fail_connection(connection, error.to_string());
            }
            let Context { environment, ledger, executors, relays, .. } = &mut core.context;
            let is_download = environment.network.restore_input(connection, buffer, now);
            if let Some(source) = source {
                ledger.observe_input(source);
            } else if let Some(link) = executors.links.get_mut(connection) {
                link.observe_input(environment, is_download);
            } else {
                relays.observe_input(connection);
            }
        });
    }

    /// Reports that `connection` failed to open, or ended.
    pub fn handle_disconnect(&mut self, now: Time, connection: ConnectionId, reason: String) {
        self.run_at(now, |core| core.fail_connection(connection, reason));
    }

    pub(crate) fn fail_connection(&mut self, connection: ConnectionId, reason: String) {
        if let Some(id) = self.context.relays.get_handle(connection) {
            return self.handles[id].handle_relay_failure(&mut self.context, connection, reason);
        }
        let Context { environment, ledger, executors, .. } = &mut self.context;
        match ledger.find_source(environment, connection) {
            Some(source) => ledger.drop_connection(environment, source, &reason),
            None => {
                executors.observe_failure(environment.now, connection, reason);
                self.close_link(connection);
            }
        }
    }

    pub(crate) fn close_link(&mut self, connection: ConnectionId) {
        let Context { environment, executors, .. } = &mut self.context;
        if let Some(link) = executors.remove_link(&mut environment.network, connection) {
            link.iter_handles().for_each(|id| self.handles[id].reopen_channel(&mut self.context));
        }
    }

    /// Handles the complete frames of `input`, and returns their total length. `source` is `None`
    /// for an executor or a relay.
    fn handle_frames(
        &mut self,
        connection: ConnectionId,
        source: Option<Source>,
        input: &[u8],
    ) -> Result<usize, Error> {
        let mut rest = input;
        while let Some(frame) =
            self.context.environment.network.take_frame(connection, &mut rest)?
        {
            let Context { environment, ledger, relays, .. } = &mut self.context;
            match (frame, source) {
                (Frame::Hello(Ok(())), Some(source)) => ledger.handle_hello(environment, source),
                (Frame::Hello(Err(error)), Some(source)) => {
                    if ledger.handle_incompatible_node(environment, source, &error) {
                        let handles = self.handles.values_mut();
                        handles.for_each(|handle| handle.abort(&mut self.context, &error));
                    }
                    return Err(error);
                }
                (Frame::Hello(Err(error)), None) if relays.get_handle(connection).is_some() => {
                    // Only the voters can tell whether the chain was restored, or this relay is wrong.
                    ledger.request_addresses(environment, true);
                    return Err(error);
                }
                (Frame::Hello(result), None) => result?,
                (Frame::Messages(payload), Some(source)) => {
                    for response in decode_messages(payload) {
                        match response? {
                            LedgerResponse::PublicAddresses(addresses) => {
                                relays.set_discovered_addresses(addresses.relays);
                                ledger.handle_archive_addresses(environment, addresses.archives);
                            }
                            response => ledger.handle_response(environment, source, response),
                        }
                    }
                }
                (Frame::Messages(payload), None) if relays.get_handle(connection).is_some() => {
                    for response in decode_messages(payload) {
                        if let Some(id) = self.context.relays.get_handle(connection) {
                            self.handles[id].handle_relay_response(
                                &mut self.context,
                                connection,
                                response?,
                            );
                        }
                    }
                }
                (Frame::Messages(payload), None) => {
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
        let Context { environment, ledger, executors, .. } = &mut self.context;
        let Some(link) = executors.links.get_mut(connection) else { return Ok(()) };
        let now = environment.now;
        let channel = match response {
            ExecutorResponse::Heartbeat {
                lease,
                height,
                is_suspended,
                received_bytes,
                idle_ms,
            } => {
                executors.observe_heartbeat(
                    environment,
                    connection,
                    (lease, is_suspended),
                    (received_bytes, Duration::from_millis(idle_ms.into())),
                );
                ledger.nodes.raise_height(now, height);
                return Ok(());
            }
            ExecutorResponse::Disconnect(error) => return Err(*error),
            ExecutorResponse::Replicated(_) => return Ok(()),
            ExecutorResponse::EchoRequest(number) => {
                link.send_request(&mut environment.network, &ExecutorRequest::Echo(number));
                return Ok(());
            }
            ExecutorResponse::PingRequest => {
                link.send_ping(&mut environment.network);
                return Ok(());
            }
            ExecutorResponse::Promoted { group, term, lease } => {
                executors.observe_promotion(group, term);
                for handle in self.handles.values_mut().filter(|handle| handle.is_member(group)) {
                    handle.follow_primary(&mut self.context, (group, term), lease);
                }
                return Ok(());
            }
            ExecutorResponse::Committed { channel, .. }
            | ExecutorResponse::Standby { channel, .. }
            | ExecutorResponse::SwitchPlanned { channel }
            | ExecutorResponse::TokenRenewed { channel, .. }
            | ExecutorResponse::SlotsReset { channel, .. }
            | ExecutorResponse::Replied { channel, .. }
            | ExecutorResponse::Presence { channel, .. }
            | ExecutorResponse::Message { channel, .. }
            | ExecutorResponse::Update { channel, .. } => channel,
            ExecutorResponse::Opened { channel, .. } => {
                link.observe_opened(&mut environment.network, channel);
                channel
            }
            ExecutorResponse::Applied { channel, .. }
            | ExecutorResponse::Rejected { channel, .. }
            | ExecutorResponse::Snapshot { channel, .. }
            | ExecutorResponse::MessageAnswered { channel, .. }
            | ExecutorResponse::Closed { channel, .. } => {
                link.observe_answer(now, channel);
                channel
            }
        };
        let is_last = matches!(response, ExecutorResponse::Closed { .. });
        if let Some(id) = link.get_handle(channel) {
            self.handles[id].handle_response(&mut self.context, response);
        }
        if is_last && let Some(link) = self.context.executors.links.get_mut(connection) {
            link.free_channel(channel);
        }
        Ok(())
    }
}
