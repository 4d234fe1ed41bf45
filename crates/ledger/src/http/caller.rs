//! The `Authorization` header, with which a request reads private records.

use std::convert::Infallible;
use std::ops::Deref;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use bytes::Bytes;
use leasehold_ledger_core::Tokens;
use leasehold_protocol::{Answer, Consistency, Error, Height, Query, Token, parse_token};

use super::error::ApiResult;
use super::server::{Server, to_consistency};

/// The server, as one request may read it.
pub(super) struct Caller {
    pub server: Arc<Server>,
    token: Option<Bytes>,
}

impl FromRequestParts<Arc<Server>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, Infallible> {
        Ok(Self::new(server, &parts.headers))
    }
}

impl Deref for Caller {
    type Target = Server;

    fn deref(&self) -> &Server {
        &self.server
    }
}

impl Caller {
    /// A header that holds no token of the ledger may be meant for a proxy, and is ignored.
    pub fn new(server: &Arc<Server>, headers: &HeaderMap) -> Self {
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = (header.and_then(|text| text.split_once(' ')))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .and_then(|(_, text)| parse_token(text.as_bytes()).ok());
        Self { server: server.clone(), token }
    }

    pub async fn run_query(
        &self,
        min_height: Option<Height>,
        query: Query,
    ) -> ApiResult<(Height, Answer)> {
        self.run_query_at(to_consistency(min_height), query).await
    }

    pub async fn run_query_at(
        &self,
        consistency: Consistency,
        query: Query,
    ) -> ApiResult<(Height, Answer)> {
        self.server.run_query_with_token(consistency, query, self.token.clone()).await
    }

    /// For a handler that reads a state itself.
    pub fn verify_token(&self) -> Result<Option<Arc<Token>>, Error> {
        Tokens::default().verify_token(self.token.as_ref(), &self.node.get_view().state)
    }
}
