//! The metrics that follow from blocks and state, and the endpoint for all of the node's metrics.

use std::fmt;
use std::ops::Add;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use leasehold_ledger_core::{BlockRecord, Class};
use leasehold_ledger_state::Expiries;
use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::{Agreement, EndReason, NodeRole};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::quotas::QuotaGauges;
use super::server::Shared;
use crate::NodeHandle;

const PREFIX: &str = "leasehold_ledger";
const LAG_BUCKETS_S: [f64; 14] =
    [0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, 10.0, 15.0, 20.0, 30.0, 45.0, 60.0, 120.0];

type CounterFamily<Value> = Family<[(&'static str, Value); 1], Counter>;

pub(super) struct Metrics {
    writes: CounterFamily<&'static str>,
    reverts: CounterFamily<&'static str>,
    expiries: CounterFamily<&'static str>,
    promotions: Counter,
    reassignments: Counter,
    recoveries: Counter,
    responses: CounterFamily<u16>,
    commit_lags: Histogram,
}

impl Metrics {
    pub fn register(node: &NodeHandle) -> Self {
        let metrics = Self {
            writes: Family::default(),
            reverts: Family::default(),
            expiries: Family::default(),
            promotions: Counter::default(),
            reassignments: Counter::default(),
            recoveries: Counter::default(),
            responses: Family::default(),
            commit_lags: Histogram::new(LAG_BUCKETS_S),
        };
        // Prometheus sees no increase in a series that begins with the first revert.
        metrics.count_reverts(EndReason::LeaseExpired, 0);
        metrics.count_reverts(EndReason::Revoked, 0);
        metrics.count_expiries(Expiries::default());
        let mut registry = node.get_registry().lock().expect("no holder of the lock panics");
        let registry = registry.sub_registry_with_prefix(PREFIX);
        registry.register("writes", "Charged writes by class", metrics.writes.clone());
        registry.register("reverts", "Reverted delegations by reason", metrics.reverts.clone());
        registry.register(
            "expiries",
            "Names that a deadline ended, by cause",
            metrics.expiries.clone(),
        );
        registry.register(
            "promotions",
            "Delegations that failed over to their standby",
            metrics.promotions.clone(),
        );
        registry.register(
            "reassignments",
            "Successors that the ledger started itself",
            metrics.reassignments.clone(),
        );
        registry.register(
            "recoveries",
            "Reverted delegations whose executor then committed all of their transactions",
            metrics.recoveries.clone(),
        );
        registry.register("http_responses", "HTTP responses by status", metrics.responses.clone());
        registry.register(
            "worst_commit_lag_seconds",
            "Per block, the longest time from applied to committed that an executor reported",
            metrics.commit_lags.clone(),
        );
        metrics
    }

    pub fn count_block(&self, block: &BlockRecord) {
        for (class, write_count) in std::iter::zip(Class::ALL, block.class_writes) {
            self.writes.get_or_create(&[("class", class.get_name())]).inc_by(write_count.into());
        }
        for revert in block.effects.get_reverts() {
            self.count_reverts(revert.reason, revert.delegation_count);
        }
        self.count_expiries(block.effects.get_expiries());
        self.promotions.inc_by(block.effects.get_promoted_count());
        self.reassignments.inc_by(block.effects.get_reassigned_count());
        self.recoveries.inc_by(block.effects.get_recovered_count());
        if let Some(lag_ms) = block.effects.get_commit_lag_ms() {
            self.commit_lags.observe(f64::from(lag_ms) / 1000.0);
        }
    }

    fn count_expiries(&self, expiries: Expiries) {
        self.expiries.get_or_create(&[("cause", "timed_out")]).inc_by(expiries.timed_out_count);
        self.expiries.get_or_create(&[("cause", "not_resumed")]).inc_by(expiries.not_resumed_count);
    }

    fn count_reverts(&self, reason: EndReason, delegation_count: u64) {
        let reason = if reason == EndReason::Revoked { "revoked" } else { "lease_expired" };
        self.reverts.get_or_create(&[("reason", reason)]).inc_by(delegation_count);
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
    }
}

/// Gets this node's Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "node", responses((status = OK,
    description = "The metrics", content_type = "application/openmetrics-text", body = String)))]
pub(super) async fn get_metrics(State(server): Shared) -> Response {
    let mut gauges = Registry::with_prefix(PREFIX);
    gauges.register_collector(Box::new(Gauges::measure(&server.node)));
    let mut usages = Vec::new();
    if let Some(state) = server.node.get_state() {
        gauges.register_collector(Box::new(QuotaGauges(state.get_quota_report())));
        usages.extend(leasehold_ledger_state::list_fixed_limits(&state));
        let max_unmerged_bytes = state.get_copy_quotas().get_max_unmerged_bytes();
        usages.push(("unmerged_bytes", state.count_unmerged_bytes(), max_unmerged_bytes));
        let (key_bytes, max_key_bytes) = server.node.get_view().measure_watch_keys();
        usages.push(("watch_key_bytes", key_bytes, max_key_bytes));
    }
    let registry = server.node.get_registry().lock().expect("no holder of the lock panics");
    leasehold_metrics::encode_metrics(&[&registry, &gauges], &usages)
}

/// The node's state at one scrape. A gauge that this node cannot know is left out.
#[derive(Debug)]
struct Gauges {
    role: NodeRole,
    divergence_count: u32,
    /// The name, the description and the value of each.
    values: Vec<(&'static str, &'static str, Option<f64>)>,
}

impl Gauges {
    fn measure(node: &NodeHandle) -> Self {
        let (status, consensus) = (node.get_status(), node.get_consensus_status());
        let state = node.get_state();
        let state = state.as_ref();
        let current_peers = (consensus.peers.iter())
            .filter(|peer| peer.is_current && usize::from(peer.node) < VOTER_COUNT);
        let margin_blocks = state.and_then(|state| {
            let expiry_height =
                state.iterate_leases().map(|lease| lease.info.expiry_height).min()?;
            Some(expiry_height.count_since(state.get_height()))
        });
        let count_members = |is_protected: bool| {
            let groups = state?.iterate_groups().filter(|it| it.standby.is_some() == is_protected);
            Some(groups.map(|group| f64::from(group.member_count)).fold(0.0, f64::add))
        };
        let versions = state.map(|_| node.get_view().create_version_report());
        let versions = versions.as_ref();
        let values = vec![
            (
                "active_version",
                "The cluster's active version",
                versions.map(|report| report.active_version.into()),
            ),
            (
                "max_node_version",
                "The greatest version that a connected node or a live lease supports",
                versions.map(|report| report.get_max_version().into()),
            ),
            ("height", "Height of the last committed block", Some(status.height.0 as f64)),
            ("term", "Consensus term", Some(status.term as f64)),
            ("has_leader", "1 if the node knows a leader", Some(status.leader.is_some().into())),
            (
                "current_voters",
                "Voters that are up to date, as the leader sees them",
                (status.role == NodeRole::Leader).then(|| current_peers.count() as f64 + 1.0),
            ),
            (
                "diverged",
                "1 until the node has replaced a state that differs from that of three voters",
                Some((status.agreement == Agreement::Diverged).into()),
            ),
            (
                "disputed",
                "1 on recent leaders while no three voters have computed the same state",
                Some((status.agreement == Agreement::Disputed).into()),
            ),
            ("log_bytes", "Size of the consensus log", Some(consensus.log_bytes as f64)),
            (
                "budget_writes_per_second",
                "The chain's write budget",
                Some(node.get_parameters().budget.writes_per_s.into()),
            ),
            ("keys", "Present or locked keys", state.map(|state| state.get_key_count() as f64)),
            ("leases", "Live leases", state.map(|state| state.iterate_leases().count() as f64)),
            (
                "active_delegations",
                "Active delegations",
                state.map(|state| state.get_active_delegation_count() as f64),
            ),
            ("protected_delegations", "Delegations with an attached standby", count_members(true)),
            (
                "unprotected_delegations",
                "Delegations that asked for a standby and have none",
                count_members(false),
            ),
            (
                "max_executor_utilization",
                "The busy share of the busiest executor's event loop",
                state
                    .and_then(|state| {
                        state.iterate_leases().map(|it| it.info.utilization_percent).max()
                    })
                    .map(|percent| f64::from(percent) / 100.0),
            ),
            (
                "min_region_headroom",
                "The utilization that the fullest region has left for new delegations",
                state.and_then(|state| state.find_min_headroom()),
            ),
            (
                "min_lease_margin_seconds",
                "Time until the next lease would expire without a renewal",
                margin_blocks.map(|blocks| blocks as f64 * BLOCK_TIME.as_secs_f64()),
            ),
        ];
        Self { role: status.role, divergence_count: status.divergence_count, values }
    }
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for &(name, help, value) in &self.values {
            if let Some(value) = value {
                encoder
                    .encode_descriptor(name, help, None, MetricType::Gauge)?
                    .encode_gauge(&value)?;
            }
        }
        let help = "States of this node that differed from that of three voters";
        (encoder.encode_descriptor("divergences", help, None, MetricType::Counter)?)
            .encode_counter::<NoLabelSet, _, u64>(&u64::from(self.divergence_count), None)?;
        let mut roles =
            encoder.encode_descriptor("role", "1 for the node's role", None, MetricType::Gauge)?;
        for (name, role) in [
            ("leader", NodeRole::Leader),
            ("follower", NodeRole::Follower),
            ("replica", NodeRole::Replica),
            ("recovering", NodeRole::Recovering),
        ] {
            roles.encode_family(&[("role", name)])?.encode_gauge(&i64::from(role == self.role))?;
        }
        Ok(())
    }
}
