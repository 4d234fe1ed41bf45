//! Forwards a page of a listing to the other ledger nodes if this node lacks its state.
//!
//! Only the node of the first page retains that state, and a client behind a load balancer cannot
//! choose its node.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use leasehold_config::LedgerConfig;
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, ChainId, Consistency, Error, Height, NodeIndex, NodeRole, NodeStatus, Query,
};
use leasehold_rpc::{NodeConnection, limit_duration};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// A query with this ID is not forwarded again. Clients count their IDs up from 0.
const FORWARDED_ID: RequestId = RequestId::MAX;
/// Also bounds this node's connections to each peer.
const MAX_CONCURRENT_PAGES: usize = 16;
const MAX_QUEUED_PAGES: usize = 64;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Below the time after which a client repeats a query elsewhere, and ignores this node's `Gap`.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);
/// Above the peer's own timeout for a read.
const PAGE_TIMEOUT: Duration = Duration::from_secs(6);
/// A firewall may have silently dropped an older connection, whose peer would seem unreachable.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct PageRequest {
    pub height: Height,
    pub query: Query,
    pub token: Option<Bytes>,
    pub byte_count: usize,
}

/// The other ledger nodes.
pub(crate) struct ListingPeers {
    connector: Connector,
    chain_id: ChainId,
    peers: Vec<Peer>,
    permits: Semaphore,
}

struct Peer {
    index: NodeIndex,
    address: String,
    idle_connections: Mutex<Vec<(Instant, NodeConnection)>>,
}

impl ListingPeers {
    pub fn new(config: &LedgerConfig, chain_id: ChainId) -> io::Result<Arc<Self>> {
        let replicas = (config.replicas.iter().chain(&config.archives))
            .map(|replica| (replica.index, replica.address.clone()));
        let peers = ((0..).zip(config.voters.iter().cloned()).chain(replicas))
            .filter(|(index, _)| *index != config.index)
            .map(|(index, address)| Peer { index, address, idle_connections: Mutex::default() })
            .collect();
        let permits = Semaphore::new(MAX_CONCURRENT_PAGES);
        Ok(Arc::new(Self { connector: config.create_peer_connector()?, chain_id, peers, permits }))
    }

    /// Returns the first answer of any peer, or `gap` if no reachable peer has the state.
    async fn read_page(&self, request: &PageRequest, gap: Error) -> Result<Answer, Error> {
        let _permit = (timeout(QUEUE_TIMEOUT, self.permits.acquire()).await)
            .map_err(|_| report_overload("this node", MAX_CONCURRENT_PAGES))?;
        let mut results: FuturesUnordered<_> =
            self.peers.iter().map(|peer| self.query_peer(peer, request)).collect();
        let mut error = gap;
        while let Some(result) = results.next().await {
            match result {
                Some(Ok(answer)) => return Ok(answer),
                None | Some(Err(Error::Gap { .. })) => {}
                Some(Err(refusal)) => error = refusal,
            }
        }
        Err(error)
    }

    /// Returns `None` if `peer` is unreachable, or has not reached the height.
    async fn query_peer(&self, peer: &Peer, page: &PageRequest) -> Option<Result<Answer, Error>> {
        let (mut connection, status) =
            limit_duration(STATUS_TIMEOUT, self.connect_to_peer(peer)).await.ok()?;
        if status.role == NodeRole::Recovering || status.height < page.height {
            peer.release_connection(connection);
            return None;
        }
        let (consistency, query) = (Consistency::AtHeight(page.height), page.query.clone());
        let request = LedgerRequest::Query { id: FORWARDED_ID, consistency, query };
        let exchange = async {
            if let Some(token) = &page.token {
                connection.write_request(&LedgerRequest::Authenticate(token.clone())).await?;
            }
            match connection.send_request(&request).await? {
                LedgerResponse::Answer { answer, .. } => Ok(answer),
                response => anyhow::bail!("expected an answer, received {response:?}"),
            }
        };
        let result = limit_duration(PAGE_TIMEOUT, exchange).await.map_err(|cause| {
            cause.downcast().unwrap_or_else(|cause: anyhow::Error| {
                Error::Unavailable(format!("ledger node {}: {}", peer.index, cause.root_cause()))
            })
        });
        if matches!(result, Ok(_) | Err(Error::Gap { .. })) {
            peer.release_connection(connection);
        }
        Some(result)
    }

    async fn connect_to_peer(&self, peer: &Peer) -> anyhow::Result<(NodeConnection, NodeStatus)> {
        if let Some(mut connection) = peer.take_connection()
            && let Ok(status) = connection.get_status().await
        {
            return Ok((connection, status));
        }
        let identity = NodeIdentity::Ledger(peer.index);
        let stream = self.connector.connect_to_node(&peer.address, identity).await?;
        let mut connection = NodeConnection::from_stream(stream, self.chain_id).await?;
        let status = connection.get_status().await?;
        Ok((connection, status))
    }
}

impl Peer {
    fn take_connection(&self) -> Option<NodeConnection> {
        let mut connections = self.idle_connections.lock().expect("no holder panics");
        connections.retain(|(release_time, _)| release_time.elapsed() < MAX_IDLE_DURATION);
        connections.pop().map(|(_, connection)| connection)
    }

    fn release_connection(&self, connection: NodeConnection) {
        self.idle_connections.lock().expect("no holder panics").push((Instant::now(), connection));
    }
}

/// The continued listings of one connection. It forwards one page at a time, and only while it can
/// take a response, so a client that does not read holds one page.
pub(crate) struct ForwardedListings {
    peers: Arc<ListingPeers>,
    /// The requests that the session has not answered.
    local: HashMap<RequestId, PageRequest>,
    /// The requests that the session has refused, each with its `Error::Gap`.
    queue: VecDeque<(RequestId, PageRequest, Error)>,
    /// A task, because a future that nothing polls would keep its permit.
    task: JoinSet<LedgerResponse>,
}

impl ForwardedListings {
    pub fn new(peers: Arc<ListingPeers>) -> Self {
        Self { peers, local: HashMap::new(), queue: VecDeque::new(), task: JoinSet::new() }
    }

    pub fn add_request(&mut self, id: RequestId, request: PageRequest) {
        if id != FORWARDED_ID {
            self.local.insert(id, request);
        }
    }

    /// Takes each response of the session. Returns `None` if `receive_response` will replace it.
    pub fn filter_response(&mut self, response: LedgerResponse) -> Option<LedgerResponse> {
        let (LedgerResponse::Answer { id, .. } | LedgerResponse::Refused { id, .. }) = response
        else {
            return Some(response);
        };
        match (self.local.remove(&id), response) {
            (Some(request), LedgerResponse::Refused { error: gap @ Error::Gap { .. }, .. }) => {
                let queued_bytes: usize =
                    self.queue.iter().map(|(_, request, _)| request.byte_count).sum();
                if self.queue.len() >= MAX_QUEUED_PAGES || queued_bytes > MAX_REQUEST_FRAME_BYTES {
                    let error = report_overload("the connection", self.queue.len());
                    return Some(LedgerResponse::Refused { id, error });
                }
                self.queue.push_back((id, request, gap));
                None
            }
            (_, response) => Some(response),
        }
    }

    /// Returns `None` at once if no page is pending. Cancel-safe.
    pub async fn receive_response(&mut self) -> Option<LedgerResponse> {
        if self.task.is_empty() {
            let ((id, request, gap), peers) = (self.queue.pop_front()?, self.peers.clone());
            self.task.spawn(async move {
                match peers.read_page(&request, gap).await {
                    Ok(answer) => LedgerResponse::Answer { id, height: request.height, answer },
                    Err(error) => LedgerResponse::Refused { id, error },
                }
            });
        }
        // A node aborts at a panic, so only its runtime's end fails the task.
        self.task.join_next().await?.ok()
    }
}

fn report_overload(subject: &str, page_count: usize) -> Error {
    let reason = format!("{subject} waits for {page_count} pages of listings from other nodes");
    Error::Overloaded { reason, retry_after_ms: QUEUE_TIMEOUT.as_millis() as u32 }
}
