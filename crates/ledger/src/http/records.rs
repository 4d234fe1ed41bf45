//! Reads and listings of records.

use axum::http::Uri;
use leasehold_api::{RecordPage, RecordsResponse, append_records_response, compute_max_json_bytes};
use leasehold_protocol::limits::MAX_KEY_BYTES;
use leasehold_protocol::{self as protocol, Answer, Error, Height, KeyList};
use serde::Deserialize;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use super::caller::Caller;
use super::error::{ApiResult, JsonBody, Query, get_query_text};
use super::server::{ReadParameters, check_page_length, to_page_consistency};

pub(super) const RECORDS_PATH: &str = "/v1/records";
/// A read of this many keys has at most 4 MiB of values.
const MAX_SMALL_READ_KEYS: usize = 64;

#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Key(String);

impl PartialSchema for Key {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(Type::String);
        let description = format!("1 to {MAX_KEY_BYTES} bytes of UTF-8.");
        text.description(Some(description))
            .min_length(Some(1))
            .max_length(Some(MAX_KEY_BYTES))
            .into()
    }
}

impl ToSchema for Key {}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it describes what `parse_key_parameters` accepts")]
struct KeyParameters {
    /// Repeat the parameter for each key.
    #[param(min_items = 1, max_items = 1024)]
    key: Vec<Key>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// Returns the keys and `min_height`. The deserializer of query strings has no repeated parameters.
fn parse_key_parameters(uri: &Uri) -> Result<(KeyList, Option<u64>), Error> {
    let (mut keys, mut min_height) = (Vec::new(), None);
    for (name, value) in form_urlencoded::parse(get_query_text(uri)?.as_bytes()) {
        match (&*name, value.parse(), min_height) {
            ("key", ..) => keys.push(value),
            ("min_height", Ok(height), None) => min_height = Some(height),
            _ => {
                return Err(Error::Malformed(format!(
                    "expected `key`, or one numeric `min_height`, but `{name}` is {value:?}"
                )));
            }
        }
    }
    Ok((KeyList::new(keys)?, min_height))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadRequest {
    #[schema(min_items = 1, max_items = 1024)]
    keys: Vec<Key>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ListingParameters {
    /// The default matches every key.
    prefix: Option<String>,
    /// Starts after this key.
    after: Option<String>,
    /// A page may be shorter.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<u32>,
    /// The `height` of the first page, which makes the pages one atomic read. Fails with `gap` if
    /// no reachable node has that state.
    height: Option<u64>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// Reads records atomically
///
/// The records of each delegation are those of one whole committed checkpoint.
#[utoipa::path(get, path = RECORDS_PATH, tag = "records", params(KeyParameters),
    responses((status = OK, description = "One record per key", body = RecordsResponse),
        (status = URI_TOO_LONG, description = "The URL exceeds 64 KiB: use `/v1/records/read`"),
        (status = 431, description = "The URL and the headers exceed 80 KiB")))]
pub(super) async fn get_records(server: Caller, uri: Uri) -> ApiResult {
    let (keys, min_height) = parse_key_parameters(&uri)?;
    serve_records(&server, keys, min_height).await
}

/// Reads records atomically, for keys that exceed a URL's 64 KiB
#[utoipa::path(post, path = "/v1/records/read", tag = "records", request_body = ReadRequest,
    params(ReadParameters),
    responses((status = OK, description = "One record per key", body = RecordsResponse)))]
pub(super) async fn read_records(
    server: Caller,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
    JsonBody(request): JsonBody<ReadRequest>,
) -> ApiResult {
    serve_records(&server, KeyList::new(request.keys.iter().map(|key| &key.0))?, min_height).await
}

async fn serve_records(server: &Caller, keys: KeyList, min_height: Option<u64>) -> ApiResult {
    if keys.is_empty() {
        return Err(Error::Invalid("a read needs at least one `key`".to_owned()).into());
    }
    let query = protocol::Query::Records(keys.clone());
    let respond = |height, answer| {
        let Answer::Records(records) = answer else { unreachable!("the query reads records") };
        let max_bytes = compute_max_json_bytes(&keys, &records);
        server.respond_within(max_bytes, |output| {
            append_records_response(output, height, &keys, &records, None)
        })
    };
    if keys.len() <= MAX_SMALL_READ_KEYS {
        let (height, answer) = server.run_query(min_height.map(Height), query).await?;
        return respond(height.0, answer);
    }
    // The node's state is at least as new as this answer from now on.
    server.run_query(min_height.map(Height), protocol::Query::Parameters).await?;
    let token = server.verify_token()?;
    let read_state = || {
        let state = server.node.get_state();
        let state =
            state.ok_or_else(|| Error::Unavailable("this node is recovering".to_owned()))?;
        respond(
            state.get_height().0,
            state.answer_viewer(&query, state.find_viewer(token.as_deref()))?,
        )
    };
    server.run_large_read(read_state).await
}

/// Lists the records with a key prefix
#[utoipa::path(get, path = "/v1/records/list", tag = "records", params(ListingParameters),
    responses((status = OK, description = "One page", body = RecordPage)))]
pub(super) async fn list_records(
    server: Caller,
    Query(ListingParameters { prefix, after, limit, height, min_height }): Query<ListingParameters>,
) -> ApiResult {
    let (prefix, limit) = (prefix.unwrap_or_default(), check_page_length(limit)?);
    let query = protocol::Query::ListRecords { prefix, after, limit };
    let consistency = to_page_consistency(height, min_height)?;
    let (height, answer) = server.run_query_at(consistency, query).await?;
    let Answer::Listing { keys, records, has_more } = answer else {
        unreachable!("the query lists records")
    };
    let max_bytes = compute_max_json_bytes(&keys, &records);
    server.respond_within(max_bytes, |output| {
        append_records_response(output, height.0, &keys, &records, Some(has_more))
    })
}
