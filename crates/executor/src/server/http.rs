//! Metrics, health and readiness. Each request waits for the event loop, so a stuck one fails them.

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use leasehold_config::ExecutorConfig;
use leasehold_metrics::{Usage, encode_metrics, serve_requests};
use leasehold_net::Listener;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::EventSender;
use super::eviction::MAX_BUFFERED_BYTES;
use super::mismatches::Mismatches;
use super::status_sampler::StatusSampler;
use crate::engine::{EngineStatus, ProgramFaults};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

type Failure = (StatusCode, String);

pub(super) async fn serve_http(
    listener: Listener,
    sender: EventSender,
    mismatches: Mismatches,
    config: ExecutorConfig,
) {
    // Lets `manage wait` tell this executor from one of an earlier chain.
    let chain_header = [("leasehold-chain-id", config.chain_id.to_string())];
    let report_readiness =
        async move |sampler| (chain_header, check_readiness(sampler, mismatches).await);
    let get_metrics = async move |State(sampler)| {
        let status = request_status(&sampler).await?;
        Ok::<_, Failure>(encode_metrics(
            &[&collect_metrics(&status)],
            &list_usages(&status, &config),
        ))
    };
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(check_health))
        .route("/readyz", get(report_readiness))
        .with_state(StatusSampler::start(sender));
    serve_requests(listener, router).await;
}

async fn request_status(sampler: &StatusSampler) -> Result<EngineStatus, Failure> {
    let status = tokio::time::timeout(STATUS_TIMEOUT, sampler.get_status()).await.ok().flatten();
    status.ok_or_else(|| {
        (StatusCode::SERVICE_UNAVAILABLE, "the event loop does not respond\n".to_owned())
    })
}

async fn check_health(State(sampler): State<StatusSampler>) -> Result<&'static str, Failure> {
    request_status(&sampler).await.map(|_| "ok\n")
}

async fn check_readiness(
    State(sampler): State<StatusSampler>,
    mismatches: Mismatches,
) -> Result<&'static str, Failure> {
    if let Some(error) = mismatches.find_quorum_error() {
        return Err((StatusCode::SERVICE_UNAVAILABLE, format!("cannot use the voters: {error}\n")));
    }
    let problem = match request_status(&sampler).await? {
        EngineStatus { is_draining: true, .. } => "the executor is draining\n",
        EngineStatus { lease: None, .. } => "the executor has no lease\n",
        EngineStatus { lease_margin: Duration::ZERO, .. } => "the executor is suspended\n",
        _ => return Ok("ok\n"),
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, problem.to_owned()))
}

fn list_usages(status: &EngineStatus, config: &ExecutorConfig) -> [Usage; 5] {
    let recording_limit = config.max_recording_bytes.unwrap_or(super::DEFAULT_MAX_RECORDING_BYTES);
    [
        ("delegations", status.delegation_count as u64, config.capacity.into()),
        ("value_bytes", status.value_bytes, config.capacity_bytes),
        ("replica_bytes", status.replica_bytes, config.capacity_bytes),
        (
            "unarchived_recording_bytes",
            status.recordings.unarchived_bytes as u64,
            recording_limit as u64,
        ),
        ("client_buffer_bytes", status.buffered_bytes as u64, MAX_BUFFERED_BYTES as u64),
    ]
}

fn count_program_faults(status: &EngineStatus) -> Family<[(&'static str, String); 2], Counter> {
    let family = Family::<_, Counter>::default();
    for &(hash, faults) in &status.program_faults {
        let program = hash.map_or("other".to_owned(), |hash| hash.to_string());
        let ProgramFaults { traps, missed_ticks, failed_ticks, failed_matches } = faults;
        for (kind, count) in [
            ("trap", traps),
            ("missed_tick", missed_ticks),
            ("failed_tick", failed_ticks),
            ("failed_match", failed_matches),
        ] {
            family
                .get_or_create(&[("program", program.clone()), ("kind", kind.to_owned())])
                .inc_by(count);
        }
    }
    family
}

#[rustfmt::skip]
fn collect_metrics(status: &EngineStatus) -> Registry {
    let totals = &status.counters;
    let gauges = [
        ("lease", "The lease's ID, or 0", status.lease.map_or(0, |lease| lease.0) as f64),
        ("height", "The last block of the lease's feed", status.height.0 as f64),
        ("lease_margin_seconds", "The time until the self-fence", status.lease_margin.as_secs_f64()),
        ("commit_lag_seconds", "The age of the oldest uncommitted transaction", status.commit_lag.as_secs_f64()),
        ("probing_voters", "The voters whose UDP probes are arriving", status.probing_voter_count as f64),
        ("draining", "1 after SIGTERM", status.is_draining.into()),
        ("utilization", "The busy share of the event loop in the last 2 s", f64::from(status.utilization_percent) / 100.0),
        ("delegations", "Active delegations", status.delegation_count as f64),
        ("model_bytes", "The size of the checkpoint model in use, or 0", status.model_bytes as f64),
        ("value_bytes", "The size of the applied values, which capacity_bytes limits", status.value_bytes as f64),
        ("protected_delegations", "Delegations with an attached standby", status.protected_count as f64),
        ("unprotected_delegations", "Delegations that asked for a standby and have none", status.unprotected_count as f64),
        ("replica_delegations", "Delegations that this executor stands by for", status.replica_count as f64),
        ("replica_bytes", "The size of their values", status.replica_bytes as f64),
        ("connected_archives", "The archives that take its recordings", status.recordings.connected_archive_count as f64),
        ("recording_bytes", "Recorded bytes that it keeps for some archive, also as a standby", status.recordings.retained_bytes as f64),
        ("unarchived_recording_bytes", "Recorded bytes that no archive has stored", status.recordings.unarchived_bytes as f64),
        ("programs", "Programs that are compiled or being compiled", status.program_count as f64),
        ("connections", "Client connections", status.connection_count as f64),
    ];
    let counters = [
        ("applied_transactions", "Applied transactions", totals.applied_transactions),
        ("applied_updates", "Record updates of applied transactions", totals.applied_updates),
        ("rejected_transactions", "Transactions rejected for any reason", totals.rejected_transactions),
        ("overloaded_transactions", "Transactions rejected as overload", totals.overloaded_transactions),
        ("committed_checkpoints", "Committed checkpoints", totals.committed_checkpoints),
        ("failed_checkpoints", "Checkpoints that the ledger refused", totals.failed_checkpoints),
        ("modeled_checkpoints", "Checkpoints that were encoded with a model", totals.modeled_checkpoints),
        ("published_model_bytes", "The size of the models that were sent to the ledger", totals.published_model_bytes),
        ("commit_writes", "The cost of the commits that were sent", totals.commit_writes),
        ("commit_bytes", "The size of the commits that were sent", totals.commit_bytes),
        ("expired_commits", "Commits that no block included", totals.expired_commits),
        ("suspensions", "Times that the self-fence was reached", totals.suspensions),
        ("withdrawn_revokes", "Automatic revokes whose writers returned in time", totals.withdrawn_revokes),
        ("lost_leases", "Leases that expired", totals.lost_leases),
        ("reverted_delegations", "Delegations that ended without a final checkpoint", totals.reverted_delegations),
        ("declined_recoveries", "Recoveries whose state this executor lacked or could not upload", totals.declined_recoveries),
        ("slow_consumers", "Channels and connections that were closed for not reading", totals.slow_consumers),
        ("promotions", "Groups of delegations that this executor took over", totals.promotions),
        ("switches", "Groups that this executor took over in a planned switch", totals.switches),
        ("standby_detachments", "Times that this executor gave up on a group's standby", totals.standby_detachments),
        ("program_calls", "Inputs and ticks that programs ran", totals.program_calls),
        ("program_fuel", "The fuel that they used. A trap counts as the limit", totals.program_fuel),
        ("program_traps", "Inputs and ticks that trapped", totals.program_traps),
        ("applied_ticks", "Ticks of programs that were applied", totals.applied_ticks),
        ("missed_ticks", "Ticks that were skipped for being a period late", totals.missed_ticks),
        ("failed_ticks", "Ticks that returned an error, trapped, or exceeded a limit or a quota", totals.failed_ticks),
        ("dropped_recording_bytes", "Recorded bytes that exceeded max_recording_bytes before an archive stored them", status.recordings.dropped_bytes),
        ("dropped_program_log_lines", "Log lines of programs above the rate limit", totals.dropped_program_log_lines),
    ];
    let mut registry = Registry::with_prefix("leasehold_executor");
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("program_faults", "Faults by program and kind, for an hour after a program's last", count_program_faults(status));
    registry
}
