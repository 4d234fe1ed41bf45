//! Failures as JSON responses, and extractors that report theirs in that form.

use axum::extract::rejection::PathRejection;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequest, FromRequestParts, rejection::JsonRejection};
use axum::http::header::RETRY_AFTER;
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::{Extension, Json};
use leasehold_api::{ErrorDetail, ErrorResponse};
use leasehold_protocol::Error;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

#[derive(Debug)]
pub(super) struct ApiError {
    pub status: StatusCode,
    pub detail: ErrorDetail,
}

pub(super) type ApiResult<T = Response> = Result<T, ApiError>;

impl ApiError {
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        Self { status, detail: ErrorDetail::new(code, message) }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Malformed(_) | Error::Invalid(_) | Error::TooLarge { .. } => {
                StatusCode::BAD_REQUEST
            }
            Error::Unauthorized(_) => StatusCode::FORBIDDEN,
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::Overloaded { .. } => StatusCode::TOO_MANY_REQUESTS,
            Error::Unavailable(_) | Error::NotLeader { .. } => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::CONFLICT,
        };
        Self { status, detail: (&error).into() }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let retry_after = self.detail.retry_after_ms.map(|ms| (RETRY_AFTER, ms.div_ceil(1000)));
        let body = Json(ErrorResponse { error: self.detail.clone() });
        (self.status, AppendHeaders(retry_after), Extension(self.detail), body).into_response()
    }
}

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub(super) struct Path<T>(pub T);

/// Refuses escapes that are not UTF-8. The decoder would replace them, and so read another key.
pub(super) fn get_query_text(uri: &Uri) -> Result<&str, Error> {
    let text = uri.query().unwrap_or_default();
    match text.contains('%') && percent_decode_str(text).decode_utf8().is_err() {
        true => Err(Error::Malformed("the query string is not UTF-8".to_owned())),
        false => Ok(text),
    }
}

pub(super) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        get_query_text(&parts.uri)?;
        Ok(Self(axum::extract::Query::from_request_parts(parts, state).await?.0))
    }
}

#[derive(FromRequest)]
#[from_request(via(Json), rejection(ApiError))]
pub(super) struct JsonBody<T>(pub T);

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                Error::Malformed(rejection.body_text()).into()
            }
        }
    )*};
}

convert_rejections!(PathRejection, QueryRejection, JsonRejection);
