//! Failures.

use leasehold_protocol::Error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable name for programs. Only after `outcome_unknown` may the request have had an effect.
    #[schema(example = "delegated")]
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// With `overloaded`: the time after which a retry may succeed.
    pub retry_after_ms: Option<u32>,
    /// With `gap`: the oldest height or cursor that is retained.
    pub oldest: Option<u64>,
}

impl ErrorDetail {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self {
            code: code.to_owned(),
            message: message.to_string(),
            retry_after_ms: None,
            oldest: None,
        }
    }
}

impl From<&Error> for ErrorDetail {
    fn from(error: &Error) -> Self {
        let mut detail = Self::new(error.get_code(), error);
        match *error {
            Error::Overloaded { retry_after_ms, .. } => {
                detail.retry_after_ms = Some(retry_after_ms)
            }
            Error::Gap { oldest } => detail.oldest = Some(oldest),
            _ => {}
        }
        detail
    }
}
