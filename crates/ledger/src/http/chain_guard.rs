//! The `chain_id` parameter, with which any request names the chain that its client expects.
//!
//! The binary protocol has the chain ID in its handshake. An HTTP client has no handshake, and the
//! heights and cursors of two unrelated chains look alike.

use axum::extract::{Request, State};
use axum::http::Uri;
use leasehold_protocol::{ChainId, Error};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

use super::error::ApiResult;
use super::server::{Server, Shared};

const PARAMETER_NAME: &str = "chain_id";

/// A layer of the routes, so that a wrong path or method is reported first.
pub(super) async fn check_request(
    State(server): Shared,
    mut request: Request,
) -> ApiResult<Request> {
    check_chain_id(&server, request.uri_mut())?;
    Ok(request)
}

/// Removes the parameter from the request, since handlers refuse those that they do not know.
pub(super) fn check_chain_id(server: &Server, uri: &mut Uri) -> Result<(), Error> {
    let Some(query) = uri.query().filter(|query| query.contains(PARAMETER_NAME)) else {
        return Ok(());
    };
    let mut other_fields = Vec::new();
    let mut has_parameter = false;
    for field in query.split('&') {
        let Some((PARAMETER_NAME, text)) = field.split_once('=') else {
            other_fields.push(field);
            continue;
        };
        let expected: ChainId = text.parse().map_err(|_| {
            Error::Malformed(format!("{PARAMETER_NAME} {text:?} is not 16 hexadecimal digits"))
        })?;
        let actual = server.node.get_chain_id();
        if expected != actual {
            let message = format!("the node is on chain {actual}, not {expected}");
            return Err(Error::ChainMismatch(message));
        }
        has_parameter = true;
    }
    if has_parameter {
        let text = format!("{}?{}", uri.path(), other_fields.join("&"));
        *uri = Uri::try_from(text).map_err(|error| Error::Malformed(error.to_string()))?;
    }
    Ok(())
}

pub(super) fn describe_parameter() -> Parameter {
    let schema = ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9a-fA-F]{16}$"));
    ParameterBuilder::new()
        .name(PARAMETER_NAME)
        .parameter_in(ParameterIn::Query)
        .required(Required::False)
        .description(Some("A node of another chain refuses the request with `chain_mismatch`."))
        .schema(Some(schema))
        .build()
}
