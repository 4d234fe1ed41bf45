//! Serves the binary protocol on one connection, in turns of bounded length.
//!
//! A turn handles requests and encodes responses, and then writes them. Nothing is read while a
//! write is blocked, so a client that does not read holds one turn's output at most.

use std::mem;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use leasehold_metrics::watch_resource;
use leasehold_net::{FRAME_TIMEOUT, FrameBudget, FrameReader, HANDSHAKE_TIMEOUT, Listener, Stream};
use leasehold_os::read_clock;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_REQUEST_FRAME_BYTES};
use leasehold_protocol::wire::{Hello, LedgerRequest, LedgerResponse, append_value, encode_value};
use leasehold_protocol::{Error, Time};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::NodeHandle;
use crate::answer_budget::AnswerBudget;
use crate::fair_permits::{assign_client_host, get_client_host};
use crate::operations::{OperationRequest, run_operation};
use crate::runtimes::{move_task, spawn_movable};
use crate::session_driver::SessionDriver;
use crate::store_reads::run_turn;
use crate::transport::{Closed, Transport, WRITE_TIMEOUT};
use crate::unsent_budget::UnsentBudget;

const TURN_DURATION: Duration = Duration::from_millis(1);
const TURN_OUTPUT_BYTES: usize = 64 * 1024;
/// Holds the answers of most turns without growing.
const INITIAL_OUTPUT_BYTES: usize = 8 * 1024;
/// Only one large request or response makes a turn this long.
const EXPENSIVE_TURN_DURATION: Duration = Duration::from_millis(10);
const MAX_INCOMPLETE_FRAME_BYTES: usize = 128 * 1024 * 1024;
/// While a payload is arriving, its client is told so at most this often. Its probes wait behind
/// the payload, so it could not otherwise tell a slow link from a dead node.
const UPLOAD_REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// What all connections other than those of executors share.
pub(crate) struct AnonymousLimits {
    pub answers: AnswerBudget,
    incomplete_frames: FrameBudget,
    /// Counts the payloads that are larger than two turns' output.
    unsent_bytes: UnsentBudget,
    /// The same for connections that watch, so that they cannot make a large read fail.
    unsent_watch_bytes: UnsentBudget,
    /// A connection whose last turn was expensive needs a permit for its next one, which keeps
    /// threads free for small requests.
    expensive_turns: Semaphore,
    /// Turns that read from the record store leave the runtime's threads, so this bounds theirs.
    store_turns: Semaphore,
}

impl AnonymousLimits {
    pub fn new(thread_count: usize) -> Self {
        let incomplete_frames = FrameBudget::new(MAX_INCOMPLETE_FRAME_BYTES);
        let (budget, limit) = (incomplete_frames.clone(), MAX_INCOMPLETE_FRAME_BYTES as u64);
        watch_resource("incomplete_frame_bytes", move || {
            (limit - budget.count_available_bytes() as u64, limit)
        });
        Self {
            answers: AnswerBudget::new(),
            incomplete_frames,
            unsent_bytes: UnsentBudget::new("unsent_answer_bytes"),
            unsent_watch_bytes: UnsentBudget::new("unsent_watch_bytes"),
            store_turns: Semaphore::new(2 * thread_count),
            expensive_turns: Semaphore::new((thread_count / 2).max(1)),
        }
    }
}

pub(crate) async fn accept_clients(node: NodeHandle, mut listener: Listener) {
    loop {
        let (stream, _) = listener.accept().await;
        let host = stream.find_peer_host();
        spawn_movable(assign_client_host(host, serve_stream(node.clone(), stream)));
    }
}

async fn serve_stream(node: NodeHandle, mut stream: Stream) {
    stream.set_write_timeout(WRITE_TIMEOUT);
    let mut reader = FrameReader::new(stream, MAX_REQUEST_FRAME_BYTES);
    reader.set_frame_timeout(Some(FRAME_TIMEOUT));
    reader.set_budget(Some(node.0.limits.incomplete_frames.clone()));
    let Some(mut connection) = Connection::accept(node.clone(), reader).await else { return };
    while !connection.session.is_executor() {
        if connection.serve_turn().await.is_break() {
            return;
        }
    }
    connection.transport.set_budget(None);
    move_task(&node.0.runtimes.leases).await;
    while connection.serve_turn().await.is_continue() {}
}

pub(crate) struct Connection<T> {
    transport: T,
    session: SessionDriver,
    /// The requests of the last payload that have not been handled.
    input: Bytes,
    output: Vec<u8>,
    /// When the incomplete payload began to arrive, or was last reported.
    upload_time: Option<Time>,
    /// The last turn handled all requests and encoded all responses.
    is_idle: bool,
    is_expensive: bool,
    /// The last turn read from the record store.
    has_read_store: bool,
    /// It has sent a watch, and so is served by `Runtimes::watches`.
    is_watcher: bool,
    /// The nonce of this node's `Hello`.
    nonce: [u8; 16],
    /// Ends the turn, and runs after it.
    operation: Option<OperationRequest>,
}

impl<T: Transport> Connection<T> {
    /// Returns `None` if the handshake fails.
    pub async fn accept(node: NodeHandle, transport: T) -> Option<Self> {
        let hello = Hello { chain_id: node.get_chain_id(), nonce: rand::random() };
        node.0.metrics.connections.inc();
        let mut connection = Self {
            transport,
            session: SessionDriver::new(node, hello.nonce),
            input: Bytes::new(),
            output: Vec::new(),
            upload_time: None,
            is_idle: true,
            is_expensive: false,
            has_read_store: false,
            is_watcher: false,
            nonce: hello.nonce,
            operation: None,
        };
        let handshake = async {
            connection.transport.write_payload(hello.encode().into()).await?;
            let payload = loop {
                if let Some(payload) = connection.transport.read_payload().await? {
                    break payload;
                }
            };
            Hello::decode(&payload, hello.chain_id).map_err(|error| Closed(Some(error)))
        };
        let closed = match timeout(HANDSHAKE_TIMEOUT, handshake).await {
            Ok(Ok(_)) => return Some(connection),
            Ok(Err(closed)) => closed,
            Err(_) => {
                let message = format!("no handshake arrived within {HANDSHAKE_TIMEOUT:?}");
                Closed(Some(Error::Malformed(message)))
            }
        };
        connection.report_closure(closed).await;
        None
    }

    pub async fn serve_turn(&mut self) -> ControlFlow<()> {
        let Err(closed) = self.run_turn().await else { return ControlFlow::Continue(()) };
        self.report_closure(closed).await;
        ControlFlow::Break(())
    }

    async fn run_turn(&mut self) -> Result<(), Closed> {
        if self.is_idle {
            tokio::select! {
                biased;
                payload = self.transport.read_payload() => self.accept_input(payload?),
                () = self.session.wait_for_input() => {}
            }
        } else {
            tokio::task::yield_now().await;
        }
        self.session.reserve_answer().await;
        let node = self.session.node.clone();
        let permit = match (self.has_read_store, self.is_expensive) {
            _ if self.is_watcher || self.session.is_executor() => None,
            (true, _) => node.0.limits.store_turns.acquire().await.ok(),
            (false, true) => node.0.limits.expensive_turns.acquire().await.ok(),
            (false, false) => None,
        };
        let (start_time, was_watcher) = (read_clock(), self.is_watcher);
        let result;
        (result, self.has_read_store) =
            run_turn(self.has_read_store, || self.fill_output(start_time));
        self.session.finish_turn();
        self.is_expensive = read_clock() - start_time >= EXPENSIVE_TURN_DURATION;
        drop(permit);
        // The requests before a malformed one still get their responses.
        self.write_output(&node).await?;
        self.is_idle = result?;
        if self.is_watcher && !was_watcher {
            move_task(&node.0.runtimes.watches).await;
        }
        if let Some(request) = self.operation.take() {
            run_operation(&node, &self.nonce, request, &mut self.transport).await?;
        }
        Ok(())
    }

    fn accept_input(&mut self, payload: Option<Bytes>) {
        if let Some(payload) = payload {
            (self.input, self.upload_time) = (payload, None);
        } else if !self.session.is_executor() {
            let now = read_clock();
            if now - *self.upload_time.get_or_insert(now) >= UPLOAD_REPORT_INTERVAL {
                self.upload_time = Some(now);
                append_value(&mut self.output, &LedgerResponse::Received { id: 0 });
            }
        }
    }

    /// Returns whether the connection has no work left.
    fn fill_output(&mut self, start_time: Time) -> Result<bool, Closed> {
        let (mut is_exchanged, was_watcher) = (false, self.is_watcher);
        loop {
            let now = read_clock();
            if self.operation.is_some()
                || self.is_watcher != was_watcher
                || self.output.len() >= TURN_OUTPUT_BYTES
                || now - start_time >= TURN_DURATION
            {
                self.session.exchange_read_indexes();
                return Ok(false);
            } else if let Some(response) = self.session.poll_response(now) {
                if self.output.capacity() == 0 {
                    self.output.reserve(INITIAL_OUTPUT_BYTES);
                }
                append_value(&mut self.output, &response);
            } else if !self.input.is_empty() {
                self.handle_next_request()?;
                is_exchanged = false;
            } else if let Some(payload) = self.transport.read_payload().now_or_never() {
                self.accept_input(payload?);
                // A request must not be served from a view that is older than the request.
                self.session.release_view();
            } else if mem::replace(&mut is_exchanged, true) {
                return Ok(true);
            } else {
                self.session.exchange_read_indexes();
            }
        }
    }

    fn handle_next_request(&mut self) -> Result<(), Closed> {
        let (request, rest) = postcard::take_from_bytes(&self.input)
            .map_err(|error| Closed(Some(Error::Malformed(error.to_string()))))?;
        let byte_count = self.input.len() - rest.len();
        self.input.advance(byte_count);
        if self.input.is_empty() {
            self.input = Bytes::new();
        }
        self.is_watcher |=
            matches!(request, LedgerRequest::Watch { .. }) && !self.session.is_executor();
        match request {
            LedgerRequest::Operate { id, key, proof, operation } => {
                self.operation = Some(OperationRequest { id, key, proof, operation });
            }
            LedgerRequest::SetSegmentLimit { is_enabled } if self.session.is_executor() => {
                self.transport.set_segment_limit(is_enabled);
                self.session.handle_request(request, byte_count);
            }
            LedgerRequest::PublicAddresses => {
                let addresses = self.session.node.get_config().list_public_addresses();
                append_value(&mut self.output, &LedgerResponse::PublicAddresses(addresses));
            }
            request => self.session.handle_request(request, byte_count),
        }
        Ok(())
    }

    async fn write_output(&mut self, node: &NodeHandle) -> Result<(), Closed> {
        if self.output.is_empty() {
            return Ok(());
        }
        let payload = Bytes::from(mem::take(&mut self.output));
        let is_charged = payload.len() > 2 * TURN_OUTPUT_BYTES && !self.session.is_executor();
        let limits = &node.0.limits;
        let budget =
            if self.is_watcher { &limits.unsent_watch_bytes } else { &limits.unsent_bytes };
        let charge = is_charged.then(|| budget.try_charge_bytes(get_client_host(), payload.len()));
        if matches!(charge, Some(None)) {
            return Err(Closed(Some(Error::Overloaded {
                reason: "too many large responses are being sent".to_owned(),
                retry_after_ms: BLOCK_TIME.as_millis() as u32,
            })));
        }
        let start_time = read_clock();
        self.transport.write_payload(payload).await.inspect_err(|_| {
            if read_clock() - start_time >= WRITE_TIMEOUT {
                node.0.metrics.slow_clients.inc();
            }
        })
    }

    async fn report_closure(&mut self, Closed(error): Closed) {
        let Some(error) = error else { return };
        tracing::debug!(%error, "closing a client connection");
        let payload = encode_value(&LedgerResponse::Disconnect(error)).into();
        drop(timeout(HANDSHAKE_TIMEOUT, self.transport.write_payload(payload)).await);
    }
}

impl<T> Drop for Connection<T> {
    fn drop(&mut self) {
        self.session.node.0.metrics.connections.dec();
    }
}
