//! Blocks, leases, principals, and the state of this node.

use axum::extract::State;
use leasehold_api::{
    self as api, GroupsResponse, LeasesResponse, PrincipalsResponse, RecentActivity,
};
use leasehold_ledger_core::TransactionRecord;
use leasehold_protocol::{
    self as protocol, Answer, Error, Footprint, Height, PublicKey, SignedTransaction,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::caller::Caller;
use super::error::{ApiResult, Path, Query};
use super::server::{NoParameters, ReadParameters, Shared, read_answer};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PrincipalParameters {
    /// Selects the principal with this public key.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    key: Option<PublicKey>,
    /// Reads this node's own state, at this height or later. The default is a linearizable read.
    min_height: Option<u64>,
}

/// Gets a recent block, with what each transaction was charged
#[utoipa::path(get, path = "/v1/blocks/{height}", tag = "chain", params(("height" = u64, Path)),
    responses((status = OK, description = "The block", body = api::Block)))]
pub(super) async fn get_block(
    server: Caller,
    Path(height): Path<Height>,
    _: Query<NoParameters>,
) -> ApiResult {
    if height > server.get_recovered_height()? {
        // Another node may have reported this height already.
        server.run_query(None, protocol::Query::Parameters).await?;
    }
    let record = server.node.get_block(height);
    let record = record.ok_or_else(|| Error::NotFound(format!("a recent block {height}")))?;
    let (token, view) = (server.verify_token()?, server.node.get_view());
    let viewer = view.state.find_viewer(token.as_deref());
    let is_private = |transaction: &TransactionRecord| {
        // One that does not decode is of an earlier version, which had no private records.
        SignedTransaction::decode(transaction.encoding.clone())
            .is_ok_and(|signed| record.effects.hides_transaction(&signed.transaction.body, viewer))
    };
    let transactions = record.iterate_charged().map(|transaction| {
        let private = transaction.0.iter().any(is_private);
        let Footprint { bytes, items, delegations } = transaction.compute_footprint();
        api::BlockTransaction {
            // The ID is a hash, which would confirm a guess.
            id: transaction.get_id().filter(|_| !private).map(|id| id.to_string()),
            kind: transaction.get_kind_name().to_owned(),
            bytes,
            items,
            delegations,
            write_count: transaction.count_writes(),
            raw: (!private).then(|| api::Base64(transaction.encode())),
            private,
        }
    });
    server.respond_with(&api::Block {
        height: height.0,
        sealed_unix_ms: record.sealed_unix_ms,
        write_count: record.write_count,
        transactions: transactions.collect(),
    })
}

/// Summarizes the last minute of blocks, and the latest incidents
#[utoipa::path(get, path = "/v1/blocks", tag = "chain",
    responses((status = OK, description = "What this node has seen", body = RecentActivity)))]
pub(super) async fn list_blocks(State(server): Shared, _: Query<NoParameters>) -> ApiResult {
    let activity = server.activity.lock().expect("no holder of the lock panics").summarize_blocks();
    server.respond_with(&activity)
}

/// Lists the executors' live leases
#[utoipa::path(get, path = "/v1/leases", tag = "chain", params(ReadParameters),
    responses((status = OK, description = "All live leases", body = LeasesResponse)))]
pub(super) async fn list_leases(
    State(server): Shared,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Leases(None);
    read_answer!(let (height, Answer::Leases(leases)) = server, min_height.map(Height), query);
    server.respond_with(&LeasesResponse {
        height: height.0,
        leases: leases.iter().map(Into::into).collect(),
    })
}

/// Lists the groups of delegations that asked for a standby
#[utoipa::path(get, path = "/v1/groups", tag = "chain", params(ReadParameters),
    responses((status = OK, description = "All groups", body = GroupsResponse)))]
pub(super) async fn list_groups(
    State(server): Shared,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Groups;
    read_answer!(let (height, Answer::Groups(groups)) = server, min_height.map(Height), query);
    server.respond_with(&GroupsResponse {
        height: height.0,
        groups: groups.iter().map(Into::into).collect(),
    })
}

/// Lists the principals and their permissions
#[utoipa::path(get, path = "/v1/principals", tag = "chain", params(PrincipalParameters),
    responses((status = OK, description = "The principals", body = PrincipalsResponse)))]
pub(super) async fn list_principals(
    State(server): Shared,
    Query(PrincipalParameters { key, min_height }): Query<PrincipalParameters>,
) -> ApiResult {
    let query = protocol::Query::Principals(key);
    read_answer!(let (height, Answer::Principals(principals)) = server, min_height.map(Height), query);
    let principals = principals.iter().map(Into::into).collect();
    server.respond_with(&PrincipalsResponse { height: height.0, principals })
}

/// Lists the deployed programs
#[utoipa::path(get, path = "/v1/programs", tag = "chain", params(ReadParameters),
    responses((status = OK, description = "Those of all principals", body = api::ProgramsResponse)))]
pub(super) async fn list_programs(
    State(server): Shared,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Parameters;
    read_answer!(let (_, Answer::Parameters(_)) = server, min_height.map(Height), query);
    // This view is at least as recent as that answer.
    let view = server.node.get_view();
    let programs = view.state.iterate_programs().map(|(owner, program)| api::Program {
        owner: owner.0,
        hash: program.hash.to_string(),
        byte_count: program.byte_count,
    });
    let height = view.state.get_height().0;
    server.respond_with(&api::ProgramsResponse { height, programs: programs.collect() })
}

/// Gets the chain's ID and its fixed settings
#[utoipa::path(get, path = "/v1/parameters", tag = "chain",
    responses((status = OK, description = "The settings", body = api::Parameters)))]
pub(super) async fn get_parameters(State(server): Shared, _: Query<NoParameters>) -> ApiResult {
    let node = &server.node;
    server.respond_with(&api::Parameters::new(node.get_chain_id(), &node.get_parameters()))
}

/// Gets this node's role, height and state hash
#[utoipa::path(get, path = "/v1/status", tag = "node",
    responses((status = OK, description = "The node's own view", body = api::Status)))]
pub(super) async fn get_status(State(server): Shared, _: Query<NoParameters>) -> ApiResult {
    let zone = server.node.get_config().zone.clone();
    server.respond_with(&api::Status { zone, ..api::Status::from(&server.node.get_status()) })
}

/// Checks that the process is running
#[utoipa::path(get, path = "/healthz", tag = "node",
    responses((status = OK, description = "It is running", body = String)))]
pub(super) async fn check_health() -> &'static str {
    "ok\n"
}

/// Checks that this node can serve a linearizable read
#[utoipa::path(get, path = "/readyz", tag = "node",
    responses((status = OK, description = "It is ready", body = String)))]
pub(super) async fn check_readiness(State(server): Shared) -> ApiResult<&'static str> {
    server.node.find_recovery_error().map_or(Ok(()), Err)?;
    server.get_recovered_height()?;
    server.node.check_archive_serving()?;
    if server.node.get_status().leader.is_none() {
        return Err(Error::Unavailable("this node knows no leader".to_owned()).into());
    }
    server.run_query(None, protocol::Query::Parameters).await?;
    Ok("ready\n")
}

/// Checks that this node is ready, and that the ledger can rely on it while another node restarts
#[utoipa::path(get, path = "/readyz/current", tag = "node",
    responses((status = OK, description = "It is current", body = String)))]
pub(super) async fn check_currency(server: Shared) -> ApiResult<&'static str> {
    check_readiness(server.clone()).await?;
    let status = server.node.get_status();
    if status.lagging_voters.contains(&status.index) {
        return Err(Error::Unavailable("this voter has not synced the log".to_owned()).into());
    } else if status.agreement != protocol::Agreement::Agreed {
        return Err(Error::Unavailable("no three voters have this state".to_owned()).into());
    }
    server.node.check_recordings_copied()?;
    Ok("current\n")
}
