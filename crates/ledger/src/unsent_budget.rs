//! Bounds the large responses that wait for their clients.

use std::net::IpAddr;
use std::sync::Arc;

use leasehold_metrics::watch_permits;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::fair_permits::HostTable;

/// Holds several reads of the maximum size, which take 86 MiB as JSON.
const MAX_BYTES: usize = 544 << 20;
/// A client can keep a response for as long as it reads a few bytes now and then. This leaves the
/// other hosts room for the largest one.
const MAX_HOST_BYTES: usize = 448 << 20;

pub(crate) struct UnsentBudget {
    bytes: Arc<Semaphore>,
    host_bytes: HostTable<Semaphore>,
}

/// The response keeps it until it is sent.
pub(crate) type UnsentCharge = [OwnedSemaphorePermit; 2];

impl UnsentBudget {
    /// `name` is that of the resource in the metrics.
    pub fn new(name: &'static str) -> Self {
        Self { bytes: watch_permits(name, MAX_BYTES), host_bytes: HostTable::default() }
    }

    pub fn try_charge_bytes(
        &self,
        host: Option<IpAddr>,
        byte_count: usize,
    ) -> Option<UnsentCharge> {
        let byte_count = byte_count.min(MAX_HOST_BYTES) as u32;
        let acquire = |bytes: Arc<Semaphore>| bytes.try_acquire_many_owned(byte_count).ok();
        let host_bytes =
            self.host_bytes.get_or_insert_with(host, || Semaphore::new(MAX_HOST_BYTES));
        Some([acquire(host_bytes)?, acquire(self.bytes.clone())?])
    }
}

#[test]
fn one_host_leaves_room_for_another_hosts_largest_response() {
    let budget = UnsentBudget::new("unsent_test_bytes");
    let charge =
        |host: u8, byte_count| budget.try_charge_bytes(Some([10, 0, 0, host].into()), byte_count);
    let charges = Vec::from_iter(std::iter::from_fn(|| charge(1, 1 << 20)));
    let other_charge = charge(2, 86 << 20);
    assert!(other_charge.is_some() && charge(3, 86 << 20).is_none());
    drop(charges);
    assert!(charge(1, 86 << 20).is_some());
}
