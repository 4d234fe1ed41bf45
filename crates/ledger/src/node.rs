//! Starts and stops a ledger node.

use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use leasehold_config::{GenesisFile, LedgerConfig};
use leasehold_ledger_core::Sequencer;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_replication::{Replication, ReplicationConfig, Storage};
use prometheus_client::registry::Registry;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};

use crate::NodeHandle;
use crate::active_version::{check_active_version, record_active_version};
use crate::archive::{ArchiveHandle, StartHeights, configure_log_retention, retain_unarchived_log};
use crate::connection::{AnonymousLimits, accept_clients};
use crate::forwarded_listings::ListingPeers;
use crate::handle::Shared;
use crate::http::start_http_server;
use crate::last_principals::record_principals;
use crate::liveness_file::read_record;
use crate::liveness_thread::start_liveness_thread;
use crate::loading::{DeferredGenesis, LoadPurpose, LoadedState, StateOrigin, load_checked_state};
use crate::merger::Merger;
use crate::metrics::Metrics;
use crate::prefault::run_prefaulter;
use crate::prefetcher::ReplayPrefetcher;
use crate::published_digest::DigestFile;
use crate::runtimes::Runtimes;
use crate::safe_stop::SafeStop;
use crate::scrubber::run_scrubber;
use crate::sequencer_thread::{Input, SequencerHandle, SequencerThread};
use crate::start_marker::{check_marker, create_marker};
use crate::start_permit::{has_permit, wait_for_permit};
use crate::stores::Stores;
use crate::validator::{Validator, run_validator};

/// Three connections for each of 255 replicas.
const PEER_DESCRIPTORS: usize = 3 * 255;
const INPUT_QUEUE_LENGTH: usize = 8;
/// Holds the requests that arrive while the sequencer executes one block.
const COMMAND_QUEUE_LENGTH: usize = 16_384;
/// A leader that cannot hand over in this time stops anyway, and its peers elect another.
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a node has ended without an error.
pub enum Exit {
    Stopped,
    /// It has been permitted to begin its chain, which only a new process does.
    Restart,
}

/// Runs a node until SIGTERM or SIGINT, or until its disk or its log cannot be used. The caller
/// must then exit the process, which is faster than freeing the state.
///
/// `required_poll_answers` overrides [`leasehold_consensus::Config::required_poll_answers`].
pub fn run_ledger(
    mut config: LedgerConfig,
    required_poll_answers: Option<usize>,
) -> anyhow::Result<Exit> {
    let [client_limiter, http_limiter] = config.limits.share_open_file_limit(
        PEER_DESCRIPTORS
            + leasehold_store::MAX_OPEN_FILES
            + usize::from(config.is_archive()) * leasehold_archive::MAX_OPEN_FILES,
    );
    leasehold_metrics::watch_listener("client_connections", &client_limiter);
    leasehold_metrics::watch_listener("http_connections", &http_limiter);
    config.limits = client_limiter.get_limits();
    config.core_count.into_iter().for_each(leasehold_ledger_state::limit_execution_cores);
    let genesis = config.load_genesis()?;
    let has_chain_started = match config.requires_start_command {
        true => !config.is_replica() && !has_permit(&config),
        false => check_marker(&config, genesis.chain_id)?,
    };
    check_active_version(&config.data_dir)?;
    let (mut storage, snapshot) = Storage::open_with_retention(
        &config.data_dir,
        genesis.chain_id,
        config.index,
        config.retains_log(),
    )?;
    let had_snapshot = snapshot.is_some();
    // A replica's marker is optional, and no block waits for one.
    let is_joining = has_chain_started || config.is_replica();
    let purpose = if is_joining { LoadPurpose::Join } else { LoadPurpose::Start };
    let (LoadedState { position, state, store, origin }, first_state_hash) =
        load_checked_state(&config, &genesis, &mut storage, snapshot, purpose)?;
    let (is_from_rows, active_version) = (origin == StateOrigin::Rows, state.get_active_version());
    if has_chain_started {
        storage.expect_entries();
    }
    storage.add_store_bytes(store.count_bytes());
    // The last process may have stopped before its merge.
    let unmerged_state = is_from_rows.then(|| state.to_records_only());
    let mut sequencer = Sequencer::new(&config.name, config.index, position, state);
    let deferred_genesis = (origin == StateOrigin::HashOnly).then(|| {
        sequencer.release_state();
        let (directory, genesis) = (config.data_dir.clone(), genesis.clone());
        DeferredGenesis { directory, genesis, store: store.clone() }
    });
    if origin == StateOrigin::Placeholder {
        sequencer.handle_corrupt_records();
    }
    // Each start repeats the migration until this snapshot replaces the earlier release's.
    if origin == StateOrigin::Copy && position.index > 0 {
        sequencer.request_snapshot();
    }
    let (digest_file, recorded_digests) =
        DigestFile::open(&config.data_dir, first_state_hash, !storage.is_empty())?;
    sequencer.expect_digests(&recorded_digests);
    if let Some(record) = read_record(&config.data_dir, genesis.chain_id, !storage.is_empty()) {
        let liveness = &sequencer.get_view().liveness;
        liveness.lock_monitor().restore_record(leasehold_os::read_clock(), &record);
    }
    sequencer.set_cpu_clock(leasehold_os::read_thread_clock);

    let core_count = thread::available_parallelism()?.get();
    let own_core_count = config.core_count.map_or(core_count, usize::from);
    let client_thread_count = (own_core_count / 4).clamp(2, 8);
    let client_runtime = create_runtime("client", client_thread_count)?;
    let lease_runtime = create_runtime("lease", (core_count / 8).clamp(1, 4))?;
    let watch_runtime = (tokio::runtime::Builder::new_multi_thread().thread_name("watch"))
        .worker_threads((core_count / 8).clamp(1, 4))
        .enable_all()
        .build()?;
    let _context = client_runtime.enter();
    let listener = config.bind_client_listener(client_limiter)?;

    let (input_sender, inputs) = crossbeam_channel::bounded(INPUT_QUEUE_LENGTH);
    let (command_sender, commands) = crossbeam_channel::bounded(COMMAND_QUEUE_LENGTH);
    let mut replication_config = configure_replication(&config, &genesis);
    replication_config.active_version = active_version;
    replication_config.first_state_hash = first_state_hash;
    replication_config.consensus.has_chain_started = has_chain_started;
    replication_config.consensus.recorded_digests = recorded_digests;
    // The rejected snapshot may be a copy of the leader's.
    replication_config.consensus.avoids_leader_snapshot =
        origin == StateOrigin::Placeholder || (had_snapshot && position.index == 0);
    if let Some(answer_count) = required_poll_answers {
        tracing::warn!(answer_count, "recovering without all voters, which can lose blocks");
        replication_config.consensus.required_poll_answers = answer_count;
    }
    let (view, views) = watch::channel(sequencer.get_view().clone());
    let failures = input_sender.clone();
    let merger = Merger::start(move |error| drop(failures.send(Input::Failure(error))))?;
    unmerged_state.into_iter().for_each(|state| merger.request_merge(state));
    let stores = Stores::new(&config.data_dir, store.clone());
    let (inputs_of_scrubber, views_of_scrubber) = (input_sender.clone(), views.clone());
    thread::Builder::new()
        .name("scrubber".to_owned())
        .spawn(move || run_scrubber(&views_of_scrubber, &inputs_of_scrubber))?;
    let digest_file = Arc::new(digest_file);
    let application = SequencerHandle {
        inputs: input_sender.clone(),
        replay_prefetcher: ReplayPrefetcher::start(views.clone())?,
        views,
        digest_file,
        stores,
        merger: merger.clone(),
        deferred_genesis,
    };
    let replication = Replication::start(replication_config, storage, application)?;
    let (validator, validator_inputs) = Validator::new();
    let mut registry = Registry::default();
    let failures = input_sender.clone();
    let report_failure = move |error| drop(failures.send(Input::Failure(error)));
    let start_heights = StartHeights::start(&config, genesis.chain_id)?;
    let archive = ArchiveHandle::start(
        &config,
        genesis.chain_id,
        start_heights.clone(),
        &mut registry,
        report_failure,
    )?;
    let node = NodeHandle(Arc::new(Shared {
        archive,
        start_heights,
        listing_peers: ListingPeers::new(&config, genesis.chain_id)?,
        config,
        replication,
        view,
        commands: command_sender,
        responders: Mutex::default(),
        validator,
        connection_count: 0.into(),
        is_stopping: false.into(),
        limits: AnonymousLimits::new(client_thread_count),
        runtimes: Runtimes {
            leases: lease_runtime.handle().clone(),
            watches: watch_runtime.handle().clone(),
        },
        metrics: Metrics::register(&mut registry),
        registry: Mutex::new(registry),
    }));

    let (failure_sender, failure) = oneshot::channel();
    let sequencer_thread =
        SequencerThread::new(node.clone(), sequencer, input_sender, store, merger);
    thread::Builder::new()
        .name("sequencer".to_owned())
        .spawn(move || failure_sender.send(sequencer_thread.run(inputs, commands)).ok())?;
    let validator_node = node.clone();
    thread::Builder::new()
        .name("validator".to_owned())
        .spawn(move || run_validator(&validator_node, &validator_inputs))?;
    let prefault_node = node.clone();
    thread::Builder::new()
        .name("prefault".to_owned())
        .spawn(move || run_prefaulter(&prefault_node))?;
    if !node.get_config().is_replica() {
        start_liveness_thread(node.clone(), listener.get_local_address()?)?;
    }
    retain_unarchived_log(node.clone())?;
    client_runtime.spawn(accept_clients(node.clone(), listener));
    if !node.get_config().requires_start_command {
        client_runtime.spawn(create_marker(node.clone()));
    }
    client_runtime.spawn(record_active_version(node.clone()));
    client_runtime.spawn(record_principals(node.clone()));
    let _http_runtime = start_http_server(node.clone(), http_limiter)?;

    let result = client_runtime.block_on(wait_for_shutdown(&node, failure, has_chain_started));
    node.0.replication.stop();
    // A task that has moved there still polls timers of the HTTP runtime, which panic after its end.
    drop(watch_runtime);
    result
}

fn create_runtime(name: &str, thread_count: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.on_thread_start(leasehold_os::mark_interactive);
    // A turn of a connection can take a millisecond, so sockets are polled after few of them.
    builder.worker_threads(thread_count).thread_name(name).event_interval(8).enable_all().build()
}

fn configure_replication(config: &LedgerConfig, genesis: &GenesisFile) -> ReplicationConfig {
    let (voters, tls) = (config.peers[..VOTER_COUNT].to_vec(), config.tls.clone());
    let mut replication =
        ReplicationConfig::new(config.index, genesis.chain_id, config.peer_listen, voters, tls);
    if let Some(byte_count) = config.snapshot_interval_bytes {
        replication.consensus.min_snapshot_interval_bytes = byte_count;
        // The ratio of the defaults, so that this one setting bounds the log.
        replication.consensus.retained_log_bytes = byte_count.saturating_mul(4);
    }
    configure_log_retention(config, &mut replication.consensus);
    replication
}

async fn wait_for_shutdown(
    node: &NodeHandle,
    failure: oneshot::Receiver<anyhow::Error>,
    has_chain_started: bool,
) -> anyhow::Result<Exit> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut wait_for_signal = async || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let safe_stop = SafeStop::prepare(node)?;
    let wait_for_stop = async {
        wait_for_signal().await;
        let Some(safe_stop) = safe_stop else { return };
        tokio::select! {
            () = safe_stop.wait_until_safe() => {}
            () = wait_for_signal() => {}
        }
    };
    tokio::select! {
        error = failure => return Err(error.context("the sequencer panicked")?),
        () = wait_for_permit(node, !has_chain_started) => {
            // A new process would not know of the signal.
            let is_stopping = node.get_status().is_stopping;
            return Ok(if is_stopping { Exit::Stopped } else { Exit::Restart });
        }
        () = wait_for_stop => {}
    }
    tracing::info!("stopping");
    if node.get_view().leading_term.is_some() {
        node.0.replication.transfer_leadership(None);
        let transfer = node.wait_for_view(|view| view.leading_term.is_none());
        drop(tokio::time::timeout(LEADERSHIP_TRANSFER_TIMEOUT, transfer).await);
    }
    Ok(Exit::Stopped)
}
