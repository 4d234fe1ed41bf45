//! The executor's side of the ledger: its links, its lease, its feed and its loads.

pub(super) mod datagram_renewals;
pub(super) mod download_monitor;
pub(super) mod echoes;
pub(super) mod feed;
pub(super) mod flow_window;
pub(super) mod lease;
pub(super) mod loader;
pub(super) mod model_reader;
pub(super) mod registration;
pub(super) mod timers;
pub(super) mod uplink;
mod upload_backoff;
pub(super) mod voters;
