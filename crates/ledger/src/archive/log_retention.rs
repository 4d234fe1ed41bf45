//! A voter keeps its log, up to a byte limit, until every archive has stored its changes.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use leasehold_config::LedgerConfig;
use leasehold_consensus::Config;
use prometheus_client::metrics::gauge::Gauge;

use super::peers::{ArchiveClient, create_clients};
use crate::NodeHandle;

const DEFAULT_MAX_UNARCHIVED_LOG_BYTES: u64 = 16 << 30;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Until every archive has answered, the voter assumes that one has stored nothing.
pub(crate) fn configure_log_retention(config: &LedgerConfig, consensus: &mut Config) {
    if config.retains_log() {
        consensus.max_unarchived_log_bytes = get_byte_limit(config);
    }
}

fn get_byte_limit(config: &LedgerConfig) -> u64 {
    config.max_unarchived_log_bytes.unwrap_or(DEFAULT_MAX_UNARCHIVED_LOG_BYTES)
}

/// Must be called inside a tokio runtime.
pub(crate) fn retain_unarchived_log(node: NodeHandle) -> io::Result<()> {
    if !node.get_config().retains_log() {
        return Ok(());
    }
    let clients = create_clients(node.get_config(), node.get_chain_id())?;
    let unarchived_count = Gauge::<i64>::default();
    node.get_registry().lock().expect("no holder of the lock panics").register(
        "leasehold_unarchived_entries",
        "Committed log entries that some archive is not known to have stored",
        unarchived_count.clone(),
    );
    let (retained_bytes, limit) = (Gauge::<i64>::default(), get_byte_limit(node.get_config()));
    let gauge = retained_bytes.clone();
    leasehold_metrics::watch_resource("unarchived_log_bytes", move || (gauge.get() as u64, limit));
    let mut archives = Vec::from_iter(clients.into_iter().map(|client| (client, 0)));
    tokio::spawn(async move {
        loop {
            // An archive that has just started reports 0, because its disk may be old.
            let poll = async |(client, stored_index): &mut (ArchiveClient, u64)| {
                if let Ok(status) = client.fetch_status().await {
                    *stored_index = status.stored_log_index;
                }
                *stored_index
            };
            let index =
                join_all(archives.iter_mut().map(poll)).await.into_iter().min().unwrap_or(0);
            node.0.replication.set_archived_index(index);
            let status = node.get_consensus_status();
            unarchived_count.set(status.commit_index.saturating_sub(index) as i64);
            // The entries after the restart point stay whatever the limit is.
            let is_retained = index < status.restart_point.position.index;
            retained_bytes.set(if is_retained { status.log_bytes as i64 } else { 0 });
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    Ok(())
}
