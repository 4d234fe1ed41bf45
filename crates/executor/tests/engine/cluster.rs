//! Several fixtures on one chain, with the streams between their engines.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use leasehold_executor::engine::{ConnectionId, Engine, EngineConfig, StreamAction, StreamId};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::*;

use crate::fixture::*;

const STEP: Duration = Duration::from_millis(5);
pub const STEPS_PER_BLOCK: usize = 80;

struct Link {
    primary: usize,
    id: StreamId,
    standby: usize,
    connection: ConnectionId,
    /// Sent by the primary, and not delivered yet. Each has the count of all bytes sent up to its end.
    payloads: VecDeque<(usize, Vec<u8>)>,
    /// The part of the first payload that has arrived.
    arrived_bytes: usize,
    /// The times at which `payloads` may start to arrive.
    arrival_times: VecDeque<Time>,
    /// Sent by the standby, each with its arrival time.
    answers: VecDeque<(Time, Vec<u8>)>,
}

pub struct Cluster {
    pub executors: Vec<Fixture>,
    /// Stream bytes leave their primaries, but do not arrive.
    pub holds_streams: bool,
    /// The standbys' answers do not arrive.
    pub holds_answers: bool,
    /// Nothing arrives from the first executor at the second.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// The bandwidth of one queue that all streams share.
    pub stream_bytes_per_step: Option<usize>,
    /// The delay of a stream in each direction.
    pub stream_delay: Duration,
    /// The time that each connection attempt takes.
    pub connect_delay: Duration,
    /// Each has its primary, and the time at which it is carried out.
    delayed_actions: Vec<(usize, StreamAction, Time)>,
    pub payload_count: usize,
    /// What the scripted clients send in a `ReportSilence`.
    pub report_key: u64,
    sent_bytes: usize,
    carried_bytes: usize,
    links: Vec<Link>,
}

impl Cluster {
    pub fn new(executor_count: usize) -> Self {
        Self::with_configs(executor_count, |_, _| {})
    }

    /// `configure` receives each executor's index. It must keep the port of its address.
    pub fn with_configs(executor_count: usize, configure: fn(usize, &mut EngineConfig)) -> Self {
        let create_fixture = |index: usize| {
            let mut config = create_config(index + 1, 1);
            configure(index, &mut config);
            let mut fixture = Fixture::create(Budget::default(), index + 1);
            fixture.engine = Engine::new(config);
            fixture
        };
        let executors = (0..executor_count).map(create_fixture).collect();
        let mut cluster = Self {
            executors,
            holds_streams: false,
            holds_answers: false,
            blocked_links: BTreeSet::new(),
            stream_bytes_per_step: None,
            stream_delay: Duration::ZERO,
            connect_delay: Duration::ZERO,
            delayed_actions: Vec::new(),
            payload_count: 0,
            report_key: 0,
            sent_bytes: 0,
            carried_bytes: 0,
            links: Vec::new(),
        };
        cluster.run_blocks(2);
        cluster
    }

    /// Lets time pass without blocks.
    pub fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(STEP).round() as usize {
            self.exchange_messages();
            self.executors.iter_mut().for_each(|executor| executor.advance_time(STEP));
            let byte_count = self.stream_bytes_per_step.unwrap_or(0);
            self.carried_bytes = self.sent_bytes.min(self.carried_bytes + byte_count);
        }
        self.exchange_messages();
    }

    /// Lets one step pass. Consecutive values of `step` from 1 on also produce credits and blocks.
    pub fn run_step(&mut self, step: usize) {
        self.advance_time(STEP);
        if STEP * (step % STEPS_PER_BLOCK) as u32 == CREDIT_DELAY {
            self.executors.iter_mut().for_each(Fixture::send_credit);
        } else if step.is_multiple_of(STEPS_PER_BLOCK) {
            self.seal_block(None);
        }
    }

    pub fn run_blocks(&mut self, block_count: u64) {
        (0..block_count).for_each(|_| _ = self.run_block(None));
    }

    /// Includes a transaction of the owner in the next block.
    pub fn submit(&mut self, body: Body) -> Effect {
        let transaction = self.executors[0].sign_as_owner(body);
        self.run_block(Some(&transaction)).unwrap().unwrap().result.unwrap()
    }

    fn run_block(&mut self, extra: Option<&SignedTransaction>) -> Option<Result<Receipt, Error>> {
        self.advance_time(CREDIT_DELAY);
        self.executors.iter_mut().for_each(Fixture::send_credit);
        self.advance_time(BLOCK_TIME - CREDIT_DELAY);
        self.seal_block(extra)
    }

    /// Seals a block without letting time pass.
    pub fn seal_block(
        &mut self,
        extra: Option<&SignedTransaction>,
    ) -> Option<Result<Receipt, Error>> {
        let result = seal_block(&mut self.executors, extra);
        self.exchange_messages();
        result
    }

    /// Delegates one record to the first executor, with a standby.
    pub fn delegate(&mut self, name: &str) -> Assignment {
        let placement =
            Placement { executor: Some("executor-1".to_owned()), ..Placement::default() };
        let delegate = Delegate { has_standby: true, placement, ..create_delegate(name, 1) };
        match self.submit(Body::Delegate(delegate)) {
            Effect::Delegated { assignment, .. } => assignment,
            effect => panic!("expected Delegated, not {effect:?}"),
        }
    }

    pub fn get_group(&self, assignment: Assignment) -> GroupInfo {
        self.executors[0].get_info(assignment).group.unwrap()
    }

    /// Includes a change of the delegation's group in the next block, as if `executor` had sent it.
    pub fn change_group(&mut self, executor: usize, assignment: Assignment, action: GroupAction) {
        self.submit_change(executor, self.get_group(assignment), action);
    }

    pub fn submit_change(&mut self, executor: usize, info: GroupInfo, action: GroupAction) {
        let GroupInfo { id: group, epoch, .. } = info;
        let lease = self.executors[executor].get_lease().unwrap();
        let transaction = Transaction {
            chain_id: CHAIN_ID,
            signer: create_key(2).get_public_key(),
            valid_until_height: self.executors[0].state.get_height() + 1,
            nonce: 0,
            body: Body::Reconfigure { lease, changes: vec![GroupChange { group, epoch, action }] },
        };
        self.seal_block(Some(&transaction.sign(&create_key(2)))).unwrap().unwrap().result.unwrap();
    }

    /// Stops an executor for good, and resets its connections.
    pub fn kill_executor(&mut self, index: usize) {
        self.executors[index].is_paused = true;
        self.close_links(|link| link.primary == index || link.standby == index);
    }

    /// Delivers a record that no replica can apply on each stream to `standby`.
    pub fn corrupt_replicas(&mut self, standby: usize) {
        let Fixture { engine, now, .. } = &mut self.executors[standby];
        for link in self.links.iter().filter(|link| link.standby == standby) {
            engine.handle_client_payload(link.connection, &[0xff; 16], Duration::ZERO, *now);
        }
    }

    /// Sends what the driver of `executor` does during a long call.
    pub fn send_busy_notices(&mut self, executor: usize) {
        let connections =
            Vec::from_iter(self.executors[executor].engine.iterate_replica_connections());
        for link in &self.links {
            if link.primary == executor {
                let Fixture { engine, now, .. } = &mut self.executors[link.standby];
                engine.handle_client_payload(link.connection, &[], Duration::ZERO, *now);
            } else if link.standby == executor && connections.contains(&link.connection) {
                let Fixture { engine, now, .. } = &mut self.executors[link.primary];
                engine.handle_stream_payload(link.id, &[], *now);
            }
        }
    }

    pub fn reset_streams(&mut self) {
        self.close_links(|_| true);
    }

    fn close_links(&mut self, is_closed: impl Fn(&Link) -> bool) {
        for link in self.links.extract_if(.., |link| is_closed(link)) {
            self.executors[link.standby].engine.close_connection(link.connection);
            let Fixture { engine, now, .. } = &mut self.executors[link.primary];
            engine.handle_stream_closed(link.id, *now);
        }
    }

    /// Carries one round trip on each stream.
    pub fn exchange_messages(&mut self) {
        for primary in 0..self.executors.len() {
            while !self.executors[primary].is_paused
                && let Some(action) = self.executors[primary].engine.poll_stream_action()
            {
                match action {
                    StreamAction::Connect { .. } if !self.connect_delay.is_zero() => {
                        let time = self.executors[primary].now + self.connect_delay;
                        self.delayed_actions.push((primary, action, time));
                    }
                    _ => self.run_action(primary, action),
                }
            }
        }
        let now = self.executors[0].now;
        while let Some(index) = self.delayed_actions.iter().position(|it| it.2 <= now) {
            let (primary, action, _) = self.delayed_actions.remove(index);
            self.run_action(primary, action);
        }
        let mut closed = Vec::new();
        for link in &mut self.links {
            let [primary, standby] =
                self.executors.get_disjoint_mut([link.primary, link.standby]).unwrap();
            while !primary.is_paused {
                let mut payload = Vec::new();
                primary.engine.take_stream_output(link.id, primary.now, &mut payload);
                if payload.is_empty() {
                    break;
                }
                self.payload_count += 1;
                self.sent_bytes += payload.len();
                link.payloads.push_back((self.sent_bytes, payload));
                link.arrival_times.push_back(primary.now + self.stream_delay);
            }
            if self.stream_bytes_per_step.is_none() {
                self.carried_bytes = self.sent_bytes;
            }
            let is_blocked = |from, to| self.blocked_links.contains(&(from, to));
            if !standby.is_paused && !self.holds_streams && !is_blocked(link.primary, link.standby)
            {
                while let Some((end, payload)) = link.payloads.front()
                    && link.arrival_times[0] <= primary.now
                {
                    let length =
                        payload.len().saturating_sub(end.saturating_sub(self.carried_bytes));
                    let byte_count = length - std::mem::replace(&mut link.arrived_bytes, length);
                    standby.engine.record_input(link.connection, byte_count, standby.now);
                    let Some((_, payload)) = link.payloads.pop_front_if(|it| length == it.1.len())
                    else {
                        break;
                    };
                    link.arrived_bytes = 0;
                    link.arrival_times.pop_front();
                    standby.engine.handle_client_payload(
                        link.connection,
                        &payload,
                        Duration::ZERO,
                        standby.now,
                    );
                }
            }
            if !standby.is_paused
                && !primary.is_paused
                && !self.holds_answers
                && !is_blocked(link.standby, link.primary)
            {
                let mut payload = Vec::new();
                standby.engine.take_output(link.connection, standby.now, &mut payload);
                if !payload.is_empty() {
                    link.answers.push_back((primary.now + self.stream_delay, payload));
                }
                while let Some((_, payload)) = link.answers.pop_front_if(|it| it.0 <= primary.now) {
                    primary.engine.handle_stream_payload(link.id, &payload, primary.now);
                }
                let is_closed =
                    link.answers.is_empty() && standby.engine.is_disconnecting(link.connection);
                closed.extend(is_closed.then_some((link.primary, link.id)));
            }
        }
        self.close_links(|link| closed.contains(&(link.primary, link.id)));
        self.executors.iter_mut().for_each(|executor| executor.advance_time(Duration::ZERO));
    }

    fn run_action(&mut self, primary: usize, action: StreamAction) {
        match action {
            StreamAction::Close(id) => {
                self.close_links(|link| (link.primary, link.id) == (primary, id))
            }
            StreamAction::Connect { id, address } => {
                let standby = address.rsplit_once(':').unwrap().1.parse::<usize>().unwrap() - 1;
                let now = self.executors[primary].now;
                let is_blocked = |link| self.blocked_links.contains(&link);
                if !self.executors[standby].is_paused
                    && !is_blocked((primary, standby))
                    && !is_blocked((standby, primary))
                {
                    let connection = self.executors[standby].engine.open_connection(now);
                    self.links.push(Link {
                        primary,
                        id,
                        standby,
                        connection,
                        payloads: VecDeque::new(),
                        arrived_bytes: 0,
                        arrival_times: VecDeque::new(),
                        answers: VecDeque::new(),
                    });
                    self.executors[primary].engine.handle_stream_connected(id, now);
                }
            }
        }
    }
}
