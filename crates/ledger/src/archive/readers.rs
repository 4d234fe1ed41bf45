//! The limits on the queries that an archive holds, and on the threads that read for them.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::Error;
use leasehold_protocol::limits::BLOCK_TIME;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::fair_permits::FairPermits;

/// A waiting query's future and its strings.
const PENDING_QUERY_BYTES: usize = 2048;
/// What a connection's waiting queries take before they borrow from `SHARED_PENDING_BYTES`.
const OWN_PENDING_BYTES: usize = 3 << 20;
/// The same as a limit. A relay has a query for each of up to 16,384 delayed matches.
const MAX_PENDING_BYTES: usize = 48 << 20;
const SHARED_PENDING_BYTES: usize = 256 << 20;
const SCAN_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Each kind has its own threads, so that scans cannot delay the readers that follow the chain.
#[derive(Clone, Copy)]
pub(super) enum ReadKind {
    /// The settled view, or one key's history. A page can pass many deleted keys.
    Scan,
    Changes,
    Recording,
}

pub(super) struct Readers {
    /// By `ReadKind`, one permit for each thread that may read the disk.
    threads: [FairPermits; 3],
    shared_pending_bytes: Arc<Semaphore>,
}

impl Readers {
    pub fn new(thread_count: usize) -> Self {
        Self {
            threads: [thread_count; 3].map(FairPermits::new),
            shared_pending_bytes: Arc::new(Semaphore::new(SHARED_PENDING_BYTES)),
        }
    }

    pub async fn acquire_thread(
        &self,
        kind: ReadKind,
        host: Option<IpAddr>,
    ) -> Result<OwnedSemaphorePermit, Error> {
        let permit = self.threads[kind as usize].acquire_permits(host, 1);
        match kind {
            ReadKind::Changes | ReadKind::Recording => Ok(permit.await),
            ReadKind::Scan => timeout(SCAN_WAIT_TIMEOUT, permit).await.map_err(|_| {
                report_overload(format!("the scan has waited for others for {SCAN_WAIT_TIMEOUT:?}"))
            }),
        }
    }
}

/// The memory of one connection's waiting queries.
pub(super) struct PendingBytes {
    own: Arc<Semaphore>,
    borrowable: Arc<Semaphore>,
}

impl Default for PendingBytes {
    fn default() -> Self {
        let [own, borrowable] = [OWN_PENDING_BYTES, MAX_PENDING_BYTES - OWN_PENDING_BYTES]
            .map(|byte_count| Arc::new(Semaphore::new(byte_count)));
        Self { own, borrowable }
    }
}

impl PendingBytes {
    /// The query keeps the result until it is answered.
    pub fn reserve_query(
        &self,
        readers: &Readers,
        token_bytes: usize,
    ) -> Result<(OwnedSemaphorePermit, Option<OwnedSemaphorePermit>), Error> {
        let byte_count = (PENDING_QUERY_BYTES + token_bytes) as u32;
        let acquire =
            |bytes: &Arc<Semaphore>| bytes.clone().try_acquire_many_owned(byte_count).ok();
        let borrow =
            || Some((acquire(&self.borrowable)?, Some(acquire(&readers.shared_pending_bytes)?)));
        (acquire(&self.own).map(|permit| (permit, None)).or_else(borrow))
            .ok_or_else(|| report_overload("too many history queries are pending".to_owned()))
    }
}

pub(super) fn report_overload(reason: String) -> Error {
    Error::Overloaded { reason, retry_after_ms: BLOCK_TIME.as_millis() as u32 }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use leasehold_protocol::limits::MAX_TOKEN_BYTES;

    use super::*;

    #[tokio::test]
    async fn scans_delay_no_other_kind_and_are_refused_after_their_timeout() {
        let readers = Readers::new(1);
        let _permit = readers.acquire_thread(ReadKind::Scan, None).await.unwrap();
        for kind in [ReadKind::Changes, ReadKind::Recording] {
            assert!(matches!(readers.acquire_thread(kind, None).now_or_never(), Some(Ok(_))));
        }
        let error = readers.acquire_thread(ReadKind::Scan, None).await.unwrap_err();
        assert_eq!(error.get_code(), "overloaded");
    }

    #[test]
    fn connection_borrows_for_a_relays_queries_and_keeps_its_own_bytes_during_a_flood() {
        let readers = Readers::new(1);
        let fill_connection = |token_bytes| {
            let pending = PendingBytes::default();
            Vec::from_iter(std::iter::from_fn(|| pending.reserve_query(&readers, token_bytes).ok()))
        };
        assert!(fill_connection(256).len() >= 16_384);
        let flood = Vec::from_iter((0..30).flat_map(|_| fill_connection(MAX_TOKEN_BYTES)));
        assert!(flood.len() * MAX_TOKEN_BYTES <= SHARED_PENDING_BYTES + 30 * OWN_PENDING_BYTES);
        assert!(fill_connection(256).len() >= 1024);
    }
}
