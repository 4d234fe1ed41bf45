//! Chooses among the connections that a driver has to one peer.

use std::collections::BTreeMap;

/// A peer can have several connections at once. A voter that resumes from a pause accepts all that
/// a replica has opened and abandoned meanwhile, in any order, so the newest need not be the live
/// one. Only the live one receives frames, so messages go to the one that received last.
pub struct Routes<Peer, Connection> {
    /// The open connections of each peer, with the preferred one last.
    connections: BTreeMap<Peer, Vec<Connection>>,
}

impl<Peer, Connection> Default for Routes<Peer, Connection> {
    fn default() -> Self {
        Self { connections: BTreeMap::new() }
    }
}

impl<Peer: Ord, Connection: PartialEq> Routes<Peer, Connection> {
    pub fn find_connection(&self, peer: &Peer) -> Option<&Connection> {
        self.connections.get(peer)?.last()
    }

    pub fn add_connection(&mut self, peer: Peer, connection: Connection) {
        self.connections.entry(peer).or_default().push(connection);
    }

    /// Follows each frame that `connection` receives, keepalives included.
    pub fn record_frame(&mut self, peer: &Peer, connection: &Connection) {
        if let Some(connections) = self.connections.get_mut(peer) {
            connections.sort_by_key(|other| other == connection);
        }
    }

    pub fn remove_connection(&mut self, peer: &Peer, connection: &Connection) {
        if let Some(connections) = self.connections.get_mut(peer) {
            connections.retain(|other| other != connection);
        }
    }
}
