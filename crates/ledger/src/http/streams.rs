//! Watches and the outcome feed as server-sent events.
//!
//! A stream produces its next event only when the connection can take it, so a slow client holds
//! no queue. One that falls behind the retained history gets a `gap` error.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::{self, Stream};
use futures_util::{FutureExt, StreamExt};
use leasehold_api::{ErrorDetail, ErrorResponse, WatchEvent};
use leasehold_ledger_core::Tokens;
use leasehold_protocol::limits::MAX_KEY_BYTES;
use leasehold_protocol::{
    self as protocol, Counter, DelegationNumber, Error, Height, WatchFilter, check_limit,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::LAST_EVENT_ID;
use super::caller::Caller;
use super::delegations::{read_delegation, read_outcomes};
use super::error::{ApiError, ApiResult, Path, Query};
use super::server::{Server, Shared};
use crate::runtimes::move_task;

const OUTCOMES_PER_READ: u32 = 256;
const EVENT_STREAM_TYPE: &str = "text/event-stream";
const STREAM_HEADERS: [(HeaderName, &str); 3] = [
    (CONTENT_TYPE, EVENT_STREAM_TYPE),
    (CACHE_CONTROL, "no-store"),
    // nginx would otherwise hold the events until they fill a buffer.
    (HeaderName::from_static("x-accel-buffering"), "no"),
];
/// A stream without events, as in an outage, sends a comment this often. Proxies end a silent
/// response after 30 s or more.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Random, so that the clients of a restarted node do not all return at once.
const RECONNECT_MS: Range<u32> = 500..1500;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PrefixParameters {
    /// The default matches every key.
    pub prefix: Option<String>,
    /// Starts after this height, such as that of a read. The default is the node's height.
    pub after: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HeightParameters {
    /// Starts after this height, such as that of a read. The default is the node's height.
    after: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FeedParameters {
    /// The ID of a principal. The default is all owners.
    owner: Option<u32>,
    /// Starts after this cursor. The default is to start at the oldest outcome that is retained.
    after: Option<u64>,
}

/// One event of a stream, as `EventSource` delivers it.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes the fields that `append_event` writes")]
pub(super) struct ServerSentEvent {
    /// `block`, `outcome` or `error`. An event without it only advances the ID.
    event: Option<String>,
    /// A height or a cursor, from which `Last-Event-ID` resumes.
    id: Option<String>,
    #[schema(content_media_type = "application/json")]
    data: Option<String>,
}

/// Watches the records with a key prefix
///
/// Every block has one `block` event, whose ID is its height and whose data is a `WatchEvent`.
/// An `error` event, whose data is an `ErrorResponse`, ends the stream.
#[utoipa::path(get, path = "/v1/records/watch", tag = "records",
    params(PrefixParameters, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`.")),
    responses((status = OK, description = "Events", content_type = "text/event-stream", body = ServerSentEvent)))]
pub(super) async fn watch_records(
    server: Caller,
    headers: HeaderMap,
    Query(PrefixParameters { prefix, after }): Query<PrefixParameters>,
) -> ApiResult {
    let prefix = prefix.unwrap_or_default();
    check_limit("the prefix's size in bytes", prefix.len(), MAX_KEY_BYTES)?;
    serve_watch(server, WatchFilter::Prefix(prefix), parse_last_event_id(&headers)?.or(after)).await
}

/// Watches a delegation, its records and its successors
///
/// Every block has one `block` event, whose ID is its height and whose data is a `WatchEvent`.
/// An `error` event, whose data is an `ErrorResponse`, ends the stream.
#[utoipa::path(get, path = "/v1/delegations/{number}/watch", tag = "delegations",
    params(("number" = u64, Path), HeightParameters, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`.")),
    responses((status = OK, description = "Events", content_type = "text/event-stream", body = ServerSentEvent)))]
pub(super) async fn watch_delegation(
    server: Caller,
    headers: HeaderMap,
    Path(number): Path<DelegationNumber>,
    Query(HeightParameters { after }): Query<HeightParameters>,
) -> ApiResult {
    let after = parse_last_event_id(&headers)?.or(after);
    let query = protocol::Query::Delegations { numbers: vec![number], with_keys: false };
    read_delegation(&server, None, query, format!("delegation {number}")).await?;
    serve_watch(server, WatchFilter::Delegation(number), after).await
}

async fn serve_watch(caller: Caller, filter: WatchFilter, after: Option<u64>) -> ApiResult {
    let (token, server) = (caller.verify_token()?, caller.server);
    let own_height = server.get_recovered_height()?.0;
    let after = after.unwrap_or(own_height);
    if after > own_height {
        // A linearizable read brings the node up to a height that came from another node.
        server.run_query(None, protocol::Query::Parameters).await?;
    }
    server.node.get_view().state.check_position(Counter::Height, after)?;
    let first_height = Height(after).saturating_add(1);
    let events = stream::try_unfold((server.clone(), filter, token, first_height), async |state| {
        let (server, filter, token, height) = state;
        let block = server.node.wait_for_block(height).await?;
        let encode_event = || {
            let (mut event, view) = (Vec::new(), server.node.get_view());
            let viewer =
                Tokens::find_continued_viewer(token.as_deref(), &block.effects, &view.state)?;
            let _pin = view.watch_backlog.pin_block(height);
            let changes = block.effects.to_watch_block(&filter, viewer);
            append_event(&mut event, "block", Some(height.0), &WatchEvent::from(&changes));
            view.watch_backlog.renew_demand(height, changes.keys.len());
            server.charge_event(event)
        };
        let event = match token {
            Some(_) => encode_event()?,
            None => server.watch_events.get_or_encode(height, &filter, encode_event)?,
        };
        Ok(Some((event, (server, filter, token, height + 1))))
    });
    respond_with_events(server, after, events).await
}

/// Follows the outcome feed
///
/// Every outcome has one `outcome` event, whose ID is its cursor and whose data is an
/// `OutcomeEntry`. An `error` event, whose data is an `ErrorResponse`, ends the stream.
#[utoipa::path(get, path = "/v1/outcomes/watch", tag = "outcomes",
    params(FeedParameters, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`.")),
    responses((status = OK, description = "Events", content_type = "text/event-stream", body = ServerSentEvent)))]
pub(super) async fn watch_outcomes(
    State(server): Shared,
    headers: HeaderMap,
    Query(FeedParameters { owner, after }): Query<FeedParameters>,
) -> ApiResult {
    let after = parse_last_event_id(&headers)?.or(after);
    // This linearizable read brings the node up to a cursor that came from another node.
    let page = read_outcomes(&server, None, owner, after, 1).await?;
    let first_cursor = page.outcomes.first().map(|entry| entry.cursor);
    let after = after.unwrap_or(first_cursor.map_or(page.next_cursor, |cursor| cursor - 1));
    let events = stream::try_unfold((server.clone(), after, 0), move |state| async move {
        let (server, cursor, min_height) = state;
        server.node.wait_for_height(Height(min_height)).await;
        let page = read_outcomes(&server, Some(0), owner, Some(cursor), OUTCOMES_PER_READ).await?;
        let mut events = Vec::new();
        for entry in &page.outcomes {
            append_event(&mut events, "outcome", Some(entry.cursor), entry);
        }
        // An ID without data moves the client past other owners' outcomes, and is a heartbeat.
        events.extend(format!("id: {}\n\n", page.next_cursor).bytes());
        let min_height = page.height + u64::from(page.next_cursor == cursor);
        Ok(Some((server.charge_event(events)?, (server, page.next_cursor, min_height))))
    });
    respond_with_events(server, after, events).await
}

/// `EventSource` sends this header with the original URL when it reconnects.
pub(super) fn parse_last_event_id(headers: &HeaderMap) -> Result<Option<u64>, Error> {
    let Some(value) = headers.get(LAST_EVENT_ID) else { return Ok(None) };
    let id = value.to_str().ok().and_then(|text| text.parse().ok());
    id.map(Some).ok_or_else(|| Error::Invalid(format!("Last-Event-ID {value:?} is not a number")))
}

/// Compact JSON has no line break, so no key or name can end the `data` field.
fn append_event(output: &mut Vec<u8>, name: &str, id: Option<u64>, data: &impl Serialize) {
    let id_field = id.map(|id| format!("id: {id}\n")).unwrap_or_default();
    output.extend(format!("event: {name}\n{id_field}data: ").bytes());
    serde_json::to_writer(&mut *output, data).expect("the API's types have string keys");
    output.extend(b"\n\n");
}

pub(super) async fn respond_with_events(
    server: Arc<Server>,
    start_id: u64,
    events: impl Stream<Item = ApiResult<Bytes>> + Send + 'static,
) -> ApiResult {
    let permit = server.admit_stream()?;
    move_task(&server.node.0.runtimes.watches).await;
    let mut events = events.boxed();
    // A gap at the start becomes the response's status, which stops an `EventSource` for good.
    let first_event = events.next().now_or_never().flatten().transpose()?;
    // A large event has several chunks, and a comment between those would corrupt it.
    let is_event_end = |chunk: &Bytes| chunk.ends_with(b"\n\n");
    let may_comment = first_event.as_ref().is_none_or(is_event_end);
    // With this ID, a client that is disconnected before its first event still skips nothing.
    let start = [Some(format!("id: {start_id}\n\n").into()), first_event];
    let rest = stream::unfold(Some((events, permit, may_comment)), move |state| async move {
        let (mut events, permit, may_comment) = state?;
        let event = tokio::select! {
            biased;
            event = events.next() => event?,
            () = tokio::time::sleep(KEEPALIVE_INTERVAL), if may_comment => Ok(":\n\n".into()),
        };
        Some(match event {
            Ok(event) => (event.clone(), Some((events, permit, is_event_end(&event)))),
            Err(ApiError { detail, .. }) => {
                let mut event = Vec::new();
                append_event(&mut event, "error", None, &ErrorResponse { error: detail });
                (event.into(), None)
            }
        })
    });
    let chunks = stream::iter(start.into_iter().flatten()).chain(rest).map(Ok::<_, Infallible>);
    Ok((STREAM_HEADERS, Body::from_stream(chunks)).into_response())
}

pub(super) fn is_event_source<B>(request: &Request<B>) -> bool {
    let headers = request.headers();
    request.uri().path().ends_with("/watch")
        && (headers.contains_key(LAST_EVENT_ID)
            || headers.get(ACCEPT).is_some_and(|value| value == EVENT_STREAM_TYPE))
}

/// An `EventSource` reconnects after a stream has ended, but never after a status other than 200.
/// So it gets a temporary refusal as a stream with one `error` event.
pub(super) fn keep_reconnecting(mut response: Response) -> Response {
    let is_temporary = matches!(
        response.status(),
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS
    );
    match response.extensions_mut().remove::<ErrorDetail>() {
        Some(error) if is_temporary => {
            let mut event = format!("retry: {}\n", rand::random_range(RECONNECT_MS)).into_bytes();
            append_event(&mut event, "error", None, &ErrorResponse { error });
            (STREAM_HEADERS, event).into_response()
        }
        _ => response,
    }
}
