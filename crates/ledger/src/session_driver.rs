//! Connects one `Session` to the sequencer, to ReadIndex and to the published views.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use leasehold_consensus::LogIndex;
use leasehold_ledger_core::{Command, ConnectionId, ReadBatchId, Session, View};
use leasehold_os::read_clock;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_TOKEN_BYTES};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, Consistency, Error, Height, Query, START_HEIGHT_CONSISTENCY, Time,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};

use crate::NodeHandle;
use crate::answer_budget::UNRESERVED_ANSWER_BYTES;
use crate::archive::HistoryQueries;
use crate::forwarded_listings::{ForwardedListings, PageRequest};

pub(crate) struct SessionDriver {
    pub node: NodeHandle,
    connection: ConnectionId,
    session: Session,
    views: watch::Receiver<Arc<View>>,
    /// Loaded when it is first needed, and released before waiting: an idle session must not keep
    /// an old state alive.
    view: Option<Arc<View>>,
    /// Created with the first command, so that a session that only reads takes no lock.
    responses: Option<mpsc::UnboundedReceiver<LedgerResponse>>,
    read_indexes: FuturesOrdered<BoxFuture<'static, (ReadBatchId, Option<LogIndex>)>>,
    /// Created with the first of them.
    history_queries: Option<HistoryQueries>,
    /// Created with the first query that continues a listing.
    listings: Option<ForwardedListings>,
    /// The token of the last request, if that was `Authenticate`.
    next_token: Option<Bytes>,
    /// Covers one answer at a time. It is released before every wait.
    answer_permit: Option<OwnedSemaphorePermit>,
}

impl SessionDriver {
    pub fn new(node: NodeHandle, nonce: [u8; 16]) -> Self {
        let connection = node.0.connection_count.fetch_add(1, Ordering::Relaxed);
        let mut session = Session::new(connection, nonce);
        session.has_archives = !node.get_config().archives.is_empty();
        session.set_answer_limit(UNRESERVED_ANSWER_BYTES);
        Self {
            views: node.0.view.subscribe(),
            node,
            connection,
            session,
            view: None,
            responses: None,
            read_indexes: FuturesOrdered::new(),
            history_queries: None,
            listings: None,
            next_token: None,
            answer_permit: None,
        }
    }

    pub fn is_executor(&self) -> bool {
        self.session.is_executor()
    }

    pub fn handle_request(&mut self, request: LedgerRequest, byte_count: usize) {
        let token_bytes = self.next_token.as_ref().map_or(0, Bytes::len);
        self.record_listing(&request, byte_count);
        // A voter answers this too, and so does a node that is recovering.
        if let LedgerRequest::Query {
            id,
            consistency: START_HEIGHT_CONSISTENCY,
            query: Query::History(_),
        } = request
        {
            let answer = Answer::History(self.node.0.start_heights.create_page());
            return self.session.handle_response(LedgerResponse::Answer {
                id,
                height: Height::ZERO,
                answer,
            });
        }
        let view = self.view.get_or_insert_with(|| self.views.borrow_and_update().clone());
        if let LedgerRequest::Query {
            id,
            consistency,
            query: query @ (Query::History(_) | Query::Recording(_)),
        } = request
        {
            let queries = self.history_queries.get_or_insert_default();
            let result = self.session.take_token(view).and_then(|token| {
                queries.add_query(&self.node, (id, consistency), (query, token), token_bytes)
            });
            if let Err(error) = result {
                self.session.handle_response(LedgerResponse::Refused { id, error });
            }
            return;
        }
        self.session.handle_request(read_clock(), view, request, byte_count);
        self.send_commands();
    }

    /// Copies a query that continues a listing, with its token, in case this node lacks the state.
    fn record_listing(&mut self, request: &LedgerRequest, byte_count: usize) {
        let token = self.next_token.take();
        match request {
            LedgerRequest::Authenticate(token) if token.len() <= MAX_TOKEN_BYTES => {
                self.next_token = Some(token.clone());
            }
            LedgerRequest::Query { id, consistency: Consistency::AtHeight(height), query } => {
                let byte_count = byte_count + token.as_ref().map_or(0, Bytes::len);
                let page = PageRequest { height: *height, query: query.clone(), token, byte_count };
                let create_listings = || ForwardedListings::new(self.node.0.listing_peers.clone());
                self.listings.get_or_insert_with(create_listings).add_request(*id, page);
            }
            _ => {}
        }
    }

    /// The caller encodes the response before it asks for the next.
    pub fn poll_response(&mut self, now: Time) -> Option<LedgerResponse> {
        self.poll_within_limit(now)
            .or_else(|| self.try_reserve_answer().then(|| self.poll_within_limit(now))?)
    }

    /// Returns whether the answer limit has risen. An executor needs no reservation.
    fn try_reserve_answer(&mut self) -> bool {
        let Some(byte_count) = self.session.find_required_answer_bytes() else { return false };
        if self.is_executor() {
            self.session.set_answer_limit(byte_count);
            return true;
        }
        self.set_answer_permit(None);
        self.set_answer_permit(self.node.0.limits.answers.try_reserve_bytes(byte_count));
        self.answer_permit.is_some()
    }

    /// Waits for the memory of the next deferred query, or refuses the deferred queries. Cancel-safe.
    pub async fn reserve_answer(&mut self) {
        if !self.try_reserve_answer()
            && let Some(byte_count) = self.session.find_required_answer_bytes()
        {
            match self.node.0.limits.answers.reserve_bytes(byte_count).await {
                Ok(permit) => self.set_answer_permit(Some(permit)),
                Err(error) => self.session.refuse_deferred_queries(&error),
            }
        }
    }

    fn set_answer_permit(&mut self, permit: Option<OwnedSemaphorePermit>) {
        let byte_count = permit.as_ref().map(OwnedSemaphorePermit::num_permits);
        self.session.set_answer_limit(byte_count.unwrap_or(UNRESERVED_ANSWER_BYTES));
        self.answer_permit = permit;
    }

    /// Releases what a session must not hold while it waits.
    pub fn finish_turn(&mut self) {
        self.release_view();
        self.set_answer_permit(None);
    }

    fn poll_within_limit(&mut self, now: Time) -> Option<LedgerResponse> {
        if let Some(response) = self.responses.as_mut().and_then(|channel| channel.try_recv().ok())
        {
            self.session.handle_response(response);
        }
        let view = self.view.get_or_insert_with(|| self.views.borrow_and_update().clone());
        let mut response = iter::from_fn(|| self.session.poll_response(now, view))
            .find_map(|response| match &mut self.listings {
                Some(listings) => listings.filter_response(response),
                None => Some(response),
            })
            .or_else(|| self.listings.as_mut()?.receive_response().now_or_never()?)
            .or_else(|| self.history_queries.as_mut()?.receive_response().now_or_never()?)?;
        if !view.is_recovered
            && let LedgerResponse::Refused { error: error @ Error::Unavailable(_), .. } =
                &mut response
            && let Some(cause) = self.node.find_recovery_error()
        {
            *error = cause;
        }
        let metrics = &self.node.0.metrics;
        match &mut response {
            LedgerResponse::Status { status, .. } => self.node.complete_status(status),
            LedgerResponse::Answer { .. } => drop(metrics.answers.inc()),
            LedgerResponse::Refused { error, .. } => {
                metrics.refusals.get_or_create(&[("code", error.get_code())]).inc();
            }
            _ => {}
        }
        Some(response)
    }

    /// Requests one read index for the reads since the last call, and takes those that are ready.
    pub fn exchange_read_indexes(&mut self) {
        if let Some(batch) = self.session.take_read_batch() {
            let replication = self.node.0.replication.clone();
            let read_index = async move { (batch, replication.read_index().await.ok()) };
            self.read_indexes.push_back(read_index.boxed());
        }
        while let Some((batch, index)) = self.read_indexes.next().now_or_never().flatten() {
            self.session.handle_read_index(batch, index);
        }
    }

    /// Makes the next request or response use the latest view.
    pub fn release_view(&mut self) {
        self.view = None;
    }

    /// Returns when `poll_response` may have a new response. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        self.release_view();
        let timeout = self.session.get_deadline().map(|deadline| deadline - read_clock());
        let response = async { self.responses.as_mut()?.recv().await };
        let page = async { self.history_queries.as_mut()?.receive_response().await };
        let listing = async { self.listings.as_mut()?.receive_response().await };
        tokio::select! {
            biased;
            Some(response) = response => self.session.handle_response(response),
            Some(response) = page => self.session.handle_response(response),
            Some(response) = listing => self.session.handle_response(response),
            Some((batch, index)) = self.read_indexes.next() => {
                self.session.handle_read_index(batch, index);
            }
            _ = self.views.changed(), if self.session.needs_view() => {}
            () = async { tokio::time::sleep(timeout.unwrap_or_default()).await },
                if timeout.is_some() => {}
            else => std::future::pending().await,
        }
    }

    /// For a session with a single request. Cancel-safe.
    pub async fn receive_response(&mut self) -> LedgerResponse {
        loop {
            self.reserve_answer().await;
            self.exchange_read_indexes();
            let response = self.poll_response(read_clock());
            self.finish_turn();
            match response {
                Some(response) => return response,
                None => self.wait_for_input().await,
            }
        }
    }

    fn register_responder(&mut self) {
        self.responses.get_or_insert_with(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let mut responders = self.node.0.responders.lock().expect("no holder panics");
            responders.insert(self.connection, sender);
            receiver
        });
    }

    fn send_commands(&mut self) {
        while let Some(validation) = self.session.poll_validation() {
            self.register_responder();
            let requester = validation.requester;
            if let Err(error) = self.node.0.validator.enqueue_validation(validation) {
                self.session.handle_response(requester.refuse(error));
            }
        }
        while let Some(command) = self.session.poll_command() {
            self.register_responder();
            // A lost `Demand` or `Detach` is harmless: the next report or its timeout replaces it.
            if let Err(error) = self.node.0.commands.try_send(command)
                && let Command::Submit { requester, .. } | Command::Commit { requester, .. } =
                    error.into_inner()
            {
                let error = Error::Overloaded {
                    reason: "the sequencer's input queue is full".to_owned(),
                    retry_after_ms: BLOCK_TIME.as_millis() as u32,
                };
                self.session.handle_response(requester.refuse(error));
            }
        }
    }
}

impl Drop for SessionDriver {
    fn drop(&mut self) {
        self.session.close();
        self.send_commands();
        if self.responses.is_some() {
            self.node.0.responders.lock().expect("no holder panics").remove(&self.connection);
        }
    }
}
