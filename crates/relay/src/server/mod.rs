//! Runs the hub on the calling thread, and one shard per core. Two more threads accept connections,
//! serve HTTP, and move the hub's bytes to and from the other nodes.

mod http;
mod socket;
mod upstream;
mod worker;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::ConnectionId;
use leasehold_config::RelayConfig;
use leasehold_metrics::HTTP_LIMITS;
use leasehold_net::{
    ConnectionLimiter, Connector, Listener, ListenerLimits, bind_socket, load_client_config,
};
use leasehold_os::read_clock;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};

use self::http::Sample;
use self::upstream::Upstream;
use self::worker::{Job, Worker};
use crate::{Hub, HubConfig, Request, SpectatorId};

/// Connections beyond the spectators, on which a full relay says so, and answers `status`.
const SPARE_CONNECTIONS: usize = 256;
/// One per executor.
const UPSTREAM_DESCRIPTORS: usize = 1024;
/// A shard gets this many connections before the next one gets any, since waking a thread costs more
/// than a write. They take about 3 ms per update.
const MIN_SHARD_CONNECTIONS: usize = 256;
const INPUT_QUEUE_LENGTH: usize = 256;
/// A failed `accept` usually lacks a file descriptor, and would fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// For the hub's thread.
enum Input {
    Bytes(ConnectionId, Vec<u8>),
    Disconnect(ConnectionId, String),
    Requests(Vec<(SpectatorId, Request)>),
}

/// Serves until SIGTERM or SIGINT. Its spectators then take other relays.
pub fn run_relay(config: RelayConfig) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("relay-links")
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_spectators(config));
    runtime.shutdown_background();
    result
}

async fn serve_spectators(config: RelayConfig) -> io::Result<()> {
    let RelayConfig { chain_id, max_connections_per_host, .. } = config;
    let files = config.tls.as_ref();
    let tls =
        files.map(|tls| tls.load_server_config(Some(&config.advertised_address))).transpose()?;
    let connector = Connector::new(files.map(|tls| load_client_config(&tls.ca)).transpose()?);
    let max_connections = config.max_connections.saturating_add(SPARE_CONNECTIONS);
    let limits = ListenerLimits { max_connections, max_connections_per_host }
        .fit_open_file_limit_with_reserve(1, UPSTREAM_DESCRIPTORS);
    let spare_count = SPARE_CONNECTIONS.min(limits.max_connections / 2);
    let (sender, inputs) = mpsc::channel(INPUT_QUEUE_LENGTH);
    let workers = (0..std::thread::available_parallelism()?.get())
        .map(|index| Worker::start_thread(index, chain_id, tls.clone(), sender.clone()))
        .collect::<io::Result<Arc<[_]>>>()?;
    let hub_config = HubConfig {
        name: config.name,
        chain_id,
        voter_count: config.voters.len(),
        archive_count: config.archives.len(),
        shard_count: workers.len(),
        max_spectators: config.max_connections.min(limits.max_connections - spare_count),
        seed: rand::random(),
    };
    let hub = Hub::new(hub_config, read_clock());
    let (samples, sample_receiver) = watch::channel(Sample::from_hub(&hub, read_clock()));
    let listener = TcpListener::from_std(bind_socket(config.listen, tls.is_some())?)?;
    let http_listener = Listener::bind(config.http_listen, tls, HTTP_LIMITS)?;
    let limiter = ConnectionLimiter::new(limits).with_trusted_proxies(&config.trusted_proxies);
    tokio::spawn(accept_connections(listener, limiter, workers.clone()));
    tokio::spawn(http::serve_http(http_listener, sample_receiver, chain_id));
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tracing::info!(address = %config.listen, thread_count = workers.len(), "serving spectators");
    let upstream = Upstream::new(connector, config.voters, config.archives, sender);
    tokio::select! {
        () = run_hub(hub, inputs, upstream, &workers, samples) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}

async fn run_hub(
    mut hub: Hub,
    mut inputs: mpsc::Receiver<Input>,
    mut upstream: Upstream,
    workers: &[Worker],
    samples: watch::Sender<Sample>,
) {
    let mut batch = Vec::new();
    loop {
        let delay = hub.get_core().get_deadline() - read_clock();
        drop(tokio::time::timeout(delay, inputs.recv_many(&mut batch, INPUT_QUEUE_LENGTH)).await);
        let now = read_clock();
        let is_sample_due = now >= hub.get_core().get_deadline();
        for input in batch.drain(..) {
            match input {
                Input::Bytes(id, bytes) => hub.get_core().handle_input(now, id, &bytes),
                Input::Disconnect(id, reason) => hub.get_core().handle_disconnect(now, id, reason),
                Input::Requests(requests) => {
                    requests
                        .into_iter()
                        .for_each(|(id, request)| hub.handle_request(now, id, request));
                }
            }
        }
        hub.advance(now);
        for (index, worker) in workers.iter().enumerate() {
            let commands = hub.take_commands(index);
            if !commands.is_empty() && worker.count_connections() > 0 {
                worker.send_job(Job::Run(commands));
            }
        }
        upstream.perform_actions(hub.get_core());
        if is_sample_due {
            samples.send_replace(Sample::from_hub(&hub, now));
        }
    }
}

async fn accept_connections(
    listener: TcpListener,
    limiter: ConnectionLimiter,
    workers: Arc<[Worker]>,
) {
    leasehold_metrics::watch_listener("client_connections", &limiter);
    loop {
        let accepted = listener.accept().await;
        let (socket, address) =
            match accepted.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
        if let Some(serial) = limiter.evict_connection(address.ip()) {
            workers.iter().for_each(|worker| worker.send_job(Job::Evict { serial }));
        }
        let get_load = |worker: &&Worker| worker.count_connections().max(MIN_SHARD_CONNECTIONS - 1);
        match (limiter.acquire_permit(address.ip()), workers.iter().min_by_key(get_load)) {
            (Some(permit), Some(worker)) => worker.add_socket(socket, permit),
            _ => tracing::debug!(%address, "refused a connection above the listener's limits"),
        }
    }
}
