//! Metrics, health and readiness, from the hub's last sample.

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use leasehold_metrics::{encode_metrics, serve_requests};
use leasehold_net::Listener;
use leasehold_os::read_clock;
use leasehold_protocol::wire::RelayStatus;
use leasehold_protocol::{ChainId, Time};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::Hub;

const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);

type Samples = State<watch::Receiver<Sample>>;
type Failure = (StatusCode, &'static str);

#[derive(Clone)]
pub(super) struct Sample {
    time: Time,
    status: RelayStatus,
    refusal_count: u64,
    interruption_count: u64,
}

impl Sample {
    pub fn from_hub(hub: &Hub, time: Time) -> Self {
        let (refusal_count, interruption_count) = (hub.refusal_count, hub.interruption_count);
        Self { time, status: hub.get_status(), refusal_count, interruption_count }
    }
}

pub(super) async fn serve_http(
    listener: Listener,
    samples: watch::Receiver<Sample>,
    chain_id: ChainId,
) {
    // Lets `manage wait` tell this relay from one of an earlier chain.
    let chain_header = [("leasehold-chain-id", chain_id.to_string())];
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(async |samples| read_sample(samples).map(|_| "ok\n")))
        .route("/readyz", get(async move |samples| (chain_header, check_readiness(samples))))
        .with_state(samples);
    serve_requests(listener, router).await;
}

fn read_sample(State(samples): Samples) -> Result<Sample, Failure> {
    Some(samples.borrow().clone())
        .filter(|sample| read_clock() - sample.time < MAX_SAMPLE_AGE)
        .ok_or((StatusCode::SERVICE_UNAVAILABLE, "the event loop does not respond\n"))
}

fn check_readiness(samples: Samples) -> Result<&'static str, Failure> {
    match read_sample(samples)?.status.is_current {
        true => Ok("ok\n"),
        false => Err((StatusCode::SERVICE_UNAVAILABLE, "the relay has no recent block\n")),
    }
}

#[rustfmt::skip]
async fn get_metrics(samples: Samples) -> Result<impl IntoResponse, Failure> {
    let Sample { status, refusal_count, interruption_count, .. } = read_sample(samples)?;
    let mut registry = Registry::with_prefix("leasehold_relay");
    for (name, help, value) in [
        ("height", "The last block that it has seen", status.height.0 as f64),
        ("current", "1 if it has had a block within the lease TTL", status.is_current.into()),
        ("spectators", "Connected spectators", status.spectator_count.into()),
        ("max_spectators", "The limit on its spectators", status.max_spectators.into()),
        ("delegations", "The delegations that it follows", status.delegation_count.into()),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("refused_spectators", "Spectators that it had no room for", ConstCounter::new(refusal_count));
    registry.register("slow_spectators", "Times that a spectator read too slowly and was opened again", ConstCounter::new(interruption_count));
    Ok(encode_metrics(&[&registry], &[]))
}
