//! The running node, as its servers see it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use leasehold_config::LedgerConfig;
use leasehold_ledger_core::{BlockRecord, Command, ConnectionId, View};
use leasehold_ledger_state::State;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, ChainId, Consistency, Error, Height, NodeIndex, NodeStatus, Parameters, Query, Receipt,
};
use leasehold_replication::Replication;
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, watch};

use crate::archive::{ArchiveHandle, StartHeights};
use crate::connection::AnonymousLimits;
use crate::forwarded_listings::ListingPeers;
use crate::metrics::Metrics;
use crate::runtimes::Runtimes;
use crate::session_driver::SessionDriver;
use crate::validator::Validator;

pub(crate) struct Shared {
    pub config: LedgerConfig,
    pub replication: Replication,
    pub archive: Option<ArchiveHandle>,
    pub start_heights: Arc<StartHeights>,
    pub listing_peers: Arc<ListingPeers>,
    pub view: watch::Sender<Arc<View>>,
    pub commands: crossbeam_channel::Sender<Command>,
    /// Has the sessions that have sent a command. A session bounds its pending requests, and so
    /// the length of its channel.
    pub responders: Mutex<HashMap<ConnectionId, mpsc::UnboundedSender<LedgerResponse>>>,
    pub validator: Validator,
    pub connection_count: AtomicU64,
    pub is_stopping: AtomicBool,
    pub limits: AnonymousLimits,
    pub runtimes: Runtimes,
    pub metrics: Metrics,
    pub registry: Mutex<Registry>,
}

#[derive(Clone)]
pub struct NodeHandle(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub enum SubmitError {
    /// This copy of the transaction had no effect.
    Refused(Error),
    /// The transaction may still commit. Submitting the same bytes again is safe.
    Undecided,
}

impl NodeHandle {
    pub fn get_config(&self) -> &LedgerConfig {
        &self.0.config
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.get_view().state.get_chain_id()
    }

    pub fn get_parameters(&self) -> Parameters {
        *self.get_view().state.get_parameters()
    }

    pub fn get_status(&self) -> NodeStatus {
        let mut status = self.get_view().get_status();
        self.complete_status(&mut status);
        status
    }

    /// Adds what a view does not know.
    pub(crate) fn complete_status(&self, status: &mut NodeStatus) {
        status.lagging_voters = self.get_consensus_status().lagging_voters;
        status.archive = self.find_archive_status();
        status.is_stopping = self.0.is_stopping.load(Ordering::Relaxed);
    }

    pub fn get_consensus_status(&self) -> leasehold_consensus::Status {
        self.0.replication.get_status()
    }

    /// Returns the reason for which this node cannot finish its recovery, if it knows one.
    pub fn find_recovery_error(&self) -> Option<Error> {
        let status = self.get_consensus_status();
        let list_addresses = |voters: &[NodeIndex]| -> Vec<_> {
            voters.iter().map(|&node| &self.0.config.peers[usize::from(node)]).collect()
        };
        let message = if !status.silent_voters.is_empty() {
            format!("recovery waits for the voters at {:?}", list_addresses(&status.silent_voters))
        } else if status.corrupt_voters.len() == VOTER_COUNT && self.0.config.requires_start_command
        {
            format!(
                "no voter has data of chain {}; if it is new, run `leasehold ledger --start-chain` \
                 for each voter, and otherwise restore a backup with `leasehold restore`",
                self.get_chain_id()
            )
        } else if !status.corrupt_voters.is_empty() {
            format!(
                "chain {} cannot continue, because the data is corrupt or missing at {:?}; \
                 restore a backup with `leasehold restore`, or create a new chain",
                self.get_chain_id(),
                list_addresses(&status.corrupt_voters)
            )
        } else {
            return None;
        };
        Some(Error::Unavailable(message))
    }

    /// Returns `None` while the node is recovering.
    pub fn get_state(&self) -> Option<State> {
        let view = self.get_view();
        view.is_recovered.then(|| view.state.clone())
    }

    pub fn get_block(&self, height: Height) -> Option<Arc<BlockRecord>> {
        self.get_view().find_block(height).ok().flatten().cloned()
    }

    /// Returns the retained blocks by ascending height.
    pub fn get_recent_blocks(&self) -> Vec<Arc<BlockRecord>> {
        self.get_view().blocks.iter().cloned().collect()
    }

    pub fn get_registry(&self) -> &Mutex<Registry> {
        &self.0.registry
    }

    pub async fn wait_for_height(&self, height: Height) {
        self.wait_for_view(|view| view.get_height() >= height).await;
    }

    /// A node that does not lead relays the transaction, or refuses with `Error::NotLeader`.
    pub async fn submit(&self, transaction: Bytes) -> Result<Receipt, SubmitError> {
        let mut session = self.start_requests([LedgerRequest::Relay { id: 0, transaction }]);
        match session.receive_response().await {
            LedgerResponse::Receipt { receipt, .. } => Ok(receipt),
            LedgerResponse::Refused { error, .. } => Err(SubmitError::Refused(error)),
            LedgerResponse::Undecided { .. } => Err(SubmitError::Undecided),
            response => unreachable!("a submission received {response:?}"),
        }
    }

    pub async fn query(
        &self,
        consistency: Consistency,
        query: Query,
        token: Option<Bytes>,
    ) -> Result<(Height, Answer), Error> {
        let request = LedgerRequest::Query { id: 0, consistency, query };
        let mut session = self
            .start_requests(token.map(LedgerRequest::Authenticate).into_iter().chain([request]));
        match session.receive_response().await {
            LedgerResponse::Answer { height, answer, .. } => Ok((height, answer)),
            LedgerResponse::Refused { error, .. } => Err(error),
            response => unreachable!("a query received {response:?}"),
        }
    }

    /// Returns `Error::Gap` for a block that is no longer retained.
    pub async fn wait_for_block(&self, height: Height) -> Result<Arc<BlockRecord>, Error> {
        self.wait_for_height(height).await;
        let block = self.get_view().find_watch_block(height)?;
        block.ok_or_else(|| Error::Unavailable("this node is recovering".to_owned()))
    }

    /// Has no effect if the connection has closed.
    pub(crate) fn send_response(&self, connection: ConnectionId, response: LedgerResponse) {
        let responders = self.0.responders.lock().expect("no holder panics");
        if let Some(responder) = responders.get(&connection) {
            drop(responder.send(response));
        }
    }

    pub(crate) fn get_view(&self) -> Arc<View> {
        self.0.view.borrow().clone()
    }

    pub(crate) async fn wait_for_view(&self, is_ready: impl Fn(&View) -> bool) {
        let mut views = self.0.view.subscribe();
        drop(views.wait_for(|view| is_ready(view)).await.expect("the handle owns the sender"));
    }

    fn start_requests(&self, requests: impl IntoIterator<Item = LedgerRequest>) -> SessionDriver {
        let mut session = SessionDriver::new(self.clone(), [0; 16]);
        requests.into_iter().for_each(|request| session.handle_request(request, 0));
        session
    }
}
