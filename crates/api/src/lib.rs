//! The JSON shapes of the HTTP API and of the command line's `--json` output.
//!
//! Each type is also a schema of `/openapi.json`, so its doc comments are user documentation.
//! A field without a value is `null`, never omitted.

mod activity;
mod base64_bytes;
mod chain;
mod change;
mod delegation;
mod error;
mod quota;
mod record;
mod record_json;
mod transaction;

pub use activity::*;
pub use base64_bytes::*;
pub use chain::*;
pub use change::*;
pub use delegation::*;
pub use error::*;
pub use quota::*;
pub use record::*;
pub use record_json::{append_records_response, compute_max_json_bytes};
pub use transaction::*;
