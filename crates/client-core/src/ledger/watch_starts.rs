//! The start of a watch whose caller continues before the ledger's height is known.
//!
//! The answer can include a write that followed the call. So the client's later submissions wait for
//! it, briefly, and a later answer is lowered by the blocks that were due meanwhile.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Height, Time};

use crate::SortedMap;

const MAX_SUBMISSION_DELAY: Duration = Duration::from_millis(200);

/// For each pending query, its start time and the greatest height that was known then.
#[derive(Default)]
pub(super) struct WatchStarts(SortedMap<RequestId, (Time, Height)>);

impl WatchStarts {
    pub fn add_query(&mut self, now: Time, id: RequestId, known_height: Height) {
        self.0.insert(id, (now, known_height));
    }

    /// Returns the request after which no submission may be sent yet.
    pub fn get_barrier(&self, now: Time) -> Option<RequestId> {
        let mut queries = self.0.iter();
        queries.find(|(_, (time, _))| now - *time < MAX_SUBMISSION_DELAY).map(|(&id, _)| id)
    }

    /// `height` is that of the answer, if there is one. Returns false if `id` is another request.
    pub fn complete_query(
        &mut self,
        now: Time,
        id: RequestId,
        height: Option<&mut Height>,
    ) -> bool {
        let Some((time, known_height)) = self.0.remove(&id) else { return false };
        if let Some(height) = height.filter(|_| now - time >= MAX_SUBMISSION_DELAY) {
            let block_count = (now - time).as_millis() as u64 / BLOCK_TIME.as_millis() as u64 + 1;
            *height = Height(height.0.saturating_sub(block_count)).max(known_height).min(*height);
        }
        true
    }
}
