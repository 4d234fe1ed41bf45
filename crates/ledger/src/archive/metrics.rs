//! An archive's metrics.

use std::fmt;
use std::sync::Arc;

use leasehold_archive::{Archive, Progress};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

pub(super) struct ArchiveMetrics(pub Arc<Archive>);

impl fmt::Debug for ArchiveMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.get_progress().fmt(formatter)
    }
}

impl Collector for ArchiveMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Progress { status, block_bytes, has_block_gap, .. } = self.0.get_progress();
        let gauges = [
            (
                "leasehold_archive_serving",
                "0 while the archive loads or copies its history",
                Some(status.is_serving.into()),
            ),
            (
                "leasehold_archive_height",
                "Last height whose changes are stored",
                status.height.map(|height| height.0),
            ),
            (
                "leasehold_archive_oldest_height",
                "Height after which every change is stored",
                status.oldest_height.map(|height| height.0),
            ),
            (
                "leasehold_archive_history_bytes",
                "Size of the changes, without their index",
                Some(status.history_bytes),
            ),
            (
                "leasehold_archive_block_bytes",
                "Size of the blocks and snapshots",
                Some(block_bytes),
            ),
            (
                "leasehold_archive_gap",
                "1 if the changes cover less than history_retention",
                Some(status.has_gap.into()),
            ),
            (
                "leasehold_archive_block_gap",
                "1 if the blocks cover less than block_retention",
                Some(has_block_gap.into()),
            ),
        ];
        for (name, help, value) in gauges {
            if let Some(value) = value {
                let descriptor = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
                ConstGauge::new(value as i64).encode(descriptor)?;
            }
        }
        let (name, help) =
            ("leasehold_archive_read_errors", "Requests that failed to read the disk");
        let descriptor = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        ConstCounter::new(self.0.get_read_error_count()).encode(descriptor)
    }
}
