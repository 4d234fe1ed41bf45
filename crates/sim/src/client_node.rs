//! A client process: the real SDK core on simulated connections, with a workload on top.

use std::collections::BTreeMap;

use leasehold_client_core::{self as core, Action, AddressScope, Core, CoreConfig, Peer};
use leasehold_protocol::Time;
use leasehold_protocol::wire::{
    Hello, LedgerRequest, append_frame, append_value, decode_messages, take_frame,
};
use rand::Rng;

use crate::cluster::{EXECUTORS, ProcessIndex, parse_address};
use crate::context::Context;
use crate::genesis::CHAIN_ID;
use crate::network::{ConnectionId, Payload, Side};
use crate::workload::Workload;

struct Link {
    id: core::ConnectionId,
    server: ProcessIndex,
    /// The simulated handshake replaces the first frame.
    has_skipped_hello: bool,
    /// The bytes of the next frame that have arrived in segments.
    received_bytes: usize,
}

pub struct ClientNode {
    process: ProcessIndex,
    pub workload: Workload,
    links: BTreeMap<ConnectionId, Link>,
}

impl ClientNode {
    pub fn start(context: &mut Context, process: ProcessIndex, now: Time) -> Self {
        let config = CoreConfig {
            chain_id: CHAIN_ID,
            node_count: context.cluster.ledger_nodes.len(),
            archive_count: 0,
            connections_per_executor: context.rng.random_range(1..=2),
            seed: context.rng.random(),
        };
        let mut core = Core::new(config, now);
        if context.cluster.uses_balancer(process) {
            core.set_address_scope(AddressScope::Proxy);
        }
        let workload = Workload::new(context, process, core);
        Self { process, workload, links: BTreeMap::new() }
    }

    pub fn get_deadline(&self) -> Time {
        self.workload.core.get_deadline()
    }

    pub fn handle_timeout(&mut self, context: &mut Context, now: Time) {
        self.workload.core.handle_timeout(now);
        self.workload.handle_results(context, None, &[]);
        self.workload.take_step(context, now);
    }

    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        now: Time,
        connection: ConnectionId,
        payload: Payload,
    ) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let (id, server) = (link.id, link.server);
        let (mut input, mut frame) = (Vec::new(), Vec::new());
        match payload {
            Payload::Accept(nonce) => append_frame(&mut input, |output| {
                output.extend(Hello { chain_id: CHAIN_ID, nonce }.encode());
            }),
            Payload::Response(response) => {
                context.write_trace(self.process, format_args!("<- c{connection} {response:?}"));
                append_frame(&mut input, |output| append_value(output, &response));
            }
            Payload::Frame(bytes) => {
                append_frame(&mut input, |output| output.extend(&bytes));
                frame = bytes;
            }
            Payload::Segment(segment) => {
                link.received_bytes += segment.len();
                return self.workload.core.handle_input(now, id, &segment);
            }
            Payload::Close => {
                self.links.remove(&connection);
                return self.workload.core.handle_disconnect(now, id, "closed".to_owned());
            }
            Payload::Connect | Payload::Request(_) => unreachable!("a client is not a server"),
        }
        input.drain(..std::mem::take(&mut link.received_bytes));
        let (first, second) = input.split_at(context.rng.random_range(0..input.len()));
        self.workload.core.handle_input(now, id, first);
        self.workload.core.handle_input(now, id, second);
        self.workload.handle_results(context, Some(server), &frame);
    }

    pub fn flush_outputs(&mut self, context: &mut Context) {
        self.workload.handle_results(context, None, &[]);
        while let Some(action) = self.workload.core.poll_action() {
            match action {
                Action::Connect(id, peer) => {
                    let server = match peer {
                        Peer::Ledger(_) if context.cluster.uses_balancer(self.process) => {
                            context.rng.random_range(context.cluster.ledger_nodes.clone())
                        }
                        Peer::Ledger(node) => node.into(),
                        Peer::Executor { address, .. }
                        | Peer::Relay(address)
                        | Peer::Archive(address) => parse_address(&address),
                    };
                    let connection = context.open_connection(self.process, server);
                    context.write_trace(self.process, format_args!("c{connection} to p{server}"));
                    self.links.insert(
                        connection,
                        Link { id, server, has_skipped_hello: false, received_bytes: 0 },
                    );
                }
                Action::Transmit(id) => self.transmit_output(context, id),
                Action::Disconnect(id) => {
                    for (connection, _) in self.links.extract_if(.., |_, link| link.id == id) {
                        context.close_connection(connection, Side::Client);
                    }
                }
            }
        }
    }

    fn transmit_output(&mut self, context: &mut Context, id: core::ConnectionId) {
        let Some((&connection, link)) = self.links.iter_mut().find(|(_, link)| link.id == id)
        else {
            return;
        };
        let mut output = Vec::new();
        self.workload.core.take_output(id, &mut output);
        let mut remaining = &output[..];
        while let Some(frame) = take_frame(&mut remaining, usize::MAX).expect("it has no limit") {
            if !std::mem::replace(&mut link.has_skipped_hello, true) {
                continue;
            }
            if EXECUTORS.contains(&link.server) {
                context.send_payload(connection, Side::Client, Payload::Frame(frame.to_vec()));
                continue;
            }
            for request in decode_messages(frame) {
                let request = request.expect("the SDK sends valid requests");
                if let LedgerRequest::Relay { .. } = request {
                    context.increment_counter("client.relayed");
                }
                context.write_trace(self.process, format_args!("-> c{connection} {request:?}"));
                context.send_payload(connection, Side::Client, Payload::Request(request));
            }
        }
    }
}
