//! A match of `lobby.wat`, whose scripted clients ping and keep what they receive.

use leasehold_executor::engine::ConnectionId;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::get_owner_key;
use crate::programs::{create_match, decode_field, start_match};
use crate::tokens::create_player_open;

pub struct LobbyClient {
    pub executor: usize,
    pub connection: ConnectionId,
    pub is_silent: bool,
    /// Without heartbeats and watermarks.
    pub responses: Vec<Response>,
}

pub struct Lobby {
    pub cluster: Cluster,
    pub assignment: Assignment,
    pub clients: Vec<LobbyClient>,
}

pub fn create_sender_options() -> TokenOptions {
    TokenOptions { may_send: true, ..TokenOptions::for_calls() }
}

impl Lobby {
    pub fn start(configure: impl FnOnce(Delegate) -> Delegate) -> Self {
        Self::start_with_module(&wat::parse_str(include_str!("lobby.wat")).unwrap(), configure)
    }

    pub fn start_with_module(module: &[u8], configure: impl FnOnce(Delegate) -> Delegate) -> Self {
        let mut cluster = Cluster::new(2);
        let assignment =
            start_match(&mut cluster, module, configure(create_match("m", module, None)));
        cluster.run_blocks(4);
        Self { cluster, assignment, clients: Vec::new() }
    }

    pub fn get_info(&self) -> DelegationInfo {
        self.cluster.executors[1].get_info(self.assignment)
    }

    pub fn resume_match(&mut self) {
        let (delegations, placement) = (vec![self.assignment.number], Placement::default());
        self.cluster.submit(Body::Resume {
            delegations,
            placement,
            program_change: Default::default(),
        });
        self.assignment = self.get_info().end.unwrap().continuation.get_successor().unwrap();
    }

    /// Returns the new client's index. It is subscribed.
    pub fn open_client(&mut self, open: Open) -> usize {
        self.open_with_fence(open, FenceCondition::default())
    }

    pub fn open_with_fence(&mut self, open: Open, fence: FenceCondition) -> usize {
        let executor = usize::from(self.get_info().executor != "executor-1");
        let fixture = &mut self.cluster.executors[executor];
        let connection = fixture.engine.open_connection(fixture.now);
        self.clients.push(LobbyClient {
            executor,
            connection,
            is_silent: false,
            responses: Vec::new(),
        });
        let open = ExecutorRequest::from_open(
            Box::new(Open { subscription: Some(Default::default()), ..open }),
            fence,
        );
        self.send_requests(self.clients.len() - 1, &[open, ExecutorRequest::Ping]);
        self.clients.len() - 1
    }

    pub fn open_owner(&mut self) -> usize {
        self.open_client(Open { writer: None, ..create_open(self.get_info().assignment) })
    }

    pub fn open_spectator(&mut self) -> usize {
        let access = Access::Observer { origin: self.assignment.origin };
        let token = sign_token(&get_owner_key(), access, Height::MAX);
        self.open_client(Open { writer: None, token, ..create_open(self.get_info().assignment) })
    }

    pub fn create_open(&self, slot: SlotIndex, options: &TokenOptions) -> Open {
        let mut open =
            create_player_open(self.get_info().assignment, slot, options.to_scope().unwrap());
        open.writer =
            open.writer.map(|claim| SlotClaim { attempt: self.clients.len() as u32 + 1, ..claim });
        open
    }

    /// Each slot has one holder, which opens again.
    pub fn open_player(&mut self, slot: SlotIndex) -> usize {
        self.open_client(self.create_open(slot, &create_sender_options()))
    }

    pub fn send_requests(&mut self, client: usize, requests: &[ExecutorRequest<'_>]) {
        let LobbyClient { executor, connection, .. } = self.clients[client];
        self.cluster.executors[executor].send_requests(connection, requests);
        self.cluster.executors[executor].advance_time(std::time::Duration::ZERO);
        self.cluster.exchange_messages();
        self.receive_responses();
    }

    pub fn close_connection(&mut self, client: usize) {
        let client = &mut self.clients[client];
        self.cluster.executors[client.executor].engine.close_connection(client.connection);
        (client.is_silent, client.connection) = (true, ConnectionId::MAX);
    }

    fn receive_responses(&mut self) {
        for client in
            self.clients.iter_mut().filter(|client| client.connection != ConnectionId::MAX)
        {
            let responses =
                self.cluster.executors[client.executor].receive_messages(client.connection);
            client.responses.extend(responses.into_iter().filter(|response| {
                !matches!(response, Response::Heartbeat { .. } | Response::Committed { .. })
            }));
        }
    }

    /// A block takes 0.4 s. The clients that are not silent ping after each.
    pub fn run_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.cluster.run_blocks(1);
            for client in self.clients.iter().filter(|client| !client.is_silent) {
                self.cluster.executors[client.executor]
                    .send_requests(client.connection, &[ExecutorRequest::Ping]);
            }
            self.receive_responses();
        }
    }

    /// Returns the connected slots that the client has been told, starting from `view`.
    pub fn list_views(&self, client: usize, mut view: u64) -> Vec<u64> {
        let mut views = Vec::new();
        for response in &self.clients[client].responses {
            view = match response {
                Response::Opened { opened, .. } => opened.presence.update_view(view),
                Response::Presence { presence, .. } => presence.update_view(view),
                _ => continue,
            };
            views.push(view);
        }
        views.dedup();
        views
    }

    /// Returns the committed view in the program's last call, and its connects and disconnects.
    pub fn read_counts(&self) -> [u64; 3] {
        let value = self.cluster.executors[1].read_value("m/0").unwrap();
        [0, 1, 2].map(|index| decode_field(&value, index))
    }

    pub fn read_committed_view(&self) -> u64 {
        let Assignment { lease, number, .. } = self.get_info().assignment;
        self.cluster.executors[1].state.find_grant(lease, number).unwrap().connected_slots
    }
}
