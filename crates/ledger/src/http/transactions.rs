//! Submission of signed transactions, and their receipts.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use leasehold_api::{self as api, Base64, ReceiptResponse};
use leasehold_protocol::{
    self as protocol, Answer, Error, Height, Receipt, SignedTransaction, TransactionId,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult, JsonBody, Path, Query};
use super::server::{NoParameters, ReadParameters, Server, Shared, read_answer};
use crate::SubmitError;

/// Covers an election and the wait in a full queue.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitRequest {
    /// The signed transaction, in the encoding that a block holds.
    raw: Base64,
}

/// Submits a signed transaction, and waits for its block to commit
///
/// Any node accepts it. Submitting the same bytes again is safe: they take effect once. After
/// `outcome_unknown`, submit them again or query the receipt before signing anything new.
#[utoipa::path(post, path = "/v1/transactions", tag = "transactions", request_body = SubmitRequest,
    responses((status = OK, description = "The transaction took effect", body = api::Receipt)))]
pub(super) async fn submit_transaction(
    State(server): Shared,
    _: Query<NoParameters>,
    JsonBody(SubmitRequest { raw }): JsonBody<SubmitRequest>,
) -> ApiResult {
    // The transaction is the request's credential.
    let signed = SignedTransaction::decode(raw.0).map_err(|error| match error {
        Error::Malformed(cause) => {
            Error::Unauthorized(format!("`raw` is not a signed transaction: {cause}"))
        }
        error => error,
    })?;
    signed.verify_signature()?;
    let receipt = submit_to_leader(&server, &signed).await?;
    receipt.result.clone()?;
    server.respond_with(&api::Receipt::new(signed.id, &receipt))
}

async fn submit_to_leader(server: &Server, signed: &SignedTransaction) -> ApiResult<Receipt> {
    let deadline = Instant::now() + SUBMIT_TIMEOUT;
    // Once a copy is unanswered, a refusal of a later copy proves nothing about the transaction.
    let mut is_undecided = false;
    let error = loop {
        let attempt = timeout_at(deadline, server.node.submit(signed.encoding.clone())).await;
        match attempt.unwrap_or(Err(SubmitError::Undecided)) {
            Ok(receipt) => return Ok(receipt),
            Err(SubmitError::Undecided) => is_undecided = true,
            Err(SubmitError::Refused(Error::NotLeader { .. })) => {}
            Err(SubmitError::Refused(error)) => break error,
        }
        if Instant::now() + RETRY_DELAY >= deadline {
            break Error::Unavailable(format!("no leader answered within {SUBMIT_TIMEOUT:?}"));
        }
        sleep(RETRY_DELAY).await;
    };
    if !is_undecided {
        return Err(error.into());
    }
    let message = format!("transaction {} may still take effect: {error}", signed.id);
    Err(ApiError::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", message))
}

/// Gets the receipt of a transaction
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "transactions",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$"), ReadParameters),
    responses((status = OK, description = "The receipt, or null", body = ReceiptResponse)))]
pub(super) async fn get_receipt(
    State(server): Shared,
    Path(id): Path<TransactionId>,
    Query(ReadParameters { min_height }): Query<ReadParameters>,
) -> ApiResult {
    let query = protocol::Query::Receipt(id);
    read_answer!(let (height, Answer::Receipt(receipt)) = server, min_height.map(Height), query);
    // A transaction that failed after it abandoned a delegation is in a block too.
    let receipt = receipt.filter(|receipt| receipt.result.is_ok());
    let receipt = receipt.map(|receipt| api::Receipt::new(id, &receipt));
    server.respond_with(&ReceiptResponse { height: height.0, receipt })
}
