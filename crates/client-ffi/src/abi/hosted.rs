//! A client whose host supplies the clock, the timer and the connections, as a browser must.

use std::cell::RefCell;
use std::ffi::c_char;
use std::sync::Mutex;
use std::time::Duration;

use leasehold_client::Host;
use leasehold_client::protocol::Time;
use leasehold_client_core::{Action, AddressScope, ConnectionId, CoreConfig, Peer};
use rustc_hash::FxHashMap;

use super::boundary::publish_value;
use super::client::{Client, Transport, lock_mutex};
use super::{to_slice, to_text};
use crate::event::{Event, EventKind};
use crate::value::{ToValue, Value};

thread_local! {
    static LAST_OUTPUT: RefCell<Value> = const { RefCell::new(Value::Null) };
}

/// Gives each connection a consecutive ID, which a host's doubles represent exactly.
pub(super) struct Connections {
    pub host: Host,
    last_id: u64,
    connections: FxHashMap<u64, ConnectionId>,
    ids: FxHashMap<ConnectionId, u64>,
}

impl Connections {
    pub fn poll_action(&mut self) -> Option<Event> {
        Some(match self.host.update_core(|core, _| core.poll_action())? {
            Action::Connect(connection, peer) => {
                self.last_id += 1;
                self.connections.insert(self.last_id, connection);
                self.ids.insert(connection, self.last_id);
                let peer = match peer {
                    Peer::Ledger(node) => node.to_value(),
                    Peer::Executor { address, .. }
                    | Peer::Relay(address)
                    | Peer::Archive(address) => address.to_value(),
                };
                Event::with_value(EventKind::Connect, self.last_id, peer)
            }
            Action::Transmit(connection) => Event::new(EventKind::Transmit, self.ids[&connection]),
            Action::Disconnect(connection) => {
                let id = self.ids.remove(&connection).unwrap_or_default();
                self.connections.remove(&id);
                Event::new(EventKind::Disconnect, id)
            }
        })
    }
}

impl Client {
    pub(super) fn get_connections(&self) -> Option<&Mutex<Connections>> {
        match &self.transport {
            Transport::Hosted(connections) => Some(connections),
            #[cfg(not(target_family = "wasm"))]
            Transport::Native(_) => None,
        }
    }
}

/// Returns `None` if the client is null, is not hosted, or has failed.
fn update_host<T>(client: Option<&Client>, update: impl FnOnce(&Connections) -> T) -> Option<T> {
    // Only a panic poisons the lock.
    let connections = client?.get_connections().filter(|it| !it.is_poisoned())?;
    client?.run_guarded(|| update(&lock_mutex(connections)))
}

/// Also does nothing if the client no longer has connection `id`.
fn update_connection(client: Option<&Client>, id: u64, update: impl FnOnce(&Host, ConnectionId)) {
    update_host(client, |Connections { host, connections, .. }| {
        connections.get(&id).map(|&connection| update(host, connection))
    });
}

fn to_time(now_ms: f64) -> Time {
    Time::from_nanos((now_ms * 1e6) as u64)
}

/// Creates a client that does no I/O. `now_ms` is a reading of a monotonic clock. It takes ownership
/// of `options`, a map with `chain_id`, `node_count`, a `seed` of 32 random bytes, and optionally
/// `key`, `token`, `timeout_ms`, the `archive_count` of further nodes, and the addresses of `relays`.
/// With `has_proxy`, each connection to one of the `node_count` nodes may reach any, and an address may
/// be a path under the proxy's URL. Returns null after an error.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_hosted_client(
    options: Option<Box<Value>>,
    now_ms: f64,
) -> Option<Box<Client>> {
    #[cfg(target_family = "wasm")]
    super::wasm::record_panics();
    Client::create(options, |options| {
        let config = CoreConfig {
            chain_id: options.take("chain_id")?,
            node_count: options.take("node_count")?,
            archive_count: options.take_or("archive_count", 0)?,
            connections_per_executor: 1,
            seed: options.take("seed")?,
        };
        let host = Host::new(config, to_time(now_ms))?;
        let relays = options.take_or("relays", Vec::new())?;
        host.update_core(|core, _| core.set_relays(relays))?;
        if options.take_or("has_proxy", false)? {
            host.update_core(|core, _| core.set_address_scope(AddressScope::Proxy));
        }
        let client = host.create_client();
        let (connections, ids) = Default::default();
        let connections = Connections { host, last_id: 0, connections, ids };
        Ok((client, Transport::Hosted(Mutex::new(connections))))
    })
}

/// Advances a hosted client's clock. Call it before a call, a timeout, input or a disconnect.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_set_time(client: Option<&Client>, now_ms: f64) {
    update_host(client, |connections| connections.host.set_time(to_time(now_ms)));
}

/// Runs a hosted client's timers. Returns the milliseconds after which to call it again.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_handle_timeout(client: Option<&Client>) -> u32 {
    let delay = update_host(client, |it| it.host.handle_timeout()).unwrap_or(Duration::MAX);
    u32::try_from(delay.as_nanos().div_ceil(1_000_000)).unwrap_or(u32::MAX)
}

/// Returns whether a hosted client needs its timer although it has no call, handle or connection.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_has_background_work(client: Option<&Client>) -> bool {
    let has_work = |connections: &Connections| {
        connections.host.update_core(|core, _| core.has_background_work())
    };
    update_host(client, has_work).unwrap_or(false)
}

/// Passes on the next bytes that `connection` received.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_handle_input(
    client: Option<&Client>,
    connection: u64,
    data: *const u8,
    length: usize,
) {
    // SAFETY: the module's contract.
    let bytes = unsafe { to_slice(data, length) };
    update_connection(client, connection, |host, connection| {
        host.update_core(|core, now| core.handle_input(now, connection, bytes));
        // A browser delays the timers of a hidden page, but not its input.
        host.handle_timeout();
    });
}

/// Reports that `connection` failed to open, or ended. Errors quote `reason`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_handle_disconnect(
    client: Option<&Client>,
    connection: u64,
    reason: *const c_char,
) {
    // SAFETY: the module's contract.
    let reason = unsafe { to_text(reason) }.into_owned();
    update_connection(client, connection, |host, connection| {
        host.update_core(|core, now| core.handle_disconnect(now, connection, reason));
    });
}

/// Returns the bytes to write to `connection`, until this thread calls it again. They are whole
/// frames, each a payload after its length in four little-endian bytes.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_take_output(client: Option<&Client>, connection: u64) -> *const Value {
    let last = LAST_OUTPUT.try_with(RefCell::take);
    let mut output = if let Ok(Value::Bytes(bytes)) = last { bytes } else { Vec::new() };
    output.clear();
    update_connection(client, connection, |host, connection| {
        host.update_core(|core, _| core.take_output(connection, &mut output));
    });
    publish_value(&LAST_OUTPUT, Value::Bytes(output))
}
