//! Reads and listings of records.

use axum::extract::State;
use leasehold_api::{RecordPage, RecordsResponse, convert_records};
use leasehold_protocol::{self as protocol, Answer, Error, KeyList};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiResult, JsonBody, Query};
use super::server::{Server, Shared, check_page_length, read_answer};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyParameters {
    /// A key of 1 to 256 bytes. Repeat the parameter for each key.
    #[param(min_items = 1, max_items = 1024)]
    key: Vec<String>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadRequest {
    /// Each has 1 to 256 bytes.
    #[schema(min_items = 1, max_items = 1024)]
    keys: Vec<String>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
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
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// Reads records atomically
///
/// The records of each delegation are those of one whole committed checkpoint.
#[utoipa::path(get, path = "/v1/records", tag = "records", params(KeyParameters),
    responses((status = OK, description = "One record per key", body = RecordsResponse)))]
pub(super) async fn get_records(
    State(server): Shared,
    Query(parameters): Query<KeyParameters>,
) -> ApiResult {
    serve_records(&server, parameters.key, parameters.min_height).await
}

/// Reads records atomically, for keys that exceed a URL's 64 KiB
#[utoipa::path(post, path = "/v1/records/read", tag = "records", request_body = ReadRequest,
    responses((status = OK, description = "One record per key", body = RecordsResponse)))]
pub(super) async fn read_records(
    State(server): Shared,
    JsonBody(request): JsonBody<ReadRequest>,
) -> ApiResult {
    serve_records(&server, request.keys, request.min_height).await
}

async fn serve_records(server: &Server, keys: Vec<String>, min_height: Option<u64>) -> ApiResult {
    if keys.is_empty() {
        return Err(Error::Invalid("a read needs at least one key".to_owned()).into());
    }
    let query = protocol::Query::Records(KeyList::new(&keys)?);
    read_answer!(let (height, Answer::Records(records)) = server, min_height, query);
    server.respond_with(&RecordsResponse { height, records: convert_records(keys, &records) })
}

/// Lists the records with a key prefix
#[utoipa::path(get, path = "/v1/records/list", tag = "records", params(ListingParameters),
    responses((status = OK, description = "One page", body = RecordPage)))]
pub(super) async fn list_records(
    State(server): Shared,
    Query(ListingParameters { prefix, after, limit, min_height }): Query<ListingParameters>,
) -> ApiResult {
    let (prefix, limit) = (prefix.unwrap_or_default(), check_page_length(limit)?);
    let query = protocol::Query::ListRecords { prefix, after, limit };
    read_answer!(let (height, Answer::Listing { keys, records, has_more }) = server, min_height, query);
    let records = convert_records(keys.iter(), &records);
    server.respond_with(&RecordPage { height, records, has_more })
}
