//! The sockets and the timer on tokio: one task per connection, and one for the timer.

use std::path::Path;
use std::sync::{Arc, LazyLock, Weak};
use std::task::Waker;
use std::time::{Duration, Instant};

use leasehold_client_core::{Action, AddressScope, ConnectionId, Core, CoreConfig, Peer};
use leasehold_net::Connector;
use leasehold_protocol::Time;
use rand::TryRngCore;
use rand::rngs::OsRng;
use slotmap::SecondaryMap;
use tokio::task::AbortHandle;

use super::connection::{FinalOutput, run_connection};
use super::{Driver, Platform, Shared};
use crate::{Client, ClientOptions, Error, Profile, Result};

/// How long the abandonment of cancelled delegations may outlast a client. It takes about 20 s.
const MAX_ABANDONMENT_TIME: Duration = Duration::from_secs(60);
const ABANDONMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Creates a client on the current tokio runtime. It connects when it needs to, and signs with
    /// the profile's key, if the profile has one.
    pub fn new(profile: &Profile) -> Result<Self> {
        Self::with_options(profile, ClientOptions::default())
    }

    /// As [`new`](Self::new), with the profile in the file at `path`.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self> {
        Self::new(&Profile::load(path.as_ref()).map_err(to_configuration_error)?)
    }

    pub fn with_options(profile: &Profile, options: ClientOptions) -> Result<Self> {
        let key = profile.load_key().map_err(to_configuration_error)?;
        Ok(Self::from_driver(start_driver(profile, options)?, key, options.request))
    }

    /// Returns the bytes that all connections of this client and its clones have received, without
    /// TCP and TLS headers.
    pub fn count_received_bytes(&self) -> u64 {
        match &self.driver.lock().platform {
            Platform::Native(sockets) => sockets.received_bytes,
            Platform::Hosted(_) => 0,
        }
    }

    /// Whether a cancelled or failed `delegate` may have created a match that this client has yet to
    /// abandon. That continues on the runtime for up to 60 s after the client is dropped.
    pub fn has_cancelled_delegations(&self) -> bool {
        self.driver.lock().core.has_background_work()
    }

    /// Waits for up to 60 s while it [has cancelled delegations](Self::has_cancelled_delegations). Call
    /// it before the runtime ends, or their fees and locks remain until their matches time out.
    pub async fn wait_for_cancelled_delegations(&self) {
        let deadline = Instant::now() + MAX_ABANDONMENT_TIME;
        while self.has_cancelled_delegations() && Instant::now() < deadline {
            tokio::time::sleep(ABANDONMENT_POLL_INTERVAL).await;
        }
    }
}

/// The standard library's clock, which every system has. No promise depends on a client's clock.
pub(super) fn read_clock() -> Time {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    // The core subtracts durations from the time, which saturates at zero.
    Time::ZERO + Duration::from_secs(24 * 3600) + ORIGIN.elapsed()
}

fn to_configuration_error(error: impl std::fmt::Display) -> Error {
    Error::Configuration(format!("{error:#}"))
}

fn start_driver(profile: &Profile, options: ClientOptions) -> Result<Arc<Driver>> {
    let runtime = tokio::runtime::Handle::try_current().map_err(to_configuration_error)?;
    let connector = profile.create_connector().map_err(to_configuration_error)?;
    let mut ledger_addresses = profile.list_ledger_addresses();
    if ledger_addresses.is_empty() {
        return Err(to_configuration_error("the profile lists no ledger node"));
    }
    // The thread's own generator would give equal seeds to the children of a `fork`.
    let mut seed = [0; 32];
    OsRng.try_fill_bytes(&mut seed).map_err(to_configuration_error)?;
    let config = CoreConfig {
        chain_id: profile.chain_id,
        node_count: ledger_addresses.len(),
        archive_count: profile.archives.len(),
        connections_per_executor: options.connections_per_executor,
        seed,
    };
    ledger_addresses.extend_from_slice(&profile.archives);
    let driver = Arc::new_cyclic(|driver| {
        let (driver, runtime, tasks) = (driver.clone(), runtime.clone(), SecondaryMap::new());
        let sockets = Sockets {
            driver,
            runtime,
            connector,
            ledger_addresses,
            tasks,
            received_bytes: 0,
            is_retained: false,
        };
        Driver::new(config, Platform::Native(sockets), read_clock())
    });
    driver.update_core(|core, _| core.set_relays(profile.relays.clone()))?;
    if profile.url.is_some() {
        driver.update_core(|core, _| core.set_address_scope(AddressScope::Proxy));
    }
    runtime.spawn(run_timer(Arc::downgrade(&driver)));
    Ok(driver)
}

async fn run_timer(driver: Weak<Driver>) {
    while let Some(delay) = driver.upgrade().map(|driver| driver.handle_timeout()) {
        tokio::time::sleep(delay).await;
    }
}

/// Keeps `driver` alive while its core has background work.
async fn retain_driver(driver: Arc<Driver>) {
    let mut remaining_time = MAX_ABANDONMENT_TIME;
    while !remaining_time.is_zero() && driver.lock().update_retention() {
        tokio::time::sleep(ABANDONMENT_POLL_INTERVAL).await;
        if Arc::strong_count(&driver) == 1 {
            remaining_time = remaining_time.saturating_sub(ABANDONMENT_POLL_INTERVAL);
        }
    }
}

pub(super) struct Sockets {
    /// Tasks hold weak references, so that they end with the last user of the client.
    driver: Weak<Driver>,
    runtime: tokio::runtime::Handle,
    connector: Connector,
    ledger_addresses: Vec<String>,
    tasks: SecondaryMap<ConnectionId, ConnectionTask>,
    received_bytes: u64,
    /// A task of `retain_driver` runs.
    is_retained: bool,
}

struct ConnectionTask {
    task: AbortHandle,
    /// Present while the task waits for output.
    waker: Option<Waker>,
    final_output: FinalOutput,
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Sockets {
    #[inline]
    pub fn perform_actions(&mut self, core: &mut Core) {
        while let Some(action) = core.poll_action() {
            match action {
                Action::Transmit(id) => {
                    if let Some(waker) = self.tasks.get_mut(id).and_then(|task| task.waker.take()) {
                        waker.wake();
                    }
                }
                Action::Connect(id, peer) => self.start_task(id, peer),
                Action::Disconnect(id) => drop(self.tasks.remove(id)),
            }
        }
    }

    pub fn retain_driver(&mut self, core: &Core) {
        if !self.is_retained
            && core.has_background_work()
            && let Some(driver) = self.driver.upgrade()
        {
            self.is_retained = true;
            self.runtime.spawn(retain_driver(driver));
        }
    }

    fn start_task(&mut self, id: ConnectionId, peer: Peer) {
        let address = match peer {
            Peer::Ledger(node) => self.ledger_addresses[usize::from(node)].clone(),
            Peer::Executor { address, .. } | Peer::Relay(address) | Peer::Archive(address) => {
                address
            }
        };
        let final_output = FinalOutput::default();
        let (driver, connector) = (self.driver.clone(), self.connector.clone());
        let run = run_connection(driver, connector, id, address, final_output.clone());
        let task = self.runtime.spawn(run).abort_handle();
        self.tasks.insert(id, ConnectionTask { task, waker: None, final_output });
    }
}

impl Shared {
    pub(super) fn handle_input(&mut self, now: Time, id: ConnectionId, input: &[u8]) {
        if let Platform::Native(sockets) = &mut self.platform {
            sockets.received_bytes += input.len() as u64;
        }
        self.core.handle_input(now, id, input);
    }

    /// Returns whether the task of `retain_driver` continues.
    fn update_retention(&mut self) -> bool {
        let Platform::Native(sockets) = &mut self.platform else { return false };
        sockets.is_retained = self.core.has_background_work();
        sockets.is_retained
    }

    /// Wakes `waker` when the connection has output.
    pub(super) fn wait_for_output(&mut self, id: ConnectionId, waker: &Waker) {
        if let Platform::Native(sockets) = &mut self.platform
            && let Some(task) = sockets.tasks.get_mut(id)
        {
            task.waker.get_or_insert_with(|| waker.clone());
        }
    }
}

/// A process may exit right after it drops its client, and its executors still need the releases.
impl Drop for Shared {
    fn drop(&mut self) {
        let Platform::Native(sockets) = &self.platform else { return };
        for (id, connection) in &sockets.tasks {
            let mut output = Vec::new();
            self.core.take_output(id, &mut output);
            connection.final_output.get_or_init(|| output);
        }
    }
}
