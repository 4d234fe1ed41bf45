//! The status of every ledger node. Only the leader follows its peers, so this node asks each one.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use futures_util::future::join_all;
use leasehold_api::{Relay, Voter, VotersResponse};
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{ChainId, NodeIndex};
use leasehold_rpc::{NodeConnection, get_relay_status};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::error::{ApiResult, Query};
use super::server::{NoParameters, Shared};

/// However many anonymous requests arrive, each voter gets one connection in this time.
const CACHE_DURATION: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Below `CACHE_DURATION`, which bounds the age of the first answer.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Clone)]
pub(super) struct VoterCache {
    connector: Connector,
    latest: Arc<Mutex<Option<(Instant, VotersResponse)>>>,
}

impl VoterCache {
    pub fn new(connector: Connector) -> Self {
        Self { connector, latest: Arc::default() }
    }
}

/// Gets the own status of each voter, replica, archive and relay
#[utoipa::path(get, path = "/v1/voters", tag = "node",
    responses((status = OK, description = "What each voter told this node", body = VotersResponse)))]
pub(super) async fn list_voters(
    State(server): Shared,
    _: Query<NoParameters>,
    Extension(VoterCache { connector, latest }): Extension<VoterCache>,
) -> ApiResult {
    let mut cache = latest.lock_owned().await;
    if let Some((time, response)) = &*cache
        && time.elapsed() < CACHE_DURATION
    {
        return server.respond_with(response);
    }
    // In its own task, so that a request which is cancelled still fills the cache.
    let refresh = tokio::spawn(async move {
        let chain_id = server.node.get_chain_id();
        let config = server.node.get_config();
        let replicas = (config.replicas.iter().chain(&config.archives))
            .map(|replica| (replica.index, replica.address.as_str()));
        let nodes = (0..).zip(config.voters.iter().map(String::as_str)).chain(replicas);
        let connect = |(index, address)| connect_to_voter(&connector, index, address, chain_id);
        let relays = config.relays.iter().map(|address| query_relay(&connector, address, chain_id));
        let (connections, relays) =
            tokio::join!(join_all(nodes.clone().map(connect)), join_all(relays));
        // The queries start together, so a node that does not connect ages no other's answer.
        let start_time = Instant::now();
        let query = |((index, address), connection)| query_voter(index, address, connection);
        let mut voters = join_all(nodes.zip(connections).map(query)).await;
        let archives = voters.split_off(VOTER_COUNT + config.replicas.len());
        let response =
            VotersResponse { replicas: voters.split_off(VOTER_COUNT), voters, archives, relays };
        server.respond_with(&cache.insert((start_time, response)).1)
    });
    refresh.await.expect("the task does not panic")
}

async fn connect_to_voter(
    connector: &Connector,
    index: NodeIndex,
    address: &str,
    chain_id: ChainId,
) -> Result<NodeConnection, String> {
    let connect = async {
        let stream = connector.connect_to_node(address, NodeIdentity::Ledger(index)).await?;
        NodeConnection::from_stream(stream, chain_id).await
    };
    run_with_timeout(CONNECT_TIMEOUT, connect).await
}

async fn query_voter(
    index: NodeIndex,
    address: &str,
    connection: Result<NodeConnection, String>,
) -> Voter {
    let result = async { run_with_timeout(STATUS_TIMEOUT, connection?.get_status()).await }.await;
    let status = result.as_ref().ok().map(Into::into);
    Voter { index, address: address.to_owned(), status, error: result.err() }
}

async fn query_relay(connector: &Connector, address: &str, chain_id: ChainId) -> Relay {
    let status = run_with_timeout(CONNECT_TIMEOUT, get_relay_status(connector, address, chain_id));
    Relay { address: address.to_owned(), status: status.await.ok().map(Into::into) }
}

async fn run_with_timeout<T>(
    duration: Duration,
    future: impl Future<Output = anyhow::Result<T>>,
) -> Result<T, String> {
    let result =
        timeout(duration, future).await.map_err(|_| format!("no answer within {duration:?}"))?;
    result.map_err(|error| error.root_cause().to_string())
}
