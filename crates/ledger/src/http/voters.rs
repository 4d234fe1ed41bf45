//! The status of every ledger node. Only the leader follows its peers, so this node asks each one.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use futures_util::future::join_all;
use leasehold_api::{Voter, VotersResponse};
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{ChainId, NodeIndex};
use leasehold_rpc::NodeConnection;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::error::ApiResult;
use super::server::Shared;

/// However many anonymous requests arrive, each voter gets one connection in this time.
const CACHE_DURATION: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Gets each voter's and each replica's own status
#[utoipa::path(get, path = "/v1/voters", tag = "node",
    responses((status = OK, description = "What each voter told this node", body = VotersResponse)))]
pub(super) async fn list_voters(
    State(server): Shared,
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
        let replicas = config.replicas.iter().map(|replica| (replica.index, &replica.address));
        let nodes = (0..).zip(&config.voters).chain(replicas);
        let mut voters = join_all(
            nodes.map(|(index, address)| query_voter(&connector, index, address, chain_id)),
        )
        .await;
        let response = VotersResponse { replicas: voters.split_off(VOTER_COUNT), voters };
        server.respond_with(&cache.insert((Instant::now(), response)).1)
    });
    refresh.await.expect("the task does not panic")
}

async fn query_voter(
    connector: &Connector,
    index: NodeIndex,
    address: &str,
    chain_id: ChainId,
) -> Voter {
    let query = timeout(STATUS_TIMEOUT, async {
        let stream = connector.connect_to_node(address, NodeIdentity::Ledger(index)).await?;
        NodeConnection::from_stream(stream, chain_id).await?.get_status().await
    });
    let (status, error) = match query.await {
        Ok(Ok(status)) => (Some((&status).into()), None),
        Ok(Err(error)) => (None, Some(error.root_cause().to_string())),
        Err(_) => (None, Some(format!("no answer within {STATUS_TIMEOUT:?}"))),
    };
    Voter { index, address: address.to_owned(), status, error }
}
