//! Starts the threads, and is the application's handle to them.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{
    AgreedDigest, Config, Consensus, Entry, Event, ForwardMode, LogIndex, LogPosition,
    SnapshotKind, Status, Term,
};
use leasehold_net::{Connector, Listener, NodeIdentity, PEER_LIMITS, TlsFiles};
use leasehold_os::read_clock;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{ChainId, ClusterVersion, NodeIndex, StateHash, Time, VersionRange};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use crate::files::lock;
use crate::raft_thread::{Input, InputSender, RaftThread, run_delivery, run_loader, run_writer};
use crate::snapshot::SnapshotStore;
use crate::transport::Transport;
use crate::versions::Versions;
use crate::{AttachedStore, Error, SnapshotReader, Storage, WrittenSnapshot};

const READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    pub consensus: Config,
    pub chain_id: ChainId,
    /// The hash of the state before the first entry. A peer that names another one is refused.
    pub first_state_hash: Option<StateHash>,
    /// That of the loaded state. See [`Replication::raise_active_version`].
    pub active_version: ClusterVersion,
    pub listen_address: SocketAddr,
    /// `HOST:PORT` of each voter's peer listener, by index. Each connect resolves the host.
    pub voter_addresses: Vec<String>,
    /// With TLS, both ends of a connection need the certificate of the index that they claim.
    pub tls: Option<TlsFiles>,
}

impl ReplicationConfig {
    pub fn new(
        node: NodeIndex,
        chain_id: ChainId,
        listen_address: SocketAddr,
        voter_addresses: Vec<String>,
        tls: Option<TlsFiles>,
    ) -> Self {
        let consensus = Config::new(node, rand::random());
        Self {
            consensus,
            chain_id,
            first_state_hash: None,
            active_version: 0,
            listen_address,
            voter_addresses,
            tls,
        }
    }
}

/// Writes the state as of the committed entry at `position`.
pub struct AgreedState {
    pub position: LogPosition,
    pub write_state: Box<WriteState>,
}

type WriteState = dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send;

/// Returns a state for a peer, if this node has one of that kind.
pub type StateSource = Box<dyn Fn(SnapshotKind) -> Option<AgreedState> + Send + Sync>;

/// Turns what a peer's `AgreedState` writes into the contents of a snapshot, and perhaps a synced store.
pub type StateReceiver =
    Arc<dyn Fn(&mut dyn Read, &mut dyn Write) -> io::Result<Option<AttachedStore>> + Send + Sync>;

/// Performs `Action::RecordDigests`, and returns after the sync. An error stops the node.
pub type DigestWriter = Box<dyn Fn(&[AgreedDigest]) -> io::Result<()> + Send>;

/// Takes the sender and the data of a `Body::Gossip`. It must not block.
pub type GossipHandler = Box<dyn Fn(NodeIndex, &[u8]) + Send>;

/// Called in order on one thread. A call may block, which delays only later deliveries.
pub trait Application: Send + 'static {
    /// After `Event::Appended`, returns the argument of `Consensus::handle_delivered`.
    fn handle_event(&mut self, event: Event) -> Option<StateHash>;
    /// Precedes an `Event::Appended` if the next entry is already waiting, as in a replay. It may
    /// never be delivered.
    fn announce_entry(&mut self, _next_entry: &Entry) {}
    /// Is called once. The result is used on other threads.
    fn create_state_source(&self) -> StateSource {
        Box::new(|_| None)
    }
    /// Is called once. The result runs on a thread of its own for each transfer.
    fn create_state_receiver(&self) -> StateReceiver {
        Arc::new(|input, output| io::copy(input, output).map(|_| None))
    }
    /// Is called once. The result runs on its own thread, so that it syncs beside the log.
    fn create_digest_writer(&self) -> DigestWriter {
        Box::new(|_| Ok(()))
    }
    /// Is called once. The result runs on the Raft thread.
    fn create_gossip_handler(&self) -> GossipHandler {
        Box::new(|_, _| {})
    }
    /// Replaces the whole state, uncommitted entries included.
    fn restore_snapshot(&mut self, snapshot: SnapshotReader) -> io::Result<()>;
    /// Replication has stopped, as it does on a full disk or corrupt file. This is the last call.
    fn handle_failure(&mut self, error: Error);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no leader with a quorum confirmed the read within {READ_TIMEOUT:?}")]
pub struct Unavailable;

/// Cheap to clone. The threads run until `stop`.
#[derive(Clone)]
pub struct Replication {
    inputs: InputSender,
    status: Arc<Mutex<Status>>,
    snapshots: SnapshotStore,
    /// Counts the calls of `Application::restore_snapshot` that have returned.
    restore_count: Arc<AtomicU64>,
    versions: Arc<Versions>,
    threads: Arc<Mutex<Vec<JoinHandle<()>>>>,
}

impl Replication {
    pub fn start(
        config: ReplicationConfig,
        storage: Storage,
        application: impl Application,
    ) -> io::Result<Self> {
        let (sender, input_receiver) = mpsc::channel();
        let inputs =
            InputSender { sender, queued_message_count: Arc::default(), reads: Arc::default() };
        let (transport, runtimes) = start_transport(&config, &storage, &inputs, &application)?;
        let (writes, write_receiver) = mpsc::channel();
        let (digest_writes, digest_receiver) = mpsc::channel();
        let (loads, load_receiver) = mpsc::channel();
        let (deliveries, delivery_receiver) = mpsc::channel();
        let stored = storage.get_stored_state();
        let replication = Self {
            inputs,
            status: Arc::default(),
            snapshots: storage.snapshots.clone(),
            restore_count: Arc::default(),
            versions: transport.versions.clone(),
            threads: Arc::default(),
        };
        let raft_thread = RaftThread {
            consensus: Consensus::new(config.consensus, &stored, read_clock()),
            transport,
            status: replication.status.clone(),
            writes,
            digest_writes,
            loads,
            deliveries,
            handle_gossip: application.create_gossip_handler(),
            has_new_reads: false,
            next_read_time: Time::ZERO,
            waiting_reads: Default::default(),
            restart_points: Default::default(),
            restores: Default::default(),
            restore_count: 0,
        };
        let log_reader = storage.reader.clone();
        replication.spawn_thread("log-reader", move |inputs| {
            run_loader(&log_reader, &load_receiver, inputs)
        })?;
        let write_digests = application.create_digest_writer();
        replication.spawn_thread("digest-writer", move |inputs| {
            digest_receiver.iter().try_for_each(|digests| {
                write_digests(&digests).map(|()| inputs.send(Input::DigestsRecorded))
            })
        })?;
        let restore_count = replication.restore_count.clone();
        replication.spawn_thread("delivery", move |inputs| {
            run_delivery(application, &delivery_receiver, &restore_count, inputs);
            Ok(())
        })?;
        let writer = replication.spawn_thread("log-writer", move |inputs| {
            run_writer(storage, &write_receiver, inputs)
        })?;
        let raft = replication.spawn_thread("raft", move |_| {
            leasehold_os::mark_interactive();
            raft_thread.run(&input_receiver);
            drop(runtimes);
            Ok(())
        })?;
        lock(&replication.threads).extend([raft, writer]);
        Ok(replication)
    }

    fn spawn_thread(
        &self,
        name: &str,
        run: impl FnOnce(&InputSender) -> io::Result<()> + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let inputs = self.inputs.clone();
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            if let Err(error) = run(&inputs) {
                inputs.send(Input::Failure(error));
            }
        })
    }

    /// Appends `data` if this node still leads in `term`. See `Event::Leading`.
    pub fn propose(&self, term: Term, data: Bytes) {
        self.inputs.send(Input::Propose(term, data));
    }

    /// See `Consensus::forward`.
    pub fn forward(&self, to: NodeIndex, data: Bytes, mode: ForwardMode) {
        self.inputs.send(Input::Forward { to, data, mode });
    }

    /// See `Consensus::send_gossip`.
    pub fn send_gossip(&self, data: Bytes) {
        self.inputs.send(Input::Gossip(data));
    }

    /// See `Consensus::send_preview`.
    pub fn send_preview(&self, data: Bytes) {
        self.inputs.send(Input::Preview(data));
    }

    /// See `Consensus::handle_divergence`.
    pub fn report_divergence(&self) {
        self.inputs.send(Input::Diverged);
    }

    /// Returns an index at or after every entry that committed before this call. Concurrent calls
    /// share their messages, and a call waits through an election.
    pub async fn read_index(&self) -> Result<LogIndex, Unavailable> {
        let (sender, receiver) = oneshot::channel();
        self.inputs.send_read(sender);
        let result = tokio::time::timeout(READ_TIMEOUT, receiver).await;
        result.ok().and_then(Result::ok).ok_or(Unavailable)
    }

    pub fn get_status(&self) -> Status {
        lock(&self.status).clone()
    }

    /// From now on, a peer that lacks `version` cannot connect.
    pub fn raise_active_version(&self, version: ClusterVersion) {
        self.versions.active_version.fetch_max(version, Ordering::Relaxed);
    }

    /// Returns the ranges of the nodes that are connected to this voter.
    pub fn list_peer_versions(&self) -> BTreeMap<NodeIndex, VersionRange> {
        self.versions.list_peers()
    }

    /// See `Consensus::set_archived_index`.
    pub fn set_archived_index(&self, index: LogIndex) {
        self.inputs.send(Input::SetArchivedIndex(index));
    }

    /// See `Consensus::transfer_leadership`. `get_status` shows the outcome.
    pub fn transfer_leadership(&self, target: Option<NodeIndex>) {
        self.inputs.send(Input::TransferLeadership(target));
    }

    /// Writes and syncs the state as of the committed entry at `position`, on the calling thread.
    pub fn write_snapshot(
        &self,
        position: LogPosition,
        write_state: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<WrittenSnapshot> {
        self.snapshots.write(position, write_state)
    }

    /// Restarts use `snapshot` from now on, unless a newer one is in use or a restore is on its way.
    pub fn set_restart_point(&self, snapshot: WrittenSnapshot) {
        self.inputs
            .send(Input::SetRestartPoint(snapshot, self.restore_count.load(Ordering::Acquire)));
    }

    /// Returns once the connections are closed and the data directory is unlocked.
    pub fn stop(&self) {
        self.inputs.send(Input::Stop);
        for thread in lock(&self.threads).drain(..) {
            thread.join().expect("a replication thread panicked");
        }
    }
}

/// Can be dropped inside another runtime, unlike `Runtime`.
struct OwnedRuntime(Option<Runtime>);

impl Drop for OwnedRuntime {
    fn drop(&mut self) {
        match self.0.take() {
            Some(runtime) if tokio::runtime::Handle::try_current().is_err() => {
                runtime.shutdown_timeout(Duration::from_secs(1));
            }
            Some(runtime) => runtime.shutdown_background(),
            None => {}
        }
    }
}

fn start_runtime(
    name: &str,
    thread_count: usize,
) -> io::Result<(tokio::runtime::Handle, OwnedRuntime)> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count).thread_name(name).enable_all().build()?;
    Ok((runtime.handle().clone(), OwnedRuntime(Some(runtime))))
}

fn start_transport(
    config: &ReplicationConfig,
    storage: &Storage,
    inputs: &InputSender,
    application: &impl Application,
) -> io::Result<(Arc<Transport>, [OwnedRuntime; 2])> {
    let (control_handle, control_runtime) = start_runtime("peer-control", 1)?;
    control_handle.spawn(async { leasehold_os::mark_interactive() });
    // A leader encrypts each block once per follower.
    let (bulk_handle, bulk_runtime) = start_runtime("peer-bulk", VOTER_COUNT - 1)?;
    if let Some(tls) = &config.tls {
        tls.check_identity(NodeIdentity::Ledger(config.consensus.node))?;
    }
    let server_tls = config.tls.as_ref().map(TlsFiles::load_peer_server_config).transpose()?;
    let client_tls = config.tls.as_ref().map(TlsFiles::load_peer_client_config).transpose()?;
    let listener = {
        // Accepted sockets are polled by the listener's runtime, which must be the responsive one.
        let _context = control_handle.enter();
        Listener::bind(config.listen_address, server_tls, PEER_LIMITS)?
    };
    let transport = Arc::new(Transport {
        node: config.consensus.node,
        chain_id: config.chain_id,
        first_state_hash: config.first_state_hash,
        mismatched_voters: Mutex::default(),
        versions: Arc::new(Versions {
            active_version: config.active_version.into(),
            peers: Mutex::default(),
        }),
        voter_addresses: config.voter_addresses.iter().take(VOTER_COUNT).cloned().collect(),
        connector: Connector::new(client_tls),
        inputs: inputs.clone(),
        snapshots: storage.snapshots.clone(),
        partial_fetch: Mutex::default(),
        bulk_runtime: bulk_handle,
        outgoing_streams: Mutex::default(),
        state_source: application.create_state_source(),
        state_receiver: application.create_state_receiver(),
        routes: Mutex::default(),
    });
    transport.spawn_tasks(&control_handle, listener);
    Ok((transport, [control_runtime, bulk_runtime]))
}
