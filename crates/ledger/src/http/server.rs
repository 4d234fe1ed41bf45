//! The state that all handlers share, and the steps that they have in common.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use leasehold_metrics::watch_permits;
use leasehold_protocol::{Answer, Consistency, Error, Height, NodeRole, Query};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use utoipa::IntoParams;

use super::activity::Activity;
use super::error::{ApiError, ApiResult};
use super::metrics::Metrics;
use super::watch_events::WatchEvents;
use crate::NodeHandle;
use crate::fair_permits::get_client_host;
use crate::unsent_budget::{UnsentBudget, UnsentCharge};

/// A larger response or event counts against an `UnsentBudget` until it is sent.
const SMALL_OUTPUT_BYTES: usize = 64 * 1024;
/// Event streams and WebSockets together. The rest of the connections stay free for requests.
const STREAM_SHARE_PERCENT: usize = 75;
/// A read waits for a `min_height` that is at most this far above the node's height.
const MAX_WAIT_BLOCKS: u64 = 5;
/// Each takes a core, and up to three copies of its 64 MiB.
const MAX_LARGE_READS: usize = 2;
const LARGE_READ_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER_MS: u32 = 1000;
const DEFAULT_PAGE_LENGTH: u32 = 100;
const MAX_PAGE_LENGTH: u32 = 1000;

pub(super) type Shared = axum::extract::State<Arc<Server>>;

pub(super) struct Server {
    pub node: NodeHandle,
    pub activity: Mutex<Activity>,
    pub metrics: Metrics,
    pub watch_events: WatchEvents,
    unsent_bytes: UnsentBudget,
    /// Separate, so that streams which are not read cannot make a large read fail.
    unsent_event_bytes: UnsentBudget,
    streams: Arc<Semaphore>,
    large_reads: Semaphore,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadParameters {
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    pub min_height: Option<u64>,
}

/// Owns the memory of a response together with its share of an `UnsentBudget`.
struct ChargedOutput {
    bytes: Vec<u8>,
    _permit: Option<UnsentCharge>,
}

impl AsRef<[u8]> for ChargedOutput {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Runs a query, and destructures the one variant of `Answer` that the protocol gives for it.
macro_rules! read_answer {
    (let ($height:pat, $answer:pat) = $server:expr, $min_height:expr, $query:expr) => {
        let ($height, $answer) = $server.run_query($min_height, $query).await? else {
            unreachable!("each query has one kind of answer")
        };
    };
}
pub(super) use read_answer;

/// Refuses every parameter.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoParameters {}

pub(super) fn to_consistency(min_height: Option<Height>) -> Consistency {
    min_height.map_or(Consistency::Linearizable, Consistency::MinHeight)
}

impl Server {
    pub fn new(node: NodeHandle) -> io::Result<Arc<Self>> {
        let config = node.get_config();
        let max_streams = config.limits.max_connections * STREAM_SHARE_PERCENT / 100;
        Ok(Arc::new(Self {
            activity: Mutex::default(),
            metrics: Metrics::register(&node),
            unsent_bytes: UnsentBudget::new("unsent_http_bytes"),
            watch_events: WatchEvents::default(),
            unsent_event_bytes: UnsentBudget::new("unsent_event_bytes"),
            streams: watch_permits("http_streams", max_streams),
            large_reads: Semaphore::new(MAX_LARGE_READS),
            node,
        }))
    }

    pub async fn run_query(
        &self,
        min_height: Option<Height>,
        query: Query,
    ) -> ApiResult<(Height, Answer)> {
        self.run_query_with_token(to_consistency(min_height), query, None).await
    }

    pub async fn run_query_with_token(
        &self,
        consistency: Consistency,
        query: Query,
        token: Option<Bytes>,
    ) -> ApiResult<(Height, Answer)> {
        if let Consistency::MinHeight(height) | Consistency::AtHeight(height) = consistency {
            self.check_reachable(height)?;
        }
        Ok(self.node.query(consistency, query, token).await?)
    }

    /// Refuses at once a height that would only time out.
    fn check_reachable(&self, height: Height) -> ApiResult<()> {
        let own_height = self.get_recovered_height()?;
        if height.count_since(own_height) <= MAX_WAIT_BLOCKS {
            return Ok(());
        }
        let message = format!("this node is at height {own_height}, far below {height}");
        Err(ApiError::new(StatusCode::CONFLICT, "height_not_reached", message))
    }

    pub fn get_recovered_height(&self) -> Result<Height, Error> {
        let status = self.node.get_view().get_status();
        match status.role {
            NodeRole::Recovering => Err((self.node.find_recovery_error())
                .unwrap_or_else(|| Error::Unavailable("this node is recovering".to_owned()))),
            _ => Ok(status.height),
        }
    }

    pub fn respond_with(&self, body: &impl Serialize) -> ApiResult {
        let bytes = serde_json::to_vec(body).expect("the API's types have string keys");
        Ok(create_json_response(charge_output(&self.unsent_bytes, bytes)?))
    }

    /// Charges `max_bytes` before `write_json` runs, so that a refusal costs no encoding.
    pub fn respond_within(
        &self,
        max_bytes: usize,
        write_json: impl FnOnce(&mut Vec<u8>),
    ) -> ApiResult {
        let _permit = reserve_output(&self.unsent_bytes, max_bytes)?;
        let mut bytes = Vec::with_capacity(max_bytes);
        write_json(&mut bytes);
        Ok(create_json_response(Bytes::from_owner(ChargedOutput { bytes, _permit })))
    }

    pub fn charge_event(&self, bytes: Vec<u8>) -> Result<Bytes, Error> {
        charge_output(&self.unsent_event_bytes, bytes)
    }

    /// Runs `work`, which may take a tenth of a second, without delaying other requests.
    pub async fn run_large_read(&self, work: impl FnOnce() -> ApiResult) -> ApiResult {
        let _permit = (timeout(LARGE_READ_TIMEOUT, self.large_reads.acquire()).await)
            .map_err(|_| report_overload("too many large reads are waiting"))?;
        tokio::task::block_in_place(work)
    }

    pub fn admit_stream(&self) -> Result<OwnedSemaphorePermit, Error> {
        (self.streams.clone().try_acquire_owned())
            .map_err(|_| report_overload("too many event streams and sockets are open"))
    }
}

fn charge_output(budget: &UnsentBudget, bytes: Vec<u8>) -> Result<Bytes, Error> {
    let _permit = reserve_output(budget, bytes.len())?;
    Ok(Bytes::from_owner(ChargedOutput { bytes, _permit }))
}

fn reserve_output(budget: &UnsentBudget, byte_count: usize) -> Result<Option<UnsentCharge>, Error> {
    (byte_count > SMALL_OUTPUT_BYTES)
        .then(|| budget.try_charge_bytes(get_client_host(), byte_count))
        .map(|charge| {
            charge.ok_or_else(|| report_overload("too many large responses are being sent"))
        })
        .transpose()
}

fn create_json_response(body: Bytes) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

fn report_overload(reason: &str) -> Error {
    Error::Overloaded { reason: reason.to_owned(), retry_after_ms: RETRY_AFTER_MS }
}

pub(super) fn check_page_length(limit: Option<u32>) -> Result<u32, Error> {
    match limit.unwrap_or(DEFAULT_PAGE_LENGTH) {
        limit @ 1..=MAX_PAGE_LENGTH => Ok(limit),
        limit => Err(Error::Invalid(format!("limit is {limit}, outside 1..={MAX_PAGE_LENGTH}"))),
    }
}

/// `height` is that of a listing's first page.
pub(super) fn to_page_consistency(
    height: Option<u64>,
    min_height: Option<u64>,
) -> Result<Consistency, Error> {
    match (height.map(Height), min_height.map(Height)) {
        (Some(height), Some(min_height)) if height < min_height => {
            Err(Error::Gap { oldest: min_height.0 })
        }
        (Some(height), _) => Ok(Consistency::AtHeight(height)),
        (None, min_height) => Ok(to_consistency(min_height)),
    }
}
