//! The history on an archive: changes, the settled view, and the changes of one key.
//!
//! A block can have millions of changes. It is sent one page at a time, as the connection takes it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use futures_util::stream;
use leasehold_api::{ChangesResponse, SettledPage, convert_changes};
use leasehold_protocol::{ChangeBlock, ChangePage, Consistency, Error, Height, HistoryQuery};
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::{ApiError, ApiResult, Query};
use super::server::{Server, Shared, to_consistency};
use super::streams::{PrefixParameters, ServerSentEvent, parse_last_event_id, respond_with_events};

const DEFAULT_LIMIT: u32 = 1000;
const MAX_LIMIT: u32 = 100_000;
const EVENT_END: &[u8] = b"]}\n\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ChangeParameters {
    /// The default matches every key.
    #[param(max_length = 256)]
    prefix: Option<String>,
    /// Starts after this height. The default is the oldest that is retained.
    after: Option<u64>,
    /// A page may be shorter. It is longer only if its one block is.
    #[param(minimum = 1, maximum = 100_000, default = 1000)]
    limit: Option<u32>,
    /// Reads what this archive has, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ViewParameters {
    /// The default matches every key.
    #[param(max_length = 256)]
    prefix: Option<String>,
    /// Any retained height. The default includes every committed block.
    height: Option<u64>,
    /// The `next_key` of the previous page, whose `height` this request repeats.
    #[param(min_length = 1, max_length = 256)]
    after: Option<String>,
    /// A page may be shorter.
    #[param(minimum = 1, maximum = 100_000, default = 1000)]
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryParameters {
    #[param(min_length = 1, max_length = 256)]
    key: String,
    /// Starts after this height. The default is the oldest that is retained.
    after: Option<u64>,
    /// A page may be shorter.
    #[param(minimum = 1, maximum = 100_000, default = 1000)]
    limit: Option<u32>,
    /// Reads what this archive has, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// A position in the changes under a prefix.
struct Cursor {
    server: Arc<Server>,
    prefix: String,
    after_height: Height,
    /// The last key that was sent of the next block.
    after_key: Option<String>,
}

impl Cursor {
    fn create_query(&self, limit: u32) -> HistoryQuery {
        let (prefix, after_key) = (self.prefix.clone(), self.after_key.clone());
        HistoryQuery::Changes { prefix, after_height: self.after_height, after_key, limit }
    }

    /// Appends more changes of the incomplete block, each after a comma. Returns whether it is complete.
    async fn continue_block(&mut self, output: &mut Vec<u8>) -> Result<bool, Error> {
        let (_, page) = self.server.node.read_history(self.create_query(u32::MAX)).await?;
        let block = page.blocks.first().filter(|block| block.height == self.after_height + 1);
        append_changes(output, block.map_or(&[], std::slice::from_ref), true);
        let is_complete = page.next_height > self.after_height;
        self.after_key = page.next_key.filter(|_| !is_complete);
        self.after_height += u64::from(is_complete);
        Ok(is_complete)
    }

    /// Returns the events of the next page. The last of them may be incomplete.
    async fn read_events(&mut self) -> Result<Vec<u8>, Error> {
        let node = &self.server.node;
        let mut progress = node.get_archive()?.archive.subscribe_progress();
        let after_height = Some(self.after_height);
        let arrival =
            progress.wait_for(|now| now.status.height > after_height || !now.status.is_serving);
        drop(arrival.await);
        let query = self.create_query(u32::MAX);
        node.prepare_history_query(Consistency::MinHeight(Height::ZERO), &query, true).await?;
        let (_, page) = node.read_history(query).await?;
        let mut output = Vec::new();
        for block in &page.blocks {
            let height = block.height;
            let start =
                format!("event: block\nid: {height}\ndata: {{\"height\":{height},\"changes\":[");
            output.extend(start.bytes());
            append_changes(&mut output, std::slice::from_ref(block), false);
            if height <= page.next_height {
                output.extend(EVENT_END);
            }
        }
        // An ID without data moves the client past the blocks without changes, and is a heartbeat.
        if page.blocks.last().is_none_or(|block| block.height < page.next_height) {
            output.extend(format!("id: {}\n\n", page.next_height).bytes());
        }
        (self.after_height, self.after_key) = (page.next_height, page.next_key);
        Ok(output)
    }
}

fn append_changes(output: &mut Vec<u8>, blocks: &[ChangeBlock], continues_list: bool) {
    for (index, change) in convert_changes(blocks).enumerate() {
        output.extend((continues_list || index > 0).then_some(b','));
        serde_json::to_writer(&mut *output, &change).expect("the API's types have string keys");
    }
}

fn check_limit(limit: Option<u32>) -> Result<u32, Error> {
    match limit.unwrap_or(DEFAULT_LIMIT) {
        limit @ 1..=MAX_LIMIT => Ok(limit),
        limit => Err(Error::Invalid(format!("limit is {limit}, outside 1..={MAX_LIMIT}"))),
    }
}

async fn run_query(
    server: &Server,
    min_height: Option<u64>,
    query: HistoryQuery,
) -> ApiResult<(Height, ChangePage)> {
    let node = &server.node;
    node.get_archive().map_err(|error| ApiError::new(StatusCode::NOT_FOUND, "not_found", error))?;
    node.prepare_history_query(to_consistency(min_height.map(Height)), &query, false).await?;
    Ok(node.read_history(query).await?)
}

fn create_response(height: Height, page: &ChangePage) -> ChangesResponse {
    ChangesResponse {
        changes: convert_changes(&page.blocks).collect(),
        next_height: page.next_height.0,
        height: height.0,
        oldest_height: page.oldest_height.0,
    }
}

/// Lists the changes of the records with a key prefix, in whole blocks
///
/// Only an archive has them. A height that it no longer retains fails with `gap`.
#[utoipa::path(get, path = "/v1/changes", tag = "history", params(ChangeParameters),
    responses((status = OK, description = "One page", body = ChangesResponse)))]
pub(super) async fn list_changes(
    State(server): Shared,
    Query(ChangeParameters { prefix, after, limit, min_height }): Query<ChangeParameters>,
) -> ApiResult {
    let (prefix, limit) = (prefix.unwrap_or_default(), check_limit(limit)?);
    let mut cursor = Cursor { server, prefix, after_height: Height::ZERO, after_key: None };
    cursor.after_height = Height(after.unwrap_or(0));
    let (height, mut page) = loop {
        match run_query(&cursor.server, min_height, cursor.create_query(limit)).await {
            Err(error) if let (None, Some(oldest)) = (after, error.detail.oldest) => {
                cursor.after_height = Height(oldest)
            }
            result => break result?,
        }
    };
    if page.next_key.is_none() || page.blocks.len() > 1 {
        page.blocks.retain(|block| block.height <= page.next_height);
        return cursor.server.respond_with(&create_response(height, &page));
    }
    let (next_height, oldest_height) = (page.next_height + 1, page.oldest_height);
    let mut start = format!(
        r#"{{"next_height":{next_height},"height":{height},"oldest_height":{oldest_height},"changes":["#
    )
    .into_bytes();
    append_changes(&mut start, &page.blocks, false);
    (cursor.after_height, cursor.after_key) = (page.next_height, page.next_key);
    let start = cursor.server.charge_event(start)?;
    // An error closes the connection, and so leaves invalid JSON.
    let parts = stream::try_unfold((Some(start), cursor), async |(start, mut cursor)| {
        if start.is_some() || cursor.after_key.is_none() {
            return Ok::<_, Error>(start.map(|start| (start, (None, cursor))));
        }
        let mut output = Vec::new();
        if cursor.continue_block(&mut output).await? {
            output.extend(b"]}");
        }
        Ok(Some((cursor.server.charge_event(output)?, (None, cursor))))
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(parts)).into_response())
}

/// Follows the changes of the records with a key prefix
///
/// Only an archive has them. Each block with changes has one `block` event, whose ID is its height
/// and whose data is a `ChangeEvent`. An `error` event, whose data is an `ErrorResponse`, ends the
/// stream.
#[utoipa::path(get, path = "/v1/changes/watch", tag = "history",
    params(PrefixParameters, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`.")),
    responses((status = OK, description = "Events", content_type = "text/event-stream", body = ServerSentEvent)))]
pub(super) async fn watch_changes(
    State(server): Shared,
    headers: HeaderMap,
    Query(PrefixParameters { prefix, after }): Query<PrefixParameters>,
) -> ApiResult {
    let after_height = match parse_last_event_id(&headers)?.or(after) {
        Some(height) => Height(height),
        None => server.get_recovered_height()?,
    };
    let prefix = prefix.unwrap_or_default();
    let cursor = Cursor { server: server.clone(), prefix, after_height, after_key: None };
    // A gap or a bad height becomes the response's status.
    run_query(&server, Some(0), cursor.create_query(1)).await?;
    let events = stream::try_unfold(cursor, async |mut cursor| {
        if cursor.after_key.is_none() {
            let events = cursor.read_events().await?;
            return Ok(Some((cursor.server.charge_event(events)?, cursor)));
        }
        let mut output = Vec::new();
        let result = cursor.continue_block(&mut output).await.and_then(|is_complete| {
            if is_complete {
                output.extend(EVENT_END);
            }
            cursor.server.charge_event(output)
        });
        // No event can interrupt another. The client discards this one, and reconnects.
        Ok(result.ok().map(|part| (part, cursor)))
    });
    respond_with_events(server, after_height.0, events).await
}

/// Lists the settled view at one height
///
/// Only an archive has it. A locked record has its value of the last block in which its delegation
/// started, or keys joined or left it. `/v1/changes` continues after the view's height.
#[utoipa::path(get, path = "/v1/changes/records", tag = "history", params(ViewParameters),
    responses((status = OK, description = "One page", body = SettledPage)))]
pub(super) async fn list_settled_records(
    State(server): Shared,
    Query(ViewParameters { prefix, height, after, limit }): Query<ViewParameters>,
) -> ApiResult {
    let (prefix, limit) = (prefix.unwrap_or_default(), check_limit(limit)?);
    let query =
        HistoryQuery::Records { prefix, height: height.map(Height), after_key: after, limit };
    let (_, ChangePage { blocks, next_height, next_key, .. }) =
        run_query(&server, height, query).await?;
    let records = convert_changes(&blocks).collect();
    server.respond_with(&SettledPage { height: next_height.0, records, next_key })
}

/// Lists the changes of one record, oldest first
///
/// Only an archive has them. They are complete once `next_height` equals `height`.
#[utoipa::path(get, path = "/v1/records/history", tag = "history", params(HistoryParameters),
    responses((status = OK, description = "One page", body = ChangesResponse)))]
pub(super) async fn get_history(
    State(server): Shared,
    Query(HistoryParameters { key, after, limit, min_height }): Query<HistoryParameters>,
) -> ApiResult {
    let query =
        HistoryQuery::Key { key, after_height: after.map(Height), limit: check_limit(limit)? };
    let (height, page) = run_query(&server, min_height, query).await?;
    server.respond_with(&create_response(height, &page))
}
