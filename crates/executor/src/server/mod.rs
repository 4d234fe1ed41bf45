//! Runs the engine on real sockets.
//!
//! The calling thread runs the event loop: the engine and all client connections. A second thread
//! moves bytes to and from the voters, and serves HTTP and signals. It decides nothing, so a stuck
//! event loop renews no lease.

mod archive_discovery;
mod archive_links;
mod busy_notices;
mod client;
mod compiler;
mod congestion;
mod datagrams;
mod event_loop;
mod eviction;
mod http;
mod lease_file;
mod links;
mod mismatches;
mod output_throttle;
mod process;
mod status_sampler;
mod stop_timer;
mod streams;
mod trainer;
mod write_thread;

use std::io;
use std::sync::Arc;

use leasehold_config::ExecutorConfig;
use leasehold_metrics::HTTP_LIMITS;
use leasehold_net::{Connector, Listener};
use leasehold_protocol::NodeIndex;
use mio::{Poll, Waker};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

use self::archive_discovery::ArchiveDiscovery;
use self::archive_links::{ArchiveEvent, ArchiveLinks};
pub use self::compiler::{COMPILER_COMMAND, run_compiler};
use self::event_loop::{EventLoop, WAKER_TOKEN};
use self::lease_file::LeaseFile;
use self::links::{LinkEvent, Links};
use self::mismatches::Mismatches;
use self::streams::Streams;
use self::write_thread::WriteThread;
use crate::engine::{DEFAULT_TRAINING_BYTES, Engine, EngineConfig, EngineStatus, StreamId};

const EVENT_QUEUE_LENGTH: usize = 64;
const DEFAULT_MAX_RECORDING_BYTES: usize = 256 << 20;

/// Input for the event loop from the other thread.
enum Event {
    Link {
        node: NodeIndex,
        generation: u64,
        event: LinkEvent,
    },
    Archive {
        index: usize,
        event: ArchiveEvent,
    },
    TcpAnswer {
        node: NodeIndex,
        send_time: leasehold_protocol::Time,
    },
    StreamSocket {
        id: StreamId,
        socket: io::Result<std::net::TcpStream>,
    },
    StatusRequest(oneshot::Sender<EngineStatus>),
    /// A forwarded signal is the supervisor's copy of one that this process may have got directly.
    Signal {
        is_forwarded: bool,
    },
}

#[derive(Clone)]
struct EventSender {
    queue: mpsc::Sender<Event>,
    waker: Arc<Waker>,
}

impl EventSender {
    async fn send_event(&self, event: Event) -> io::Result<()> {
        self.queue.send(event).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.waker.wake()
    }
}

/// Serves until SIGTERM or SIGINT, then moves its delegations to other executors and returns.
/// A second signal ends it at once, which reverts the remaining delegations.
pub fn run_executor(config: ExecutorConfig) -> io::Result<()> {
    let trainer = trainer::Trainer::start_thread()?;
    let compiler = compiler::Compiler::start_thread()?;
    if let Some(core) = config.core {
        leasehold_os::pin_to_core(core)?;
    }
    let huge_pages = process::HugePagePolicy::new();
    let lease_file =
        config.lease_file.as_deref().map(|path| LeaseFile::open(path, config.chain_id));
    let mut lease_file = lease_file.transpose()?.flatten();
    let mut engine = Engine::new(EngineConfig {
        name: config.name.clone(),
        address: config.advertised_address.clone(),
        public_address: config.get_public_address(),
        region: config.region.clone(),
        zone: config.zone.clone(),
        capacity: config.capacity,
        capacity_bytes: config.capacity_bytes,
        training_bytes: config.checkpoint_models.then_some(DEFAULT_TRAINING_BYTES),
        chain_id: config.chain_id,
        key: config.load_key()?,
        voter_count: config.voters.len(),
        seed: rand::random(),
        is_simulated: false,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
        predecessor: lease_file.as_ref().and_then(|file| file.predecessor),
    });
    let max_recording_bytes = config.max_recording_bytes.unwrap_or(DEFAULT_MAX_RECORDING_BYTES);
    engine.configure_archives(config.archives.len(), max_recording_bytes);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("executor-links")
        .enable_all()
        .build()?;
    let poll = Poll::new()?;
    let (queue, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
    let sender = EventSender { queue, waker: Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?) };
    let tls = config.load_server_tls()?;
    let mismatches = Mismatches::default();
    {
        let _context = runtime.enter();
        let listener = Listener::bind(config.http_listen, tls.clone(), HTTP_LIMITS)?;
        runtime.spawn(http::serve_http(
            listener,
            sender.clone(),
            mismatches.clone(),
            config.clone(),
        ));
        for kind in [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::user_defined1()]
        {
            let is_forwarded = kind == SignalKind::user_defined1();
            let (mut signals, sender) = (signal(kind)?, sender.clone());
            runtime.spawn(async move {
                while signals.recv().await.is_some()
                    && sender.send_event(Event::Signal { is_forwarded }).await.is_ok()
                {
                }
            });
        }
    }
    let client_tls = config.load_client_tls()?;
    let streams = Streams::new(
        config.listen.ip(),
        client_tls.clone(),
        runtime.handle().clone(),
        sender.clone(),
    );
    let connector = Connector::new(client_tls);
    // A pinned executor has only its core, on which a second thread would gain nothing.
    let has_spare_core = std::thread::available_parallelism()?.get() > 1;
    let write_thread =
        has_spare_core.then(|| WriteThread::start_thread(sender.waker.clone())).transpose()?;
    let archive_links = ArchiveLinks::start(&config, &connector, runtime.handle(), &sender)?;
    runtime.spawn(ArchiveDiscovery::new(&config, archive_links.context.clone()).run_discovery());
    let links = Links::new(&config, connector, runtime.handle().clone(), sender, mismatches);
    let result = EventLoop::new(
        &config,
        engine,
        poll,
        tls,
        (links, archive_links, streams, write_thread),
        events,
        huge_pages,
    )?
    .run_until_drained(&trainer, &compiler, lease_file.as_mut());
    runtime.shutdown_background();
    result
}
