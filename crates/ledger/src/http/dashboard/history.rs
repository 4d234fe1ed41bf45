//! A record's history for the dashboard, whose page may read only its own node.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use leasehold_api::{ChangesResponse, convert_changes};
use leasehold_net::{Connector, NodeIdentity};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    self as protocol, Answer, Consistency, Error, Height, HistoryQuery, create_no_archive_error,
};
use leasehold_rpc::{NodeConnection, limit_duration};
use serde::Deserialize;
use tokio::sync::Mutex;

use crate::NodeHandle;
use crate::http::error::{ApiResult, Query};
use crate::http::server::Shared;

const PAGE_LENGTH: u32 = 100;
const TIMEOUT: Duration = Duration::from_secs(1);

/// However many anonymous requests arrive, a node has one connection and one query.
#[derive(Clone)]
pub(in crate::http) struct ArchiveLink {
    connector: Connector,
    /// The position of the archive that answered last, and the connection to it.
    current: Arc<Mutex<(usize, Option<NodeConnection>)>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    key: String,
    after: Option<Height>,
}

pub(super) async fn get_history(
    State(server): Shared,
    Query(Parameters { key, after }): Query<Parameters>,
    Extension(link): Extension<ArchiveLink>,
) -> ApiResult {
    protocol::check_key(&key)?;
    let query = HistoryQuery::Key { key, after_height: after, limit: PAGE_LENGTH };
    server.respond_with(&link.read_page(&server.node, query).await?)
}

impl ArchiveLink {
    pub fn new(connector: Connector) -> Self {
        Self { connector, current: Arc::default() }
    }

    async fn read_page(
        &self,
        node: &NodeHandle,
        query: HistoryQuery,
    ) -> Result<ChangesResponse, Error> {
        let (consistency, query) =
            (Consistency::MinHeight(Height::ZERO), protocol::Query::History(query));
        let request = LedgerRequest::Query { id: 0, consistency, query };
        let Ok(mut current) = tokio::time::timeout(TIMEOUT, self.current.lock()).await else {
            let reason = "other readers wait for an archive".to_owned();
            return Err(Error::Overloaded { reason, retry_after_ms: 1000 });
        };
        let (archives, mut error) = (&node.get_config().archives, create_no_archive_error(&[]));
        for _ in archives {
            let (position, idle_connection) = &mut *current;
            let archive = &archives[*position];
            // A cancelled request drops the connection, and with it the answer.
            let exchange = async {
                let mut connection = match idle_connection.take() {
                    Some(connection) => connection,
                    None => {
                        let identity = NodeIdentity::Ledger(archive.index);
                        let stream =
                            self.connector.connect_to_node(&archive.address, identity).await?;
                        NodeConnection::from_stream(stream, node.get_chain_id()).await?
                    }
                };
                let response = connection.send_request(&request).await?;
                *idle_connection = Some(connection);
                Ok(response)
            };
            error = match limit_duration(TIMEOUT, exchange).await {
                Ok(LedgerResponse::Answer { height, answer: Answer::History(page), .. }) => {
                    return Ok(ChangesResponse {
                        changes: convert_changes(&page.blocks).collect(),
                        next_height: page.next_height.0,
                        height: height.0,
                        oldest_height: page.oldest_height.0,
                    });
                }
                Ok(_) => Error::Malformed("the archive's answer is no history".to_owned()),
                Err(cause) => cause.downcast().unwrap_or_else(|cause: anyhow::Error| {
                    Error::Unavailable(format!("{}: {}", archive.address, cause.root_cause()))
                }),
            };
            *current = ((*position + 1) % archives.len(), None);
        }
        Err(error)
    }
}
