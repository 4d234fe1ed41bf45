//! Some of the connections: their requests, and the copies of each broadcast.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{
    Hello, RELAY_HEARTBEAT_INTERVAL, RelayRequest, RelayResponse, decode_messages, encode_value,
};
use leasehold_protocol::{ChainId, Error, Time};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::outbox::{Outbox, Transport};
use crate::{
    Audience, BROADCAST_TARGET_BYTES, Command, ObserverToken, Request, SpectatorId, encode_refusal,
};

/// For the handshakes and the first request.
const OBSERVE_TIMEOUT: Duration = Duration::from_secs(10);
/// For reading the backlog that precedes `Interrupted` or the last response.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// A spectator's reads may cost 1 s per second, and this much more at once.
const READ_BURST: Duration = Duration::from_secs(1);
const COST_PER_READ: Duration = Duration::from_millis(10);
const COST_PER_READ_BYTE: Duration = Duration::from_micros(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Handshake,
    /// It may send `Observe`.
    Idle,
    /// The hub has its request.
    Waiting,
    /// It is the member at `index`.
    Attached {
        audience: Audience,
        index: usize,
    },
    Closing,
}

struct Connection<T> {
    outbox: Outbox<T>,
    serial: u64,
    phase: Phase,
    /// While it is `Waiting`, the time of its next heartbeat. Otherwise, unless it is `Attached`, the
    /// time at which it is dropped.
    deadline: Time,
    has_unsent_read: bool,
    is_reading: bool,
    next_read_time: Time,
    is_renewing: bool,
}

struct Members {
    slots: Vec<usize>,
    /// The broadcasts of the present batch. A shard that is behind sends them in one write.
    pending: Vec<u8>,
    heartbeat_time: Time,
}

pub struct Shard<T> {
    index: usize,
    chain_id: ChainId,
    connections: Slab<Connection<T>>,
    audiences: FxHashMap<Audience, Members>,
    /// The spectators of a broadcast often share one, and then cost one verification.
    last_token: Option<Arc<ObserverToken>>,
    requests: Vec<(SpectatorId, Request)>,
}

impl<T: Transport> Shard<T> {
    pub fn new(index: usize, chain_id: ChainId) -> Self {
        let (connections, audiences, last_token, requests) = Default::default();
        Self { index, chain_id, connections, audiences, last_token, requests }
    }

    /// Returns its slot.
    pub fn add_connection(&mut self, now: Time, serial: u64, transport: T) -> usize {
        self.connections.insert(Connection {
            outbox: Outbox::new(transport),
            serial,
            phase: Phase::Handshake,
            deadline: now + OBSERVE_TIMEOUT,
            has_unsent_read: false,
            is_reading: false,
            next_read_time: Time::ZERO,
            is_renewing: false,
        })
    }

    pub fn remove_connection(&mut self, slot: usize) {
        self.set_phase(slot, Phase::Closing, Time::MAX);
        self.connections.remove(slot);
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn find_slot(&self, serial: u64) -> Option<usize> {
        let mut connections = self.connections.iter();
        connections.find(|(_, connection)| connection.serial == serial).map(|(slot, _)| slot)
    }

    pub fn get_transport(&mut self, slot: usize) -> Option<&mut T> {
        self.connections.get_mut(slot).map(|connection| &mut connection.outbox.transport)
    }

    /// Follows each time that the transport has sent some of its backlog.
    pub fn send_queued(&mut self, slot: usize) {
        self.connections[slot].outbox.send_queued();
    }

    pub fn take_requests(&mut self) -> Vec<(SpectatorId, Request)> {
        std::mem::take(&mut self.requests)
    }

    /// The driver reads no input of a connection that has unsent output, so answers cannot pile up.
    pub fn handle_payload(&mut self, now: Time, slot: usize, payload: &[u8]) {
        let result = match self.connections[slot].phase {
            Phase::Closing => Ok(()),
            Phase::Handshake => {
                let connection = &mut self.connections[slot];
                // No request to a relay proves a key, so the nonce challenges nothing.
                let hello = Hello { chain_id: self.chain_id, nonce: [0; 16] };
                connection.outbox.transport.send_payload(&hello.encode());
                connection.phase = Phase::Idle;
                Hello::decode(payload, self.chain_id).map(drop)
            }
            _ => decode_messages(payload)
                .try_for_each(|request| self.handle_request(now, slot, request?)),
        };
        if let Err(error) = result {
            self.close_connection(now, slot, &encode_refusal(error));
        }
    }

    fn handle_request(
        &mut self,
        now: Time,
        slot: usize,
        request: RelayRequest,
    ) -> Result<(), Error> {
        let connection = &mut self.connections[slot];
        let request = match (request, connection.phase) {
            (RelayRequest::Observe { token, start }, Phase::Idle) => {
                connection.is_renewing = false;
                Request::Observe { token: self.verify_token(token)?, start }
            }
            (RelayRequest::Status, Phase::Idle) => Request::Status,
            // These were sent before `Interrupted` arrived, and the next `Observe` replaces them.
            (RelayRequest::Read | RelayRequest::RenewToken(_), Phase::Idle) => return Ok(()),
            (RelayRequest::Read, Phase::Attached { .. }) => {
                connection.has_unsent_read = true;
                self.start_read(now, slot);
                return Ok(());
            }
            (RelayRequest::RenewToken(token), Phase::Attached { .. })
                if !connection.is_renewing =>
            {
                let result = self.verify_token(token);
                self.connections[slot].is_renewing = true;
                match result {
                    Ok(token) => self.push_request(slot, Request::RenewToken(token)),
                    Err(error) => self.answer_renewal(slot, Some(error)),
                }
                return Ok(());
            }
            _ => return Err(Error::Malformed("the request is not allowed now".to_owned())),
        };
        self.set_phase(slot, Phase::Waiting, now + RELAY_HEARTBEAT_INTERVAL);
        self.push_request(slot, request);
        Ok(())
    }

    fn verify_token(&mut self, encoding: Bytes) -> Result<Arc<ObserverToken>, Error> {
        if let Some(token) = self.last_token.as_ref().filter(|token| token.encoding == encoding) {
            return Ok(token.clone());
        }
        let token = ObserverToken::verify(encoding, self.chain_id)?;
        Ok(self.last_token.insert(Arc::new(token)).clone())
    }

    fn start_read(&mut self, now: Time, slot: usize) {
        let connection = &mut self.connections[slot];
        if connection.has_unsent_read
            && !connection.is_reading
            && connection.next_read_time <= now + READ_BURST
            && connection.outbox.transport.count_unsent_bytes() == 0
        {
            (connection.has_unsent_read, connection.is_reading) = (false, true);
            self.push_request(slot, Request::Read);
        }
    }

    fn answer_renewal(&mut self, slot: usize, error: Option<Error>) {
        let connection = &mut self.connections[slot];
        if std::mem::take(&mut connection.is_renewing) {
            let response = RelayResponse::TokenRenewed(error.map(Box::new));
            connection.outbox.transport.send_payload(&encode_value(&response));
        }
    }

    fn push_request(&mut self, slot: usize, request: Request) {
        let serial = self.connections[slot].serial;
        self.requests.push((SpectatorId { shard: self.index, slot, serial }, request));
    }

    pub fn run_commands(&mut self, now: Time, commands: impl IntoIterator<Item = Command>) {
        let (mut pending_audiences, mut has_tick) = (Vec::new(), false);
        for command in commands {
            match command {
                Command::Broadcast(audience, payload) => {
                    if let Some(members) = self.audiences.get_mut(&audience) {
                        pending_audiences.extend(members.pending.is_empty().then_some(audience));
                        members.pending.extend_from_slice(&payload);
                        if members.pending.len() > BROADCAST_TARGET_BYTES {
                            self.flush_audience(now, audience);
                        }
                    }
                }
                Command::BroadcastOptional(audience, payload) => {
                    self.flush_audience(now, audience);
                    self.send_to_members(now, audience, |it| {
                        it.send_optional_message(now, &payload)
                    });
                }
                Command::Tick => has_tick = true,
                command => self.run_spectator_command(now, command),
            }
        }
        pending_audiences.into_iter().for_each(|audience| self.flush_audience(now, audience));
        if has_tick {
            self.handle_tick(now);
        }
    }

    fn run_spectator_command(&mut self, now: Time, command: Command) {
        let (Command::Attach { spectator, .. }
        | Command::Send(spectator, _)
        | Command::AnswerRead(spectator, _)
        | Command::AnswerRenewal(spectator, _)
        | Command::Close(spectator, _)) = command
        else {
            return;
        };
        let SpectatorId { slot, serial, .. } = spectator;
        match self.connections.get(slot).filter(|connection| connection.serial == serial) {
            None | Some(Connection { phase: Phase::Closing, .. }) => return,
            // The earlier broadcasts precede the command's payload.
            Some(&Connection { phase: Phase::Attached { audience, .. }, .. }) => {
                self.flush_audience(now, audience);
            }
            Some(_) => {}
        }
        let connection = &mut self.connections[slot];
        match command {
            Command::Attach { audience, payloads, .. } => {
                match payloads[1].len() > BROADCAST_TARGET_BYTES {
                    // All that open at one position share it.
                    true => {
                        payloads.into_iter().for_each(|it| connection.outbox.send_snapshot(now, it))
                    }
                    false => connection.outbox.send_snapshot(now, payloads.concat().into()),
                }
                self.flush_audience(now, audience);
                let members = self.audiences.entry(audience).or_insert_with(|| Members {
                    slots: Vec::new(),
                    pending: Vec::new(),
                    heartbeat_time: now + RELAY_HEARTBEAT_INTERVAL,
                });
                members.slots.push(slot);
                let index = members.slots.len() - 1;
                self.set_phase(slot, Phase::Attached { audience, index }, Time::MAX);
            }
            Command::Send(_, payload) => connection.outbox.send_snapshot(now, payload),
            Command::AnswerRead(_, payload) => {
                let cost = COST_PER_READ + COST_PER_READ_BYTE * payload.len() as u32;
                connection.next_read_time = connection.next_read_time.max(now) + cost;
                connection.is_reading = false;
                if matches!(connection.phase, Phase::Attached { .. }) {
                    connection.outbox.send_snapshot(now, payload);
                    self.start_read(now, slot);
                }
            }
            Command::AnswerRenewal(_, error) => self.answer_renewal(slot, error),
            Command::Close(_, payload) => self.close_connection(now, slot, &payload),
            Command::Broadcast(..) | Command::BroadcastOptional(..) | Command::Tick => {}
        }
    }

    fn flush_audience(&mut self, now: Time, audience: Audience) {
        let members = self.audiences.get_mut(&audience);
        let Some(members) = members.filter(|members| !members.pending.is_empty()) else { return };
        members.heartbeat_time = now + RELAY_HEARTBEAT_INTERVAL;
        let payload = std::mem::take(&mut members.pending).into();
        self.send_to_members(now, audience, |outbox| outbox.send_broadcast(now, &payload));
    }

    /// Interrupts the members for which `send` returns false.
    fn send_to_members(
        &mut self,
        now: Time,
        audience: Audience,
        send: impl Fn(&mut Outbox<T>) -> bool,
    ) {
        let (Some(members), mut slow_slots) = (self.audiences.get(&audience), Vec::new()) else {
            return;
        };
        for &slot in &members.slots {
            if !send(&mut self.connections[slot].outbox) {
                slow_slots.push(slot);
            }
        }
        for slot in slow_slots {
            let payload = encode_value(&RelayResponse::Interrupted);
            self.connections[slot].outbox.transport.send_payload(&payload);
            self.set_phase(slot, Phase::Idle, now + DRAIN_TIMEOUT);
        }
    }

    fn handle_tick(&mut self, now: Time) {
        let heartbeat = encode_value(&RelayResponse::Heartbeat);
        let audiences = self.audiences.iter_mut();
        let silent_audiences: Vec<_> = (audiences
            .filter(|(_, members)| now >= members.heartbeat_time))
        .map(|(&audience, members)| {
            members.pending.extend_from_slice(&heartbeat);
            audience
        })
        .collect();
        silent_audiences.into_iter().for_each(|audience| self.flush_audience(now, audience));
        let due_slots: Vec<_> = (self.connections.iter())
            .filter(|(_, connection)| now >= connection.deadline || connection.has_unsent_read)
            .map(|(slot, _)| slot)
            .collect();
        for slot in due_slots {
            let connection = &mut self.connections[slot];
            match connection.phase {
                Phase::Attached { .. } => self.start_read(now, slot),
                Phase::Waiting => {
                    connection.deadline = now + RELAY_HEARTBEAT_INTERVAL;
                    if connection.outbox.has_room() {
                        connection.outbox.transport.send_payload(&heartbeat);
                    }
                }
                Phase::Handshake | Phase::Idle | Phase::Closing => self.remove_connection(slot),
            }
        }
    }

    fn close_connection(&mut self, now: Time, slot: usize, payload: &[u8]) {
        self.set_phase(slot, Phase::Closing, now + DRAIN_TIMEOUT);
        let transport = &mut self.connections[slot].outbox.transport;
        transport.send_payload(payload);
        transport.start_closing();
    }

    fn set_phase(&mut self, slot: usize, phase: Phase, deadline: Time) {
        let connection = &mut self.connections[slot];
        (connection.deadline, connection.has_unsent_read) = (deadline, false);
        let previous = std::mem::replace(&mut connection.phase, phase);
        if let Phase::Attached { audience, index } = previous {
            connection.outbox.discard_queued();
            let members = self.audiences.get_mut(&audience).expect("the audience has this member");
            members.slots.swap_remove(index);
            if let Some(&moved_slot) = members.slots.get(index) {
                self.connections[moved_slot].phase = previous;
            } else if members.slots.is_empty() {
                self.audiences.remove(&audience);
            }
        }
        if phase == Phase::Closing && !matches!(previous, Phase::Handshake | Phase::Closing) {
            self.push_request(slot, Request::Leave);
        }
    }
}
