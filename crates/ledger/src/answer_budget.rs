//! Bounds the answers that are being computed at one time, by their greatest possible size.
//!
//! The number of threads does not, because each wait for the record store starts another thread.

use std::time::Duration;

use leasehold_protocol::Error;
use leasehold_protocol::limits::BLOCK_TIME;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::fair_permits::{FairPermits, get_client_host};

/// An answer of at most this size needs no reservation.
pub(crate) const UNRESERVED_ANSWER_BYTES: usize = 256 << 10;
/// Holds a page of a listing, or a read of 64 keys. Larger answers have a budget of their own.
const MEDIUM_ANSWER_BYTES: usize = 5 << 20;
/// Of each budget: two of the largest answers. A node has up to three copies of each byte.
const BUDGET_BYTES: usize = 128 << 20;
/// The other requests of the connection wait meanwhile.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct AnswerBudget {
    medium_bytes: FairPermits,
    large_bytes: FairPermits,
}

impl AnswerBudget {
    pub fn new() -> Self {
        let [medium_bytes, large_bytes] = [BUDGET_BYTES; 2].map(FairPermits::new);
        Self { medium_bytes, large_bytes }
    }

    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.select_permits(byte_count).try_acquire_permits(byte_count as u32)
    }

    pub async fn reserve_bytes(&self, byte_count: usize) -> Result<OwnedSemaphorePermit, Error> {
        let permits = self.select_permits(byte_count);
        let reservation = permits.acquire_permits(get_client_host(), byte_count as u32);
        timeout(WAIT_TIMEOUT, reservation).await.map_err(|_| Error::Overloaded {
            reason: format!("other reads have used the memory for answers for {WAIT_TIMEOUT:?}"),
            retry_after_ms: BLOCK_TIME.as_millis() as u32,
        })
    }

    fn select_permits(&self, byte_count: usize) -> &FairPermits {
        if byte_count <= MEDIUM_ANSWER_BYTES { &self.medium_bytes } else { &self.large_bytes }
    }
}

#[tokio::test]
async fn largest_reads_run_two_at_a_time_and_delay_no_smaller_one() {
    let budget = AnswerBudget::new();
    let permits = [(); 3].map(|()| budget.try_reserve_bytes(64 << 20));
    assert!(matches!(permits, [Some(_), Some(_), None]));
    assert!(budget.try_reserve_bytes(4 << 20).is_some());
    assert_eq!(budget.reserve_bytes(6 << 20).await.unwrap_err().get_code(), "overloaded");
}
