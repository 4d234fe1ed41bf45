//! The relays that a client knows, and its connections to them. Each relayed handle has its own.

use slotmap::SecondaryMap;

use crate::environment::Environment;
use crate::network::Network;
use crate::{ConnectionId, Error, HandleId, Peer, Result};

/// 1.5 s, which is more than three intervals of a relay's heartbeats. A late tick counts as one,
/// because this process may not have read meanwhile.
const SILENT_TICK_LIMIT: u32 = 30;

struct RelayConnection {
    handle: HandleId,
    silent_tick_count: u32,
    tick_limit: u32,
}

/// Where the addresses of the relays come from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum RelaySource {
    #[default]
    Application,
    /// A ledger node, whose last answer named some.
    Ledger,
    /// A ledger node, but none has named any, or the last one asked has not.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Relays {
    pub addresses: Vec<String>,
    pub source: RelaySource,
    /// Counts the ledger's answers that named no relay.
    pub empty_answer_count: u32,
    connections: SecondaryMap<ConnectionId, RelayConnection>,
}

fn is_authority(text: &[u8], needs_port: bool) -> bool {
    let (host, port) = text.split_at(
        (text.iter().rposition(|byte| b":]".contains(byte)))
            .filter(|&index| text[index] == b':')
            .unwrap_or(text.len()),
    );
    let (host, punctuation) = match host {
        [b'[', host @ .., b']'] => (host, &b":."[..]),
        host => (host, &b".-_"[..]),
    };
    let add_digit = |sum: u16, byte: &u8| {
        sum.checked_mul(10)?.checked_add(char::from(*byte).to_digit(10)? as u16)
    };
    port.get(1..).map_or(!needs_port, |digits| digits.iter().try_fold(0, add_digit) > Some(0))
        && !host.is_empty()
        && host.iter().all(|byte| byte.is_ascii_alphanumeric() || punctuation.contains(byte))
}

pub(crate) fn check_address(address: &str) -> Result<()> {
    let schemes = ["http://", "https://", "ws://", "wss://"];
    let is_valid = match schemes.iter().find_map(|scheme| address.strip_prefix(scheme)) {
        Some(rest) => rest
            .as_bytes()
            .split(|&byte| byte == b'/')
            .next()
            .is_some_and(|text| is_authority(text, false)),
        None => address.starts_with('/') || is_authority(address.as_bytes(), true),
    };
    let create_error = || {
        Error::invalid(["\"", address, "\" in relays is not HOST:PORT, a URL or a path"].concat())
    };
    is_valid.then_some(()).ok_or_else(create_error)
}

impl Relays {
    pub fn start_discovery(&mut self) {
        if self.addresses.is_empty() {
            self.source = RelaySource::Unknown;
        }
    }

    /// Takes a ledger node's answer. The handles that observe through a relay keep the last addresses.
    pub fn set_discovered_addresses(&mut self, addresses: Vec<String>) {
        if self.source == RelaySource::Application {
        } else if addresses.is_empty() {
            self.source = RelaySource::Unknown;
            self.empty_answer_count += 1;
        } else {
            (self.source, self.addresses) = (RelaySource::Ledger, addresses);
        }
    }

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

#[test]
fn accepts_only_an_address_a_url_or_a_path() {
    for address in
        ["a.example:1", "10.0.0.1:65535", "[::1]:7", "/relays", "https://a", "ws://[::1]/r"]
    {
        assert!(check_address(address).is_ok(), "{address}");
    }
    for address in [
        "",
        "a",
        "a:",
        ":1",
        "a:0",
        "a:65536",
        "a:+1",
        "a b:1",
        "::1:7",
        "a:1/r",
        "ftp://a:1",
        "https://",
    ] {
        assert!(check_address(address).is_err(), "{address}");
    }
}
