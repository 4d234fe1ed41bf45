//! The size of the state and its limits, as JSON and as metrics.

use std::fmt;

use axum::extract::State;
use leasehold_api::QuotasResponse;
use leasehold_protocol::{Answer, Height, Query, Quota, QuotaReport, UsageKind};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use super::error::{self, ApiResult};
use super::server::{ReadParameters, Shared, read_answer};

/// Gets the size of the chain's and of each principal's state, and their limits
#[utoipa::path(get, path = "/v1/quotas", tag = "chain", params(ReadParameters),
    responses((status = OK, description = "The quotas", body = QuotasResponse)))]
pub(super) async fn get_quotas(
    State(server): Shared,
    error::Query(ReadParameters { min_height }): error::Query<ReadParameters>,
) -> ApiResult {
    read_answer!(let (height, Answer::Quotas(report)) = server, min_height.map(Height), Query::Quotas);
    server.respond_with(&QuotasResponse::new(height, report))
}

#[derive(Debug)]
pub(super) struct QuotaGauges(pub QuotaReport);

impl Collector for QuotaGauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let QuotaReport { chain, principals, .. } = &self.0;
        let help = "Charged size of the state by kind";
        let mut sizes = encoder.encode_descriptor("state_bytes", help, None, MetricType::Gauge)?;
        for kind in UsageKind::ALL {
            let byte_count = chain.usage[kind] as f64;
            sizes.encode_family(&[("kind", kind.get_name())])?.encode_gauge(&byte_count)?;
        }
        for (name, help, byte_count) in [
            (
                "state_limit_bytes",
                "Size of the state beyond which growth is refused",
                chain.limit_bytes,
            ),
            (
                "state_memory_bytes",
                "Charged size of the state in memory",
                chain.usage.get_memory_bytes(),
            ),
            ("state_memory_limit_bytes", "Limit on the state in memory", chain.memory_limit_bytes),
        ] {
            (encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
                .encode_gauge(&(byte_count as f64))?;
        }

        let mut encode_principals = |name, help, get_bytes: fn(&Quota) -> u64| {
            let mut gauges = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            principals.iter().try_for_each(|(principal, quota)| {
                let labels = [("principal", principal.as_str())];
                gauges.encode_family(&labels)?.encode_gauge(&(get_bytes(quota) as f64))
            })
        };
        let help = "Charged size of a principal's state";
        encode_principals("principal_state_bytes", help, |quota| quota.usage.get_total_bytes())?;
        let help = "Charged size of a principal's state in memory";
        encode_principals("principal_memory_bytes", help, |quota| quota.usage.get_memory_bytes())?;
        let help = "A principal's quota of memory";
        encode_principals("principal_memory_quota_bytes", help, |quota| quota.memory_limit_bytes)?;
        encode_principals("principal_quota_bytes", "A principal's quota", |quota| quota.limit_bytes)
    }
}
