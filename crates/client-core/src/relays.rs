//! The relays that a client knows, and its connections to them. Each relayed handle has its own.

use slotmap::SecondaryMap;

use crate::environment::Environment;
use crate::network::Network;
use crate::{ConnectionId, HandleId, Peer};

/// 1.5 s, which is more than three intervals of a relay's heartbeats. A late tick counts as one,
/// because this process may not have read meanwhile.
const SILENT_TICK_LIMIT: u32 = 30;

struct RelayConnection {
    handle: HandleId,
    silent_tick_count: u32,
    tick_limit: u32,
}

#[derive(Default)]
pub(crate) struct Relays {
    pub addresses: Vec<String>,
    connections: SecondaryMap<ConnectionId, RelayConnection>,
}

impl Relays {
    /// `index` wraps around. `round` counts how often all relays have failed in turn, and doubles the
    /// timeout up to twice, since the round trip may be longer.
    pub fn connect_handle(
        &mut self,
        environment: &mut Environment,
        handle: HandleId,
        (index, round): (usize, usize),
    ) -> ConnectionId {
        let address = self.addresses[index % self.addresses.len()].clone();
        let id = environment.network.connect(Peer::Relay(address));
        let tick_limit = SILENT_TICK_LIMIT << round.min(2);
        self.connections.insert(id, RelayConnection { handle, silent_tick_count: 0, tick_limit });
        id
    }

    pub fn disconnect(&mut self, network: &mut Network, id: ConnectionId) {
        self.connections.remove(id);
        network.disconnect(id);
    }

    pub fn get_handle(&self, id: ConnectionId) -> Option<HandleId> {
        self.connections.get(id).map(|connection| connection.handle)
    }

    pub fn observe_input(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.silent_tick_count = 0;
        }
    }

    /// Returns the connections whose relays have become silent.
    pub fn handle_tick(&mut self, environment: &Environment) -> Vec<ConnectionId> {
        let mut silent = Vec::new();
        for (id, connection) in &mut self.connections {
            connection.silent_tick_count += 1;
            if connection.silent_tick_count > connection.tick_limit
                && !environment.network.is_downloading(id, environment.now)
            {
                silent.push(id);
            }
        }
        silent
    }
}
