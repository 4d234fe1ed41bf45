//! Runs relays and the client cores of their spectators with seeded faults, and checks promise P9.

mod backend;
mod checker;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use backend::*;
use checker::Checker;
use leasehold_client_core::{
    Action, ConnectionId, Core, CoreConfig, Credential, Error, HandleOptions, Peer, RequestOptions,
    Target,
};
use leasehold_protocol::limits::{BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS};
use leasehold_protocol::wire::{append_frame, take_frame};
use leasehold_protocol::{Access, Continuation, Height, Outcome, Time, Token};
use leasehold_relay::{Hub, HubConfig, MAX_BACKLOG_BYTES, Shard, Transport};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const STEP: Duration = Duration::from_millis(50);
const FAULT_STEP_COUNT: usize = 1200;
const QUIET_STEP_COUNT: usize = 600;
const RELAY_COUNT: usize = 2;
const SHARD_COUNT: usize = 2;
const SPECTATOR_COUNT: usize = 8;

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

struct Relay {
    hub: Hub,
    shards: Vec<Shard<Pipe>>,
    links: BTreeMap<ConnectionId, Link>,
    /// Until these times it does not run, hears no ledger node, and hears no executor.
    paused_until: Time,
    ledger_delayed_until: Time,
    executor_delayed_until: Time,
}

impl Relay {
    fn new(now: Time, seed: [u8; 32]) -> Self {
        let (name, chain_id, shard_count) = (String::new(), CHAIN_ID, SHARD_COUNT);
        let max_spectators = SPECTATOR_COUNT * 3 / 4;
        let config =
            HubConfig { name, chain_id, voter_count: 1, shard_count, max_spectators, seed };
        Self {
            hub: Hub::new(config, now),
            shards: (0..SHARD_COUNT).map(|index| Shard::new(index, CHAIN_ID)).collect(),
            links: BTreeMap::new(),
            paused_until: now,
            ledger_delayed_until: now,
            executor_delayed_until: now,
        }
    }

    fn run_step(&mut self, backend: &Backend, random: &mut StdRng) {
        let now = backend.now;
        for (&id, link) in &mut self.links {
            backend.advance_link(link);
            let is_ledger = matches!(link.peer, Peer::Ledger(_));
            let delayed_until =
                if is_ledger { self.ledger_delayed_until } else { self.executor_delayed_until };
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

struct Spectator {
    core: Core,
    connection: Option<Connection>,
    paused_until: Time,
    valid_until_height: Height,
    checker: Checker,
}

impl Spectator {
    fn new(now: Time, valid_until_height: Height, seed: [u8; 32]) -> Self {
        let (chain_id, key) = (CHAIN_ID, create_owner_key());
        let config = CoreConfig {
            chain_id,
            node_count: 1,
            archive_count: 0,
            connections_per_executor: 1,
            seed,
        };
        let mut core = Core::new(config, now);
        core.set_relays((0..RELAY_COUNT).map(|index| index.to_string()).collect());
        let (signer, access) = (key.get_public_key(), Access::Observer { origin: ORIGIN });
        let token = Token { chain_id, signer, valid_until_height, access }.sign(&key);
        let request = RequestOptions { timeout: Duration::from_secs(600), ..Default::default() };
        let options =
            HandleOptions { slot: None, is_subscribed: true, request, ..Default::default() };
        core.open_handle(now, Target::Latest(ORIGIN), Credential::Token(token), options);
        Self {
            core,
            connection: None,
            paused_until: now,
            valid_until_height,
            checker: Checker::default(),
        }
    }

    fn run_step(&mut self, backend: &Backend, relays: &mut [Relay], random: &mut StdRng) {
        let now = backend.now;
        if let Some(Connection { id, wire, .. }) = &self.connection {
            let bytes = std::mem::take(&mut wire.borrow_mut().bytes);
            // A connection may break at any byte.
            let is_broken = !bytes.is_empty() && random.random_bool(0.01);
            let length = if is_broken { random.random_range(0..bytes.len()) } else { bytes.len() };
            self.core.handle_input(now, *id, &bytes[..length]);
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
        let open = self.connection.as_ref().and_then(|connection| {
            let shard = &mut relays[connection.relay].shards[connection.shard];
            Some((shard.find_slot(connection.serial)?, shard))
        });
        match (action, open) {
            (Action::Connect(id, Peer::Relay(address)), _) => {
                let (relay, shard) =
                    (address.parse::<usize>().unwrap(), random.random_range(0..SHARD_COUNT));
                let (serial, wire) = (random.random(), Rc::<RefCell<Wire>>::default());
                relays[relay].shards[shard].add_connection(now, serial, Pipe(wire.clone()));
                self.connection = Some(Connection { id, relay, shard, serial, wire });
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
                self.connection = None;
            }
        }
    }
}

/// Lets the lineage tick, commit, move, revert, recover or resume.
fn advance_lineage(backend: &mut Backend, random: &mut StdRng) {
    let now = backend.now;
    match backend.get_latest().info.end.clone().map(|end| end.continuation) {
        None if random.random_bool(0.006) => {
            let is_reverted = random.random_bool(0.7);
            let is_recoverable = is_reverted && random.random_bool(0.3);
            let continuation =
                if is_recoverable { Continuation::Recoverable } else { Continuation::Resumable };
            backend.end_delegation(is_reverted, continuation);
        }
        None if random.random_bool(0.05) => backend.commit_checkpoint(),
        None => backend.get_latest().history.push(now),
        Some(continuation) if random.random_bool(0.1) => {
            backend.start_successor(continuation == Continuation::Recoverable && random.random());
        }
        Some(_) => {}
    }
}

fn inject_fault(
    now: Time,
    relays: &mut [Relay],
    spectators: &mut [Spectator],
    random: &mut StdRng,
) {
    let relay = &mut relays[random.random_range(0..RELAY_COUNT)];
    let end_time = now + STEP * random.random_range(1..60);
    match random.random_range(0..300) {
        0 => *relay = Relay::new(now, random.random()),
        1 => relay.paused_until = end_time,
        2 => relay.ledger_delayed_until = now + STEP * random.random_range(1..400),
        3..6 => relay.executor_delayed_until = end_time,
        6..12 => {
            let spectator = &mut spectators[random.random_range(0..spectators.len())];
            spectator.paused_until = now + STEP * random.random_range(1..200);
        }
        _ => {}
    }
}

fn run_seed(seed: u64) -> Vec<Checker> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut backend = Backend::new(Time::ZERO + 100 * BLOCK_TIME);
    let mut relays =
        Vec::from_iter((0..RELAY_COUNT).map(|_| Relay::new(backend.now, random.random())));
    let mut spectators = Vec::new();
    for step in 0..FAULT_STEP_COUNT + QUIET_STEP_COUNT {
        backend.now += STEP;
        let now = backend.now;
        if spectators.len() < SPECTATOR_COUNT && step % 40 == 0 {
            let block_count =
                if spectators.len() % 3 == 0 { random.random_range(10..100) } else { 10_000 };
            spectators.push(Spectator::new(
                now,
                backend.get_height() + block_count,
                random.random(),
            ));
        }
        if step < FAULT_STEP_COUNT {
            advance_lineage(&mut backend, random);
            inject_fault(now, &mut relays, &mut spectators, random);
        } else if step == FAULT_STEP_COUNT {
            if backend.get_latest().info.end.is_some() {
                backend.start_successor(false);
            }
            backend.end_delegation(random.random(), Continuation::Terminal(Outcome::TimedOut));
        }
        relays.iter_mut().for_each(|relay| relay.run_step(&backend, random));
        for spectator in spectators.iter_mut().filter(|spectator| now >= spectator.paused_until) {
            spectator.run_step(&backend, &mut relays, random);
        }
    }
    for Spectator { valid_until_height, checker, .. } in &spectators {
        let last_time =
            Time::ZERO + BLOCK_TIME * (valid_until_height.0 + 1 + DEFAULT_LEASE_TTL_BLOCKS) as u32;
        assert!(checker.newest_time <= last_time, "an expired token has seen a private update");
        match &checker.close_reason {
            Some(Error::Ended(_)) => {}
            Some(error)
                if error.get_code() == "unauthorized"
                    && *valid_until_height < backend.get_height() => {}
            reason => panic!("a spectator's handle has closed with {reason:?}"),
        }
    }
    spectators.into_iter().map(|spectator| spectator.checker).collect()
}

#[test]
fn spectators_get_every_update_or_are_told_what_they_missed() {
    let seed_count = std::env::var("SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    let mut totals = [0; 3];
    for seed in 0..seed_count {
        println!("seed {seed}");
        for &Checker { update_count, gap_count, rollback_count, .. } in &run_seed(seed) {
            totals = [totals[0] + update_count, totals[1] + gap_count, totals[2] + rollback_count];
        }
    }
    let [update_count, gap_count, rollback_count] = totals;
    println!("{update_count} updates, {gap_count} gaps and {rollback_count} rollbacks");
    assert!(gap_count > 0 && rollback_count > 0 && update_count > 20 * gap_count);
}
