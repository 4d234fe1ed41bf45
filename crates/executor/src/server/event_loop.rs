//! The event loop: serves clients in turns, and runs the engine's tasks between them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use leasehold_config::ExecutorConfig;
use leasehold_net::rustls::ServerConfig;
use leasehold_net::{Codec, ConnectionLimiter, bind_socket, configure_socket};
use leasehold_os::read_clock;
use leasehold_protocol::Time;
use leasehold_protocol::prefetch::prefetch_memory;
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::mpsc;

use super::Event;
use super::archive_links::ArchiveLinks;
use super::busy_notices;
use super::client::{Client, Context};
use super::compiler::Compiler;
use super::datagrams::{DATAGRAM_TOKEN, Datagrams};
use super::eviction::{BufferUsage, MAX_BUFFERED_BYTES, select_evictions};
use super::lease_file::LeaseFile;
use super::links::{LinkEvent, Links};
use super::output_throttle::OutputThrottle;
use super::process::HugePagePolicy;
use super::stop_timer::StopTimer;
use super::streams::Streams;
use super::trainer::Trainer;
use super::write_thread::{Write, WriteThread};
use crate::engine::{Engine, EngineStatus, LedgerAction};

pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
const LISTENER_TOKEN: Token = Token(usize::MAX - 1);

const MAX_EVENTS: usize = 1024;
/// What one client may send in one turn, while others are waiting.
const READ_BYTES: usize = 64 * 1024;
/// A primary's stream carries the writes of many clients. With one client's share of a busy
/// standby, it would fall behind and be detached.
const STREAM_READS_PER_TURN: usize = 16;
/// The turns whose cache misses overlap. The system calls of many more would evict the first.
const PREFETCHED_TURNS: usize = 8;
const ACCEPTS_PER_ROUND: usize = 16;
/// The connections with only notices that are written to at a time.
const NOTICES_PER_STEP: usize = 8;
/// The same for those with a program's ticks. More follow while the step has taken less than
/// `TICK_WRITE_PERIOD`, so these writes do not lengthen a step that has a slice of checkpoints.
const TICK_WRITES_PER_BATCH: usize = 8;
const TICK_WRITE_PERIOD: Duration = Duration::from_micros(400);
/// A round with this many turns would take a millisecond, so it shares its writes.
const MIN_SHARED_TURNS: usize = 64;
/// The engine's tasks run after each round that exhausted the clients' input, and otherwise after
/// this time. So checkpoints get all the time that clients can spare, and a sixth of a full core.
const TASK_PERIOD: Duration = Duration::from_micros(500);
const TIMEOUT_SCAN_PERIOD: Duration = Duration::from_secs(1);
/// How long a drained executor keeps sending its last messages.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it then waits for an archive to store its recordings, unless it has a `stop_timeout`.
const RECORDING_EXIT_TIMEOUT: Duration = Duration::from_secs(300);

type ClientIndex = usize;

pub(super) struct EventLoop {
    context: Context,
    poll: Poll,
    listener: TcpListener,
    is_listener_readable: bool,
    tls: Option<Arc<ServerConfig>>,
    limiter: ConnectionLimiter,
    clients: Slab<Client>,
    /// Keyed by the ID of the client's permit.
    permit_clients: FxHashMap<u64, ClientIndex>,
    /// Indexed by the engine's connection ID.
    connection_clients: Vec<ClientIndex>,
    /// Clients that wait for a turn. An entry counts only while the client's `is_queued` is set.
    read_queue: VecDeque<ClientIndex>,
    buffered_bytes: usize,
    throttle: OutputThrottle,
    links: Links,
    archive_links: ArchiveLinks,
    datagrams: Datagrams,
    streams: Streams,
    write_thread: Option<WriteThread>,
    events: mpsc::Receiver<Event>,
    /// The direct signals, and the forwarded ones.
    signal_counts: [u32; 2],
    stop_timer: StopTimer,
    huge_pages: HugePagePolicy,
    /// The start of the busy time that the engine has not been told of.
    busy_since: Time,
    /// The end of the last wait for input.
    wake_time: Time,
    tasks_at: Time,
    timeout_scan_at: Time,
}

impl EventLoop {
    pub fn new(
        config: &ExecutorConfig,
        engine: Engine,
        poll: Poll,
        tls: Option<Arc<ServerConfig>>,
        (links, archive_links, streams, write_thread): (
            Links,
            ArchiveLinks,
            Streams,
            Option<WriteThread>,
        ),
        events: mpsc::Receiver<Event>,
        huge_pages: HugePagePolicy,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(bind_socket(config.listen, tls.is_some())?);
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        tracing::info!(name = config.name, address = %config.listen, "the executor is listening");
        let context = Context {
            engine,
            chain_id: config.chain_id,
            read_buffer: vec![0; READ_BYTES].into(),
            write_buffer: Vec::new(),
            now: read_clock(),
            engine_time: Duration::ZERO,
        };
        Ok(Self {
            context,
            poll,
            listener,
            is_listener_readable: false,
            tls,
            limiter: ConnectionLimiter::new(config.limits.fit_open_file_limit(1))
                .with_trusted_proxies(&config.trusted_proxies),
            clients: Slab::new(),
            permit_clients: FxHashMap::default(),
            connection_clients: Vec::new(),
            read_queue: VecDeque::new(),
            buffered_bytes: 0,
            throttle: OutputThrottle::default(),
            links,
            archive_links,
            datagrams: Datagrams::new(config.voters.len()),
            streams,
            write_thread,
            events,
            signal_counts: [0; 2],
            stop_timer: StopTimer::new(config.stop_timeout),
            huge_pages,
            busy_since: read_clock(),
            wake_time: Time::ZERO,
            tasks_at: Time::ZERO,
            timeout_scan_at: Time::ZERO,
        })
    }

    pub fn run_until_drained(
        mut self,
        trainer: &Trainer,
        compiler: &Compiler,
        mut lease_file: Option<&mut LeaseFile>,
    ) -> io::Result<()> {
        leasehold_metrics::watch_listener("client_connections", &self.limiter);
        self.context.engine.set_utilization_clock(read_clock);
        leasehold_runtime::prepare_thread();
        leasehold_runtime::set_epoch_handler(busy_notices::send_notices);
        let mut events = Events::with_capacity(MAX_EVENTS);
        while !self.context.engine.is_drained() {
            if self.signal_counts.iter().any(|&count| count > 1) {
                return Err(io::Error::other("a second signal ended the drain early"));
            }
            if let Some(error) = self.context.engine.get_version_error() {
                return Err(io::Error::other(error.clone()));
            }
            self.stop_timer.check_drain(&mut self.context.engine, self.context.now)?;
            self.run_round(&mut events, Time::MAX)?;
            trainer.exchange_work(&mut self.context.engine);
            compiler.exchange_work(&mut self.context.engine);
            if let Some((file, lease)) = lease_file.as_mut().zip(self.context.engine.get_lease_id())
            {
                file.record_lease(lease);
            }
        }
        // Clients should learn the successors from here, which saves them a query to the ledger.
        let exit_at = self.context.now + EXIT_TIMEOUT;
        while self.context.now < exit_at
            && (self.context.engine.has_notices()
                || self.context.engine.has_held_output()
                || self.clients.iter().any(|entry| entry.1.has_unsent_output()))
        {
            self.run_round(&mut events, exit_at)?;
        }
        self.context.engine.collect_recordings(self.context.now);
        let exit_at =
            self.stop_timer.find_deadline().unwrap_or(self.context.now + RECORDING_EXIT_TIMEOUT);
        while self.context.engine.has_unarchived_chunks() {
            if self.context.now >= exit_at || self.signal_counts.iter().any(|&count| count > 1) {
                tracing::error!("exiting with recorded transactions that no archive has stored");
                break;
            }
            self.run_round(&mut events, exit_at)?;
        }
        tracing::info!("the executor has drained");
        Ok(())
    }

    /// Waits for events, and gives each client that has input one turn.
    fn run_round(&mut self, events: &mut Events, max_deadline: Time) -> io::Result<()> {
        let is_busy = self.context.engine.has_notices()
            || self.is_listener_readable
            || self.datagrams.is_readable
            || !self.read_queue.is_empty();
        let deadline =
            self.context.engine.get_deadline().min(self.timeout_scan_at).min(max_deadline);
        let timeout = if is_busy { Duration::ZERO } else { deadline - self.context.now };
        let engine_time = std::mem::take(&mut self.context.engine_time);
        self.context.engine.record_busy_time(self.context.now - self.busy_since, engine_time);
        self.busy_since = self.context.now;
        let batch_delay = (self.wake_time + self.context.engine.get_batch_interval()
            - self.context.now)
            .min(timeout);
        std::thread::sleep(batch_delay);
        match self.poll.poll(events, Some(timeout - batch_delay)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.context.now = read_clock(),
        }
        if !timeout.is_zero() {
            (self.busy_since, self.wake_time) = (self.context.now, self.context.now);
        }
        for event in events.iter() {
            match event.token() {
                WAKER_TOKEN => self.tasks_at = Time::ZERO,
                LISTENER_TOKEN => self.is_listener_readable = true,
                DATAGRAM_TOKEN => self.datagrams.is_readable = true,
                token => match Streams::decode_token(token) {
                    Some(id) => self.streams.handle_event(id, event, &mut self.context),
                    None => self.handle_socket_event(token.0, event),
                },
            }
        }
        self.finish_shared_writes();
        // These are the outputs that standbys have just released.
        self.write_responses();
        if self.is_listener_readable {
            self.accept_clients();
        }
        // Waiting ticks leave the requests the whole core, so they need no other.
        let shares_writes =
            self.read_queue.len() >= MIN_SHARED_TURNS && !self.context.engine.has_waiting_ticks();
        for turn in 0..self.read_queue.len() {
            if self.context.now >= self.tasks_at {
                self.run_tasks();
            }
            if turn % PREFETCHED_TURNS == 0 {
                self.finish_shared_writes();
                self.prefetch_turns();
            }
            let Some(index) = self.read_queue.pop_front() else { break };
            self.run_turn(index, shares_writes);
        }
        self.write_thread.iter_mut().for_each(WriteThread::submit_batch);
        self.streams.flush_streams(&mut self.context);
        self.throttle.update_rates(
            self.context.engine.has_urgent_upload(self.context.now),
            self.clients.capacity(),
            |index| self.clients.get(index).map(Client::borrow_socket),
            self.context.now,
        );
        self.context.engine.set_output_throttled(self.throttle.is_active());
        if self.read_queue.is_empty() {
            self.run_tasks();
        }
        Ok(())
    }

    fn handle_socket_event(&mut self, index: ClientIndex, event: &mio::event::Event) {
        let Some(client) = self.clients.get_mut(index) else { return };
        client.is_read_closed |= event.is_read_closed() || event.is_error();
        client.is_readable |= event.is_readable() || client.is_read_closed;
        if client.has_unsent_output() {
            // Its input may wait until it has read that output.
            if let Some(id) = client.get_connection().filter(|_| event.is_readable()) {
                self.context.engine.record_unread_input(id, self.context.now);
            }
            self.write_client(index);
        } else {
            self.queue_client(index);
        }
    }

    fn accept_clients(&mut self) {
        for _ in 0..ACCEPTS_PER_ROUND {
            let (mut socket, address) = match self.listener.accept() {
                Ok(connection) => connection,
                Err(error) => {
                    // After another error, such as too many open files, the timeout scan retries.
                    if error.kind() != io::ErrorKind::WouldBlock {
                        tracing::warn!(%error, "cannot accept a connection");
                    }
                    self.is_listener_readable = false;
                    return;
                }
            };
            if let Some(permit_id) = self.limiter.evict_connection(address.ip()) {
                self.remove_client(self.permit_clients[&permit_id]);
            }
            let Some(permit) = self.limiter.acquire_permit(address.ip()) else {
                tracing::debug!(%address, "refused a connection above the listener's limits");
                continue;
            };
            let entry = self.clients.vacant_entry();
            let interest = Interest::READABLE | Interest::WRITABLE;
            let codec = configure_socket(&socket)
                .and_then(|()| {
                    self.poll.registry().register(&mut socket, Token(entry.key()), interest)
                })
                .and_then(|()| Codec::for_server(self.tls.as_ref()))
                .map(|codec| codec.with_permit(&permit));
            match codec {
                Ok(codec) => {
                    self.permit_clients.insert(permit.get_id(), entry.key());
                    entry.insert(Client::new(socket, codec, permit, self.context.now));
                }
                Err(error) => tracing::debug!(%address, %error, "cannot set up a connection"),
            }
        }
    }

    fn queue_client(&mut self, index: ClientIndex) {
        let client = &mut self.clients[index];
        if !client.is_queued && client.can_read(&self.context.engine) {
            client.is_queued = true;
            self.read_queue.push_back(index);
        }
    }

    fn prefetch_turns(&self) {
        let indexes = self.read_queue.iter().take(PREFETCHED_TURNS);
        let clients = indexes.filter_map(|&index| self.clients.get(index));
        clients.clone().for_each(prefetch_memory);
        clients.clone().for_each(Client::prefetch_socket);
        self.context.engine.prefetch_connections(clients.filter_map(Client::get_connection));
    }

    fn run_turn(&mut self, index: ClientIndex, shares_write: bool) {
        let Some(client) = self.clients.get_mut(index) else { return };
        if !std::mem::take(&mut client.is_queued) || !client.can_read(&self.context.engine) {
            return;
        }
        let is_stream = client.get_connection().is_some_and(|id| self.context.engine.is_stream(id));
        let mut result = Ok(());
        if is_stream {
            for _ in 0..STREAM_READS_PER_TURN {
                if result.is_ok() && client.can_read(&self.context.engine) {
                    result = client.read_input(&mut self.context);
                }
            }
        } else {
            self.run_with_notices(|this| {
                result = this.clients[index].read_input(&mut this.context)
            });
        }
        if result.is_err() {
            return self.remove_client(index);
        }
        if let Some(id) = self.clients[index].get_connection() {
            self.connection_clients.resize(self.connection_clients.len().max(id + 1), 0);
            self.connection_clients[id] = index;
        }
        // A stream whose socket is with the write thread could get no busy notice.
        self.write_or_share(index, shares_write && !is_stream);
        self.write_responses();
    }

    /// Runs `work`, which may call programs, and which uses no stream's socket.
    #[inline]
    fn run_with_notices(&mut self, work: impl FnOnce(&mut Self)) {
        if !self.context.engine.may_run_long_call() {
            return work(self);
        }
        let mut outputs: Vec<_> = self.streams.lend_outputs().collect();
        let stream_count = outputs.len();
        for id in self.context.engine.iterate_replica_connections() {
            let index = self.connection_clients[id];
            outputs.extend(self.clients[index].lend_output(index));
        }
        let mut outputs = busy_notices::lend_outputs(outputs, || work(self)).into_iter();
        outputs.by_ref().take(stream_count).for_each(|output| self.streams.restore_output(output));
        outputs.for_each(|output| self.clients[output.index].restore_output(output));
    }

    fn write_responses(&mut self) {
        while let Some(id) = self.context.engine.poll_response_connection() {
            self.write_client(self.connection_clients[id]);
        }
    }

    /// Returns whether there may be more.
    fn write_ticks(&mut self) -> bool {
        let ids = std::iter::from_fn(|| self.context.engine.poll_tick_connection());
        let indexes: SmallVec<[_; TICK_WRITES_PER_BATCH]> =
            ids.take(TICK_WRITES_PER_BATCH).map(|id| self.connection_clients[id]).collect();
        indexes.iter().for_each(|&index| prefetch_memory(&self.clients[index]));
        indexes.iter().for_each(|&index| self.clients[index].prefetch_socket());
        // A write removes no other client.
        indexes.iter().for_each(|&index| self.write_client(index));
        indexes.len() == TICK_WRITES_PER_BATCH
    }

    fn finish_shared_writes(&mut self) {
        while let Some(batch) = self.write_thread.as_mut().and_then(WriteThread::poll_result) {
            for Write { socket, client_index, range } in batch.writes {
                let client = self.clients.get_mut(client_index);
                if client.is_some_and(|client| client.finish_write(&socket, &batch.bytes[range])) {
                    self.write_client(client_index);
                }
            }
        }
    }

    fn write_client(&mut self, index: ClientIndex) {
        self.write_or_share(index, false);
    }

    fn write_or_share(&mut self, index: ClientIndex, may_share: bool) {
        let client = &mut self.clients[index];
        let thread = self.write_thread.as_mut().filter(|thread| may_share && thread.has_capacity());
        if client.write_output(&mut self.context, thread.map(|thread| (thread, index))).is_err() {
            return self.remove_client(index);
        }
        let bytes = client.get_buffered_bytes(&self.context.engine);
        self.buffered_bytes += bytes;
        self.buffered_bytes -= std::mem::replace(&mut client.accounted_bytes, bytes);
        self.queue_client(index);
    }

    fn remove_client(&mut self, index: ClientIndex) {
        self.clients.get(index).inspect(|it| self.throttle.discard_backlog(it.borrow_socket()));
        let client = self.clients.remove(index);
        self.permit_clients.remove(&client.permit.get_id());
        self.buffered_bytes -= client.accounted_bytes;
        if let Some(id) = client.get_connection() {
            self.context.engine.close_connection(id);
        }
    }

    /// Does one step of everything other than reading from clients.
    fn run_tasks(&mut self) {
        let start = self.context.now;
        while let Ok(event) = self.events.try_recv() {
            self.context.now = read_clock();
            self.handle_event(event);
        }
        self.datagrams.receive_probes(&mut self.context.engine, self.context.now);
        if self.context.now >= self.context.engine.get_deadline() {
            self.context.now = read_clock();
            self.run_with_notices(|this| this.context.engine.run_tasks(this.context.now));
            self.context.engine_time += read_clock() - self.context.now;
        }
        self.streams.flush_streams(&mut self.context);
        self.datagrams.send_echoes(&mut self.context.engine);
        self.archive_links.send_recordings(&mut self.context.engine, self.context.now);
        while let Some(action) = self.context.engine.poll_ledger_action() {
            self.links.set_segment_limit(self.context.engine.needs_small_packets(self.context.now));
            match action {
                LedgerAction::Connect(node) => self.links.connect_voter(node),
                LedgerAction::SendTcpProbe { node, send_time } => {
                    if let Some(address) = self.datagrams.find_address(node) {
                        self.links.send_tcp_probe(node, address, send_time);
                    }
                }
                LedgerAction::Send(node, request) => {
                    if !self.links.send_request(node, request) {
                        self.context.engine.handle_ledger_disconnected(node);
                    }
                }
            }
        }
        self.enforce_limits();
        self.write_responses();
        while self.write_ticks() && read_clock() < start + TICK_WRITE_PERIOD {}
        for _ in 0..NOTICES_PER_STEP {
            let Some(id) = self.context.engine.poll_notice_connection() else { break };
            self.write_client(self.connection_clients[id]);
        }
        self.context.now = read_clock();
        // After a long step, clients get as long, so that a request rarely waits for two steps.
        self.tasks_at =
            self.context.now + (self.context.now - start).clamp(TASK_PERIOD, 4 * TASK_PERIOD);
    }

    fn handle_event(&mut self, event: Event) {
        let Context { engine, now, .. } = &mut self.context;
        match event {
            Event::Link { node, generation, .. } if !self.links.is_current(node, generation) => {}
            Event::Link { node, event, .. } => match event {
                LinkEvent::Connected { nonce, peer_address } => {
                    let registry = self.poll.registry();
                    if let Err(error) = self.datagrams.set_address(node, peer_address, registry) {
                        tracing::warn!(%error, "cannot open a UDP socket for the voters' probes");
                    }
                    engine.handle_ledger_connected(node, nonce, *now);
                }
                LinkEvent::Response(response) => {
                    engine.handle_ledger_response(node, response, *now)
                }
                LinkEvent::Disconnected => engine.handle_ledger_disconnected(node),
            },
            Event::Archive { index, event } => {
                self.archive_links.handle_event(index, event, engine, *now)
            }
            Event::TcpAnswer { node, send_time } => engine.handle_tcp_answer(node, send_time, *now),
            Event::StreamSocket { id, socket } => {
                self.streams.handle_socket(id, socket, self.poll.registry(), &mut self.context);
            }
            // The requester may have timed out.
            Event::StatusRequest(reply) => {
                let buffered_bytes = self.buffered_bytes;
                _ = reply.send(EngineStatus { buffered_bytes, ..engine.get_status(*now) });
            }
            Event::Signal { is_forwarded } => {
                tracing::info!("draining; a second signal exits at once");
                self.signal_counts[usize::from(is_forwarded)] += 1;
                self.stop_timer.start_timer(*now);
                engine.start_drain();
            }
        }
    }

    #[cold]
    fn evict_clients(&mut self) {
        let usages = Vec::from_iter(self.clients.iter().map(|(client_index, client)| {
            let classify = |id| self.context.engine.classify_connection(id);
            let (class, channel_count) = client.get_connection().map(classify).unwrap_or_default();
            let (byte_count, serial_number) = (client.accounted_bytes, client.permit.get_id());
            BufferUsage { client_index, class, byte_count, channel_count, serial_number }
        }));
        let indexes = select_evictions(&usages);
        tracing::warn!(
            self.buffered_bytes,
            count = indexes.len(),
            "closing clients with large buffers"
        );
        indexes.into_iter().for_each(|index| self.remove_client(index));
    }

    fn enforce_limits(&mut self) {
        if self.buffered_bytes > MAX_BUFFERED_BYTES {
            self.evict_clients();
        }
        if self.context.now < self.timeout_scan_at {
            return;
        }
        self.timeout_scan_at = self.context.now + TIMEOUT_SCAN_PERIOD;
        self.huge_pages.update_setting(self.context.engine.count_delegations());
        self.is_listener_readable = true;
        let expired: Vec<_> = (self.clients.iter_mut())
            .filter_map(|(index, client)| client.check_timeout(&mut self.context).then_some(index))
            .collect();
        expired.into_iter().for_each(|index| self.remove_client(index));
    }
}
