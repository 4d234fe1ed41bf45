//! Reads of delegations and of their outcomes.

use axum::extract::State;
use leasehold_api::{CheckpointResponse, DelegationPage, DelegationResponse, OutcomePage};
use leasehold_protocol::{self as protocol, Answer, DelegationNumber, Error, Height, PrincipalId};
use serde::Deserialize;
use utoipa::IntoParams;

use super::caller::Caller;
use super::error::{ApiResult, Path, Query};
use super::server::{
    ReadParameters, Server, Shared, check_page_length, read_answer, to_page_consistency,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct OwnerParameters {
    /// The ID of a principal.
    owner: u32,
    /// Starts after this delegation number.
    after: Option<u64>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<u32>,
    /// The `height` of the first page. Without it, a match that moves between two pages appears
    /// twice. Fails with `gap` if no reachable node has that state.
    height: Option<u64>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct NameParameters {
    /// The ID of a principal.
    owner: u32,
    name: String,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyParameters {
    key: String,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct OutcomeParameters {
    /// The ID of a principal. The default is all owners.
    owner: Option<u32>,
    /// Starts after this cursor. The default is to start at the oldest outcome that is retained.
    after: Option<u64>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<u32>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// Gets a delegation
///
/// An ended delegation stays queryable for 24 hours.
#[utoipa::path(get, path = "/v1/delegations/{number}", tag = "delegations",
    params(("number" = u64, Path), ReadParameters),
    responses((status = OK, description = "The delegation", body = DelegationResponse)))]
pub(super) async fn get_delegation(
    server: Caller,
    Path(number): Path<DelegationNumber>,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Delegations { numbers: vec![number], with_keys: true };
    let subject = format!("delegation {number}");
    server.respond_with(&read_delegation(&server, min_height, query, subject).await?)
}

/// Finds the latest delegation with a name
#[utoipa::path(get, path = "/v1/named-delegation", tag = "delegations", params(NameParameters),
    responses((status = OK, description = "The delegation", body = DelegationResponse)))]
pub(super) async fn find_delegation(
    server: Caller,
    Query(NameParameters { owner, name, min_height }): Query<NameParameters>,
) -> ApiResult {
    let subject = format!("a delegation of principal {owner} with the name {name:?}");
    let query = protocol::Query::DelegationByName { owner: PrincipalId(owner), name };
    server.respond_with(&read_delegation(&server, min_height, query, subject).await?)
}

/// Finds the delegation that locks a key, or that a write of the key would abandon
#[utoipa::path(get, path = "/v1/holding-delegation", tag = "delegations", params(KeyParameters),
    responses((status = OK, description = "The delegation, without its keys", body = DelegationResponse)))]
pub(super) async fn find_holder(
    server: Caller,
    Query(KeyParameters { key, min_height }): Query<KeyParameters>,
) -> ApiResult {
    let subject = format!("an active or resumable delegation with the key {key:?}");
    let query = protocol::Query::DelegationByKey(key);
    server.respond_with(&read_delegation(&server, min_height, query, subject).await?)
}

/// `query` selects one delegation, which `subject` describes in an error.
pub(super) async fn read_delegation(
    server: &Caller,
    min_height: Option<u64>,
    query: protocol::Query,
    subject: String,
) -> ApiResult<DelegationResponse> {
    read_answer!(let (height, Answer::Delegations(delegations)) = server, min_height.map(Height), query);
    let info = delegations.iter().flatten().next().ok_or(Error::NotFound(subject))?;
    Ok(DelegationResponse { height: height.0, delegation: info.into() })
}

/// Lists an owner's active and resumable delegations
#[utoipa::path(get, path = "/v1/delegations", tag = "delegations", params(OwnerParameters),
    responses((status = OK, description = "One page, by number", body = DelegationPage)))]
pub(super) async fn list_delegations(
    server: Caller,
    Query(OwnerParameters { owner, after, limit, height, min_height }): Query<OwnerParameters>,
) -> ApiResult {
    let (owner, after) = (PrincipalId(owner), after.map(DelegationNumber));
    let query = protocol::Query::ListDelegations { owner, after, limit: check_page_length(limit)? };
    let (height, answer) =
        server.run_query_at(to_page_consistency(height, min_height)?, query).await?;
    let Answer::DelegationPage { delegations, has_more } = answer else {
        unreachable!("the query lists delegations")
    };
    let delegations = delegations.iter().map(Into::into).collect();
    server.respond_with(&DelegationPage { height: height.0, delegations, has_more })
}

/// Gets the last committed values of a delegation
///
/// After a revert these are the values that were kept, whatever was written to the keys since.
/// They are retained for 10 minutes. Private records that the caller may not read are omitted.
#[utoipa::path(get, path = "/v1/delegations/{number}/checkpoint", tag = "delegations",
    params(("number" = u64, Path), ReadParameters),
    responses((status = OK, description = "The checkpoint", body = CheckpointResponse)))]
pub(super) async fn get_checkpoint(
    server: Caller,
    Path(number): Path<DelegationNumber>,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Checkpoint(number);
    read_answer!(let (height, Answer::Checkpoint(state)) = server, min_height.map(Height), query);
    let state =
        state.ok_or_else(|| Error::NotFound(format!("a checkpoint of delegation {number}")))?;
    server.respond_with(&CheckpointResponse::new(height.0, &state))
}

/// Reads a page of the outcome feed
///
/// Each delegation name has exactly one outcome, which is retained for 24 hours.
#[utoipa::path(get, path = "/v1/outcomes", tag = "outcomes", params(OutcomeParameters),
    responses((status = OK, description = "One page, by cursor", body = OutcomePage)))]
pub(super) async fn list_outcomes(
    State(server): Shared,
    Query(OutcomeParameters { owner, after, limit, min_height }): Query<OutcomeParameters>,
) -> ApiResult {
    let limit = check_page_length(limit)?;
    server.respond_with(&read_outcomes(&server, min_height, owner, after, limit).await?)
}

pub(super) async fn read_outcomes(
    server: &Server,
    min_height: Option<u64>,
    owner: Option<u32>,
    after_cursor: Option<u64>,
    limit: u32,
) -> ApiResult<OutcomePage> {
    let query = protocol::Query::Outcomes { owner: owner.map(PrincipalId), after_cursor, limit };
    read_answer!(let (height, Answer::Outcomes { entries, next_cursor }) = server, min_height.map(Height), query);
    Ok(OutcomePage {
        height: height.0,
        outcomes: entries.iter().map(Into::into).collect(),
        next_cursor,
    })
}
