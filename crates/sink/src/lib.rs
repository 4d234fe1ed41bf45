//! Mirrors the settled records under a prefix into a PostgreSQL table.
//!
//! The table always equals the settled view at the height in its position table, because every
//! transaction first locks that row, and changes both. The sink has no state of its own, so any
//! number of them may run, and each may be killed at any time.

mod database;
mod metrics;
mod mirror;
mod rows;
mod schema;
mod session;
mod table;
mod tls;

pub use database::Database;
pub use metrics::SinkMetrics;
pub use mirror::{SinkOptions, run_sink};
pub use table::TableName;
