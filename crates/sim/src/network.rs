//! The simulated network.
//!
//! Ledger nodes exchange datagrams, which are lost, delayed, duplicated and reordered. All other
//! traffic is on ordered connections, which a partition stalls and a reset cuts, as with TCP.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use leasehold_consensus::Message;
use leasehold_protocol::Time;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, encode_value};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::bandwidth::Bandwidth;
use crate::cluster::{EXECUTORS, PROCESS_COUNT, ProcessIndex, VOTERS};
use crate::context::{Context, Input};
use crate::flows::{Flow, FlowMessage};
use crate::packet_filter::PacketFilter;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// That of Linux. A later acknowledgement reduces the congestion window to the unacknowledged segment.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub type ConnectionId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Client,
    Server,
}

impl Side {
    pub fn get_opposite(self) -> Self {
        if self == Self::Client { Self::Server } else { Self::Client }
    }
}

#[derive(Debug)]
pub enum Payload {
    Connect,
    /// The server's handshake, with its nonce.
    Accept([u8; 16]),
    Request(LedgerRequest),
    Response(LedgerResponse),
    /// Encoded messages between a client and an executor.
    Frame(Vec<u8>),
    /// The next bytes of a frame on a slow link. The whole payload follows its last segment.
    Segment(Vec<u8>),
    Close,
}

struct Endpoint {
    process: ProcessIndex,
    is_open: bool,
    /// Payloads on their way to this endpoint, with their arrival times.
    inbox: VecDeque<(Time, Payload)>,
    /// The `ledger_delay` of the last payload for this endpoint.
    last_delay: Duration,
    /// Its peer has had a retransmission timeout, and sends nothing new before this time.
    stalled_until: Time,
}

struct Connection {
    /// Indexed by `Side`.
    endpoints: [Endpoint; 2],
    is_established: bool,
    is_reset: bool,
    /// The bytes of the client's requests since it has had a limit.
    request_bytes: usize,
}

pub struct Network {
    /// The number of faults that block the link from the first process to the second.
    block_counts: [[u32; PROCESS_COUNT]; PROCESS_COUNT],
    latency_us: Range<u64>,
    /// The number of faults that make datagrams unreliable.
    pub loss_fault_count: u32,
    /// The number of faults that delay the connections of each process.
    pub delay_fault_counts: [u32; PROCESS_COUNT],
    /// Added to each message between an executor and a voter, in both directions.
    pub ledger_delay: Duration,
    /// `ledger_delay` also applies to TCP's handshake and acknowledgements, as without a proxy.
    pub delays_packets: bool,
    /// The longest delay of one message by a fault in `delay_fault_counts`.
    pub max_random_delay: Duration,
    /// The number of faults that congest each client's connections to the executors.
    pub congestion_fault_counts: [u32; PROCESS_COUNT],
    /// The number of faults that reduce the credits for each executor to 0, as an overload does.
    pub credit_fault_counts: [u32; PROCESS_COUNT],
    /// Each executor whose path closes a connection to a voter, after this many bytes of requests.
    pub connection_limits: Vec<(ProcessIndex, usize)>,
    pub bandwidth: Bandwidth,
    pub packet_filter: PacketFilter,
    connections: BTreeMap<ConnectionId, Connection>,
    connection_count: u64,
}

impl Network {
    pub fn new(rng: &mut SmallRng) -> Self {
        let latency_us = [50..300, 200..3_000, 15_000..25_000][rng.random_range(0..3)].clone();
        Self {
            block_counts: [[0; PROCESS_COUNT]; PROCESS_COUNT],
            latency_us,
            loss_fault_count: 0,
            delay_fault_counts: [0; PROCESS_COUNT],
            ledger_delay: Duration::ZERO,
            delays_packets: false,
            max_random_delay: Duration::from_millis(2500),
            congestion_fault_counts: [0; PROCESS_COUNT],
            credit_fault_counts: [0; PROCESS_COUNT],
            connection_limits: Vec::new(),
            bandwidth: Bandwidth::default(),
            packet_filter: PacketFilter::new(),
            connections: BTreeMap::new(),
            connection_count: 0,
        }
    }

    pub fn is_blocked(&self, from: ProcessIndex, to: ProcessIndex) -> bool {
        self.block_counts[from][to] > 0
    }

    pub fn are_connected(&self, first: ProcessIndex, second: ProcessIndex) -> bool {
        !self.is_blocked(first, second) && !self.is_blocked(second, first)
    }

    pub fn block_link(&mut self, from: ProcessIndex, to: ProcessIndex) {
        self.block_counts[from][to] += 1;
    }

    pub fn find_connection_limit(&self, executor: ProcessIndex) -> Option<usize> {
        let limits = self.connection_limits.iter().filter(|limit| limit.0 == executor);
        limits.map(|&(_, max_bytes)| max_bytes).min()
    }

    /// Returns the delay of a payload between an executor and a voter.
    fn compute_ledger_delay(
        &mut self,
        id: ConnectionId,
        sender: Side,
        payload: &Payload,
        now: Time,
    ) -> Duration {
        let delay = self.ledger_delay;
        let Some(connection) = self.connections.get_mut(&id).filter(|_| self.delays_packets) else {
            return delay;
        };
        if matches!(payload, Payload::Connect) {
            return 3 * delay;
        }
        let receiver = &mut connection.endpoints[sender.get_opposite() as usize];
        let stall = receiver.stalled_until - now;
        if 2 * delay
            > 2 * std::mem::replace(&mut receiver.last_delay, delay) + MIN_RETRANSMISSION_TIMEOUT
        {
            receiver.stalled_until = now + 2 * delay;
        }
        stall + delay
    }

    /// Whether this end of the connection still receives.
    pub fn is_open(&self, id: ConnectionId, side: Side) -> bool {
        self.connections
            .get(&id)
            .is_some_and(|it| !it.is_reset && it.endpoints[side as usize].is_open)
    }

    /// Lists the endpoints that `process` has open.
    fn list_endpoints(&self, process: ProcessIndex) -> Vec<(ConnectionId, Side)> {
        let endpoints = self.connections.iter().flat_map(|(id, connection)| {
            [Side::Client, Side::Server]
                .map(|side| (*id, side, &connection.endpoints[side as usize]))
        });
        endpoints
            .filter(|(.., endpoint)| endpoint.process == process && endpoint.is_open)
            .map(|(id, side, _)| (id, side))
            .collect()
    }
}

impl Context {
    pub fn unblock_link(&mut self, from: ProcessIndex, to: ProcessIndex) {
        self.network.block_counts[from][to] -= 1;
        if !self.network.is_blocked(from, to) {
            for (id, side) in self.network.list_endpoints(to) {
                let time = self.now + self.draw_duration(0..100_000);
                self.schedule_input(time, to, Input::Stream(id, side));
            }
        }
    }

    pub(crate) fn draw_latency(&mut self) -> Duration {
        self.draw_duration(self.network.latency_us.clone())
    }

    /// A queueing delay, and a retransmission timeout that doubles with each loss.
    fn draw_congestion_delay(&mut self) -> Duration {
        let loss_count = (0..5).take_while(|_| self.rng.random_ratio(1, 6)).count();
        self.draw_duration(50_000..250_000) + Duration::from_millis(400) * ((1 << loss_count) - 1)
    }

    pub fn send_datagram(&mut self, from: ProcessIndex, to: ProcessIndex, message: Message) {
        if !self.network.is_blocked(from, to) {
            let flow = Flow::Peer { from, to, is_bulk: message.is_bulk() };
            self.send_message(flow, [from, to], FlowMessage::Peer(message));
        }
    }

    /// Delivers a datagram that has left its sender, after the network's latency.
    pub(crate) fn transmit_datagram(
        &mut self,
        from: ProcessIndex,
        to: ProcessIndex,
        message: Message,
    ) {
        if self.network.is_blocked(from, to) {
            return;
        }
        let mut time = self.now + self.draw_latency();
        if self.network.loss_fault_count > 0 {
            match self.rng.random_range(0..10) {
                0 | 1 => {
                    if message.is_forwarded() {
                        self.write_trace(from, format_args!("lost to {to}: {:?}", message.body));
                    }
                    return self.increment_counter("network.loss");
                }
                2 => {
                    self.increment_counter("network.duplicate");
                    let copy_time = time + self.draw_duration(0..5_000_000);
                    let message = Box::new(message.clone());
                    self.schedule_input(copy_time, to, Input::Datagram { from, message });
                }
                3 => {
                    self.increment_counter("network.reorder");
                    let max_us = if self.rng.random_ratio(1, 4) { 8_000_000 } else { 300_000 };
                    time += self.draw_duration(0..max_us);
                }
                _ => {}
            }
        }
        self.schedule_input(time, to, Input::Datagram { from, message: Box::new(message) });
    }

    pub fn open_connection(&mut self, client: ProcessIndex, server: ProcessIndex) -> ConnectionId {
        self.network.connection_count += 1;
        let id = self.network.connection_count;
        let endpoints = [client, server].map(|process| Endpoint {
            process,
            is_open: true,
            inbox: VecDeque::new(),
            last_delay: self.network.ledger_delay,
            stalled_until: Time::ZERO,
        });
        let connection =
            Connection { endpoints, is_established: false, is_reset: false, request_bytes: 0 };
        self.network.connections.insert(id, connection);
        self.send_payload(id, Side::Client, Payload::Connect);
        // The timeout covers only TCP's handshake, so `Hello` has another round trip.
        let hello_time = 2 * self.network.ledger_delay * self.network.delays_packets.into();
        self.schedule_input(
            self.now + CONNECT_TIMEOUT + hello_time,
            client,
            Input::ConnectTimeout(id),
        );
        id
    }

    /// Returns whether the client is still waiting for the server's handshake.
    pub fn is_connecting(&self, id: ConnectionId) -> bool {
        (self.network.connections.get(&id))
            .is_some_and(|it| !it.is_established && it.endpoints[Side::Client as usize].is_open)
    }

    pub fn send_payload(&mut self, id: ConnectionId, sender: Side, payload: Payload) {
        let Some(connection) = self.network.connections.get(&id) else { return };
        let sides = [sender, sender.get_opposite()];
        let processes = sides.map(|side| connection.endpoints[side as usize].process);
        let flow = Flow::Stream { connection: id, side: sender, sender: processes[0] };
        self.send_message(flow, processes, FlowMessage::Stream(payload));
    }

    /// Delivers a payload that has left its sender, after the network's latency.
    pub(crate) fn transmit_payload(&mut self, id: ConnectionId, sender: Side, payload: Payload) {
        let Some(connection) = self.network.connections.get(&id).filter(|it| !it.is_reset) else {
            return;
        };
        let delay_fault_counts = &self.network.delay_fault_counts;
        let is_delayed = connection.endpoints.iter().any(|end| delay_fault_counts[end.process] > 0);
        let [client, server] = connection.endpoints.each_ref().map(|end| end.process);
        let mut time = self.now + self.draw_latency();
        if self.network.congestion_fault_counts[client] > 0 && EXECUTORS.contains(&server) {
            time += self.draw_congestion_delay();
        }
        if EXECUTORS.contains(&client) && VOTERS.contains(&server) {
            time += self.network.compute_ledger_delay(id, sender, &payload, self.now);
        }
        if is_delayed && !matches!(payload, Payload::Segment(_)) && self.rng.random_ratio(1, 4) {
            self.increment_counter("network.stream_delay");
            time += self.draw_duration(0..self.network.max_random_delay.as_micros() as u64);
            for pair @ [delayed, _] in [[client, server], [server, client]] {
                if EXECUTORS.contains(&client)
                    && EXECUTORS.contains(&server)
                    && self.network.delay_fault_counts[delayed] > 0
                {
                    self.checker.failovers.record_stream_delay(pair, self.now..time);
                }
            }
        }
        if let Payload::Request(request) = &payload
            && let Some(max_bytes) = self.network.find_connection_limit(client)
            && let Some(connection) = self.network.connections.get_mut(&id)
        {
            connection.request_bytes += encode_value(request).len();
            if connection.request_bytes > max_bytes {
                connection.is_reset = true;
                self.increment_counter("network.connection_limit_reached");
                self.push_payload(id, Side::Client, time, Payload::Close);
                return self.push_payload(id, Side::Server, time, Payload::Close);
            }
        }
        self.push_payload(id, sender.get_opposite(), time, payload);
    }

    fn push_payload(&mut self, id: ConnectionId, receiver: Side, time: Time, payload: Payload) {
        let Some(connection) = self.network.connections.get_mut(&id) else { return };
        let endpoint = &mut connection.endpoints[receiver as usize];
        if endpoint.is_open {
            let time = endpoint.inbox.back().map_or(time, |last| last.0.max(time));
            endpoint.inbox.push_back((time, payload));
            let process = endpoint.process;
            self.schedule_input(time, process, Input::Stream(id, receiver));
        }
    }

    pub fn receive_payload(&mut self, id: ConnectionId, side: Side) -> Option<Payload> {
        let connection = self.network.connections.get_mut(&id)?;
        let from = connection.endpoints[side.get_opposite() as usize].process;
        let endpoint = &mut connection.endpoints[side as usize];
        if self.network.block_counts[from][endpoint.process] > 0 {
            return None;
        }
        let (_, payload) = endpoint.inbox.pop_front_if(|(time, _)| *time <= self.now)?;
        connection.is_established |= matches!(payload, Payload::Accept(_));
        if matches!(payload, Payload::Close) {
            self.close_connection(id, side);
        }
        Some(payload)
    }

    /// What `side` has already sent still arrives.
    pub fn close_connection(&mut self, id: ConnectionId, side: Side) {
        let Some(connection) = self.network.connections.get_mut(&id) else { return };
        let endpoint = &mut connection.endpoints[side as usize];
        let was_open = std::mem::replace(&mut endpoint.is_open, false);
        endpoint.inbox.clear();
        if connection.endpoints.iter().all(|endpoint| !endpoint.is_open) {
            self.network.connections.remove(&id);
        } else if was_open {
            self.send_payload(id, side, Payload::Close);
        }
    }

    pub fn close_all_connections(&mut self, process: ProcessIndex) {
        for (id, side) in self.network.list_endpoints(process) {
            self.close_connection(id, side);
        }
    }

    /// Makes the open connections of `process` deliver nothing more, not even their end.
    pub fn drop_connections(&mut self, process: ProcessIndex) {
        for (id, _) in self.network.list_endpoints(process) {
            let connection = self.network.connections.get_mut(&id).expect("it was just listed");
            connection.is_reset = true;
            connection.endpoints.iter_mut().for_each(|endpoint| endpoint.inbox.clear());
        }
    }

    /// Cuts one connection of `process`, and loses what is in flight.
    pub fn reset_connection(&mut self, process: ProcessIndex) {
        let endpoints = self.network.list_endpoints(process);
        let Some((id, _)) = endpoints.into_iter().choose(&mut self.rng) else { return };
        let connection = self.network.connections.get_mut(&id).expect("it was just listed");
        connection.is_reset = true;
        connection.endpoints.iter_mut().for_each(|endpoint| endpoint.inbox.clear());
        for side in [Side::Client, Side::Server] {
            let time = self.now + self.draw_duration(0..200_000);
            self.push_payload(id, side, time, Payload::Close);
        }
    }
}
