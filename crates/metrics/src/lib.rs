//! The metrics that every kind of process has: what can fill up, and what can expire.
//!
//! Each limit is one `resource` of the same two metrics, so one alert covers a new limit too.

mod certificates;
mod host;
mod resources;
mod server;

pub use host::start_sampling;
pub use resources::{Usage, watch_listener, watch_permits, watch_resource};
pub use server::{HTTP_LIMITS, encode_metrics, serve_requests};
