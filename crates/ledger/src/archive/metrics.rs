//! An archive's metrics.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use leasehold_archive::recordings::Recordings;
use leasehold_archive::{Archive, Progress};
use leasehold_config::LedgerConfig;
use leasehold_metrics::watch_resource;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::{DEFAULT_MAX_BLOCK_BYTES, DEFAULT_MAX_HISTORY_BYTES};

pub(super) fn watch_byte_limits(archive: &Arc<Archive>, config: &LedgerConfig) {
    let history_limit = config.max_history_bytes.unwrap_or(DEFAULT_MAX_HISTORY_BYTES);
    let block_limit = config.max_block_bytes.unwrap_or(DEFAULT_MAX_BLOCK_BYTES);
    let (history, blocks) = (archive.clone(), archive.clone());
    watch_resource("history_bytes", move || {
        (history.get_progress().status.history_bytes, history_limit)
    });
    watch_resource("block_bytes", move || (blocks.get_progress().block_bytes, block_limit));
}

pub(super) struct ArchiveMetrics(pub Arc<Archive>, pub Arc<Recordings>);

impl fmt::Debug for ArchiveMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.get_progress().fmt(formatter)
    }
}

impl Collector for ArchiveMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Progress { status, block_bytes, has_block_gap, .. } = self.0.get_progress();
        let counters = &self.1.counters;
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
            (
                "leasehold_archive_recording_bytes",
                "Size of the recordings",
                Some(counters.byte_count.load(Ordering::Relaxed)),
            ),
            (
                "leasehold_archive_recordings_copied",
                "1 once the archive has copied what its peers had of its recordings' gaps",
                Some(self.1.is_reconciled().into()),
            ),
            (
                "leasehold_archive_recordings_with_holes",
                "Recordings that lack a committed transaction which no archive or executor has supplied",
                self.1.find_hole_count(),
            ),
        ];
        for (name, help, value) in gauges {
            if let Some(value) = value {
                let descriptor = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
                ConstGauge::new(value as i64).encode(descriptor)?;
            }
        }
        let totals = [
            (
                "leasehold_archive_read_errors",
                "Requests that failed to read the disk, and corrupt logs at the start",
                self.0.get_read_error_count() + counters.read_error_count.load(Ordering::Relaxed),
            ),
            (
                "leasehold_archive_recording_evictions",
                "Recordings that max_recording_bytes_per_owner has removed or shortened",
                counters.eviction_count.load(Ordering::Relaxed),
            ),
            (
                "leasehold_archive_copied_recording_chunks",
                "Parts of recordings that it has copied from another archive",
                counters.copied_chunk_count.load(Ordering::Relaxed),
            ),
        ];
        totals.into_iter().try_for_each(|(name, help, total)| {
            let descriptor = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(total).encode(descriptor)
        })
    }
}
