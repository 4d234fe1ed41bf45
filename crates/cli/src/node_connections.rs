//! Connections to each of a profile's nodes, for the commands that address particular ones.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, select_ok};
use leasehold_config::Profile;
use leasehold_net::Connector;
use leasehold_protocol::NodeStatus;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, NodeOperation, PublicAddresses};
use leasehold_rpc::{NodeConnection, limit_duration};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Through a load balancer that chooses among five nodes at random, these miss one with a
/// probability below 0.01%.
const ROUND_CONNECTION_COUNT: usize = 25;
const MAX_FAILED_ROUNDS: u32 = 2;

/// A ledger node that answers.
pub struct ConnectedNode {
    pub status: NodeStatus,
    pub connection: NodeConnection,
}

impl ConnectedNode {
    /// Returns the first response.
    pub async fn start_operation(
        &mut self,
        profile: &Profile,
        operation: NodeOperation,
    ) -> Result<LedgerResponse> {
        let key = profile.load_key()?.context("the profile has no key")?;
        let request = LedgerRequest::sign_operation(&key, &self.connection.nonce, operation);
        self.connection.send_request(&request).await
    }
}

/// Connects to the voters and the replicas.
pub async fn connect_to_nodes(
    profile: &Profile,
    connector: &Connector,
) -> Result<Vec<ConnectedNode>> {
    let addresses = profile.list_ledger_addresses();
    let mut nodes = connect_to_addresses(&addresses, profile, connector).await?;
    if profile.url.is_none() {
        return Ok(nodes);
    }
    // Each connection reaches any node, so this continues until it has all voters or finds no more.
    let (mut node_count, mut failed_round_count) = (0, 0);
    loop {
        nodes.sort_by_key(|node| node.status.index);
        nodes.dedup_by_key(|node| node.status.index);
        let previous_count = std::mem::replace(&mut node_count, nodes.len());
        failed_round_count = if node_count > previous_count { 0 } else { failed_round_count + 1 };
        let last_voter = nodes.get(VOTER_COUNT - 1).map(|node| usize::from(node.status.index));
        if last_voter == Some(VOTER_COUNT - 1) || failed_round_count == MAX_FAILED_ROUNDS {
            return Ok(nodes);
        }
        let addresses = vec![addresses[0].clone(); ROUND_CONNECTION_COUNT];
        nodes
            .extend(connect_to_addresses(&addresses, profile, connector).await.unwrap_or_default());
    }
}

/// Returns the profile's archives and relays, or with its `url` those that a ledger node names.
pub async fn find_public_addresses(
    profile: &Profile,
    connector: &Connector,
) -> Result<PublicAddresses> {
    if profile.url.is_none() {
        return Ok(PublicAddresses {
            archives: profile.archives.clone(),
            relays: profile.relays.clone(),
        });
    }
    let attempts = profile.list_ledger_addresses().into_iter().map(|url| {
        Box::pin(async move {
            connector.wait_for_lookup(&url).await;
            limit_duration(STATUS_TIMEOUT, async {
                NodeConnection::open(connector, &url, profile.chain_id)
                    .await?
                    .get_public_addresses()
                    .await
            })
            .await
        })
    });
    Ok(select_ok(attempts).await.context("no ledger node answers")?.0)
}

/// Returns the nodes that answer, or the first node's error if none does.
pub async fn connect_to_addresses(
    addresses: &[String],
    profile: &Profile,
    connector: &Connector,
) -> Result<Vec<ConnectedNode>> {
    let attempts = addresses.iter().map(async |address| {
        connector.wait_for_lookup(address).await;
        limit_duration(STATUS_TIMEOUT, async move {
            let mut connection = NodeConnection::open(connector, address, profile.chain_id).await?;
            Ok(ConnectedNode { status: connection.get_status().await?, connection })
        })
        .await
    });
    let mut results = join_all(attempts).await;
    if results.iter().any(Result::is_ok) {
        results.retain(Result::is_ok);
    }
    results.into_iter().collect::<Result<_>>().context("no ledger node answers")
}
