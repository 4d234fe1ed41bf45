//! The metrics of the sequencer and of the binary protocol.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    /// By `step`: `open` and `seal` on the leader, `execute` on the other nodes, `early` for each
    /// part that is executed before the seal, and `commit` for
    /// the time from a block's proposal or execution until it is published.
    pub block_steps: Family<Label, Histogram, fn() -> Histogram>,
    pub queued_writes: Family<Label, Gauge>,
    pub refusals: Family<Label, Counter>,
    /// By `result`: `accepted` or `dropped`.
    pub echoes: Family<Label, Counter>,
    pub answers: Counter,
    pub connections: Gauge,
    pub slow_clients: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            block_steps: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.001, 2.0, 11))
            }),
            queued_writes: Family::default(),
            refusals: Family::default(),
            echoes: Family::default(),
            answers: Counter::default(),
            connections: Gauge::default(),
            slow_clients: Counter::default(),
        };
        // An alert needs this series.
        metrics.refusals.get_or_create(&[("code", "overloaded")]).inc_by(0);
        registry.register(
            "leasehold_ledger_block_step_seconds",
            "Time of each step in the processing of a block",
            metrics.block_steps.clone(),
        );
        registry.register(
            "leasehold_ledger_queued_writes",
            "Cost of the transactions that wait on the leader",
            metrics.queued_writes.clone(),
        );
        registry.register(
            "leasehold_ledger_refusals",
            "Refused requests by error code",
            metrics.refusals.clone(),
        );
        registry.register(
            "leasehold_ledger_echoes",
            "Received UDP datagrams, by whether each was an executor's echo of a probe or its renewal",
            metrics.echoes.clone(),
        );
        registry.register("leasehold_ledger_answers", "Answered queries", metrics.answers.clone());
        registry.register(
            "leasehold_ledger_connections",
            "Open connections of the binary protocol",
            metrics.connections.clone(),
        );
        registry.register(
            "leasehold_ledger_slow_clients",
            "Connections that were closed because the client did not read",
            metrics.slow_clients.clone(),
        );
        metrics
    }
}
