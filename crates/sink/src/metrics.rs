//! The sink's metrics, and their server.

use std::sync::Arc;

use axum::Router;
use axum::routing::get;
use leasehold_net::Listener;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::TableName;

#[derive(Clone, Default)]
pub struct SinkMetrics {
    pub(crate) height: Gauge,
    pub(crate) loaded_records: Counter,
    pub(crate) failures: Counter,
}

impl SinkMetrics {
    /// Serves `/metrics` and `/healthz`. Must be called inside a tokio runtime.
    pub fn start_server(&self, listener: Listener, table: &TableName) {
        let label = ("table".into(), table.as_str().to_owned().into());
        let mut registry = Registry::with_prefix_and_labels("leasehold_sink", [label].into_iter());
        let help = "The table's height when this sink last saw it, or 0";
        registry.register("height", help, self.height.clone());
        let help = "Records that loads of the whole table have copied";
        registry.register("loaded_records", help, self.loaded_records.clone());
        let help = "Failures of the database or the archives, after which the sink retried";
        registry.register("failures", help, self.failures.clone());
        let registry = Arc::new(registry);
        let router = Router::new()
            .route(
                "/metrics",
                get(async move || leasehold_metrics::encode_metrics(&[&registry], &[])),
            )
            .route("/healthz", get("ok\n"));
        tokio::spawn(leasehold_metrics::serve_requests(listener, router));
    }
}
