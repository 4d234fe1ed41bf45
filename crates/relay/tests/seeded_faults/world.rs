//! Relays and spectators in one thread, with the links between them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use leasehold_client_core::{
    Action, ConnectionId, Core, CoreConfig, Credential, HandleOptions, Peer, RequestOptions, Target,
};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{append_frame, take_frame};
use leasehold_protocol::{Access, Height, LeaseId, Time, Token};
use leasehold_relay::{Hub, HubConfig, MAX_BACKLOG_BYTES, Shard, Transport};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::backend::*;
use crate::checker::Checker;

pub const STEP: Duration = Duration::from_millis(50);
pub const RELAY_COUNT: usize = 2;
pub const SPECTATOR_COUNT: usize = 8;
const SHARD_COUNT: usize = 2;

#[derive(Default)]
struct Wire {
    bytes: Vec<u8>,
    is_closed: bool,
}

/// The relay's end of a spectator's connection.
struct Pipe(Rc<RefCell<Wire>>);

impl Transport for Pipe {
    fn send_payload(&mut self, payload: &[u8]) {
        append_frame(&mut self.0.borrow_mut().bytes, |output| output.extend(payload));
        // Beside the backlog, there may be one catch-up and one broadcast.
        let limit = 3 * MAX_BACKLOG_BYTES;
        assert!(self.count_unsent_bytes() < limit, "the backlog is not bounded");
    }

    fn count_unsent_bytes(&self) -> usize {
        self.0.borrow().bytes.len()
    }

    fn start_closing(&mut self) {
        self.0.borrow_mut().is_closed = true;
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.start_closing();
    }
}

pub struct Relay {
    pub hub: Hub,
    shards: Vec<Shard<Pipe>>,
    links: BTreeMap<ConnectionId, Link>,
    /// Until these times it does not run, hears no ledger node, and hears no executor.
    pub paused_until: Time,
    pub ledger_delayed_until: Time,
    pub executor_delayed_until: Time,
    pub archive_delayed_until: Time,
    /// It never hears this lease's executor.
    pub unreachable_lease: Option<LeaseId>,
}

impl Relay {
    pub fn new(now: Time, seed: [u8; 32]) -> Self {
        let (name, chain_id, shard_count) = (String::new(), CHAIN_ID, SHARD_COUNT);
        let max_spectators = SPECTATOR_COUNT * 3 / 4;
        let config = HubConfig {
            name,
            chain_id,
            voter_count: 1,
            archive_count: 1,
            shard_count,
            max_spectators,
            seed,
        };
        Self {
            hub: Hub::new(config, now),
            shards: (0..SHARD_COUNT).map(|index| Shard::new(index, CHAIN_ID)).collect(),
            links: BTreeMap::new(),
            paused_until: now,
            ledger_delayed_until: now,
            executor_delayed_until: now,
            archive_delayed_until: now,
            unreachable_lease: None,
        }
    }

    fn run_step(&mut self, backend: &Backend, random: &mut StdRng) {
        let now = backend.now;
        for (&id, link) in &mut self.links {
            backend.advance_link(link);
            let delayed_until = match link.peer {
                Peer::Executor { lease, .. }
                    if self.unreachable_lease == Some(lease) || backend.death_height.is_some() =>
                {
                    Time::MAX
                }
                Peer::Executor { .. } => self.executor_delayed_until,
                Peer::Ledger(0) => self.ledger_delayed_until,
                _ => self.archive_delayed_until,
            };
            if now >= delayed_until.max(self.paused_until) {
                self.hub.get_core().handle_input(now, id, &std::mem::take(&mut link.output));
            }
        }
        if now < self.paused_until {
            return;
        }
        for (id, request) in self.shards.iter_mut().flat_map(Shard::take_requests) {
            self.hub.handle_request(now, id, request);
        }
        self.hub.advance(now);
        // A shard's thread may be behind the hub's.
        for (index, shard) in self.shards.iter_mut().enumerate().filter(|_| random.random_bool(0.7))
        {
            shard.run_commands(now, self.hub.take_commands(index));
        }
        while let Some(action) = self.hub.get_core().poll_action() {
            match action {
                Action::Connect(id, peer) => drop(self.links.insert(id, Link::new(peer))),
                Action::Disconnect(id) => drop(self.links.remove(&id)),
                Action::Transmit(id) => {
                    let mut input = Vec::new();
                    self.hub.get_core().take_output(id, &mut input);
                    backend.handle_input(self.links.get_mut(&id).unwrap(), &input);
                }
            }
        }
    }
}

struct Connection {
    id: ConnectionId,
    relay: usize,
    shard: usize,
    serial: u64,
    wire: Rc<RefCell<Wire>>,
}

pub struct Spectator {
    core: Core,
    connections: Vec<Connection>,
    /// The connections that it has opened.
    pub connection_count: usize,
    /// The probability that a read breaks its connection.
    pub break_probability: f64,
    pub paused_until: Time,
    pub valid_until_height: Height,
    pub checker: Checker,
}

impl Spectator {
    fn new(
        now: Time,
        (valid_until_height, delay_ms): (Height, u32),
        relays: Range<usize>,
        seed: [u8; 32],
    ) -> Self {
        let (chain_id, key) = (CHAIN_ID, create_owner_key());
        let config = CoreConfig {
            chain_id,
            node_count: 1,
            archive_count: 0,
            connections_per_executor: 1,
            seed,
        };
        let mut core = Core::new(config, now);
        core.set_relays(relays.map(|index| format!("{index}:1")).collect()).unwrap();
        let (signer, access) = match NonZeroU32::new(delay_ms) {
            Some(delay_ms) => {
                (key.get_public_key(), Access::DelayedObserver { origin: ORIGIN, delay_ms })
            }
            None => (key.get_public_key(), Access::Observer { origin: ORIGIN }),
        };
        let mut checker = Checker::default();
        checker.delay = access.get_delay();
        let token = Token { chain_id, signer, valid_until_height, access }.sign(&key);
        let request = RequestOptions { timeout: Duration::from_secs(600), ..Default::default() };
        let options =
            HandleOptions { slot: None, is_subscribed: true, request, ..Default::default() };
        core.open_handle(now, Target::Latest(ORIGIN), Credential::Token(token), options);
        Self {
            core,
            connections: Vec::new(),
            connection_count: 0,
            break_probability: 0.01,
            paused_until: now,
            valid_until_height,
            checker,
        }
    }

    fn run_step(&mut self, backend: &Backend, relays: &mut [Relay], random: &mut StdRng) {
        let now = backend.now;
        for Connection { id, relay, shard, serial, wire } in &self.connections {
            let bytes = std::mem::take(&mut wire.borrow_mut().bytes);
            // A connection may break at any byte.
            let is_broken = !bytes.is_empty() && random.random_bool(self.break_probability);
            let length = if is_broken { random.random_range(0..bytes.len()) } else { bytes.len() };
            self.core.handle_input(now, *id, &bytes[..length]);
            let Relay { shards, paused_until, .. } = &mut relays[*relay];
            if let Some(slot) = shards[*shard].find_slot(*serial).filter(|_| now >= *paused_until) {
                shards[*shard].send_queued(slot);
            }
            if is_broken || wire.borrow().is_closed {
                self.core.handle_disconnect(now, *id, "reset".to_owned());
            }
        }
        self.core.handle_timeout(now);
        while let Some(action) = self.core.poll_action() {
            self.perform_action(now, action, relays, random);
        }
        for (_, event) in self.core.drain_events() {
            self.checker.check_event(backend, event);
        }
    }

    fn perform_action(
        &mut self,
        now: Time,
        action: Action,
        relays: &mut [Relay],
        random: &mut StdRng,
    ) {
        let (Action::Connect(id, _) | Action::Transmit(id) | Action::Disconnect(id)) = action;
        let open =
            self.connections.iter().find(|connection| connection.id == id).and_then(|connection| {
                let shard = &mut relays[connection.relay].shards[connection.shard];
                Some((shard.find_slot(connection.serial)?, shard))
            });
        match (action, open) {
            (Action::Connect(id, Peer::Relay(address)), _) => {
                let (relay, shard) =
                    (address[..1].parse::<usize>().unwrap(), random.random_range(0..SHARD_COUNT));
                let (serial, wire) = (random.random(), Rc::<RefCell<Wire>>::default());
                relays[relay].shards[shard].add_connection(now, serial, Pipe(wire.clone()));
                self.connections.push(Connection { id, relay, shard, serial, wire });
                self.connection_count += 1;
            }
            (Action::Connect(_, peer), _) => panic!("a spectator connects to {peer:?}"),
            (Action::Transmit(id), Some((slot, shard))) => {
                let mut output = Vec::new();
                self.core.take_output(id, &mut output);
                let mut rest = &output[..];
                while let Some(payload) = take_frame(&mut rest, usize::MAX).unwrap() {
                    shard.handle_payload(now, slot, payload);
                }
            }
            (Action::Transmit(_), None) => {}
            (Action::Disconnect(_), open) => {
                open.into_iter().for_each(|(slot, shard)| shard.remove_connection(slot));
                self.connections.retain(|connection| connection.id != id);
            }
        }
    }
}

pub struct World {
    pub backend: Backend,
    pub relays: Vec<Relay>,
    pub spectators: Vec<Spectator>,
    pub random: StdRng,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let backend = Backend::new(Time::ZERO + 100 * BLOCK_TIME, seed % 2 == 1);
        let relays = (0..RELAY_COUNT).map(|_| Relay::new(backend.now, random.random())).collect();
        Self { backend, relays, spectators: Vec::new(), random }
    }

    /// Its token lasts `block_count` blocks, and it knows the relays with these indexes.
    pub fn add_spectator(&mut self, block_count: u64, delay_ms: u32, relays: Range<usize>) {
        let (now, valid_until_height) = (self.backend.now, self.backend.get_height() + block_count);
        self.spectators.push(Spectator::new(
            now,
            (valid_until_height, delay_ms),
            relays,
            self.random.random(),
        ));
    }

    /// Advances the time, calls `change`, and runs every process.
    pub fn run_step(&mut self, change: impl FnOnce(&mut Self)) {
        self.backend.now += STEP;
        change(self);
        let Self { backend, relays, spectators, random } = self;
        relays.iter_mut().for_each(|relay| relay.run_step(backend, random));
        for spectator in
            spectators.iter_mut().filter(|spectator| backend.now >= spectator.paused_until)
        {
            spectator.run_step(backend, relays, random);
        }
    }
}
