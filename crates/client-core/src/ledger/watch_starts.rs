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

#[derive(Default)]
pub(super) struct WatchStarts {
    /// For each pending query, its start time and the greatest height that was known then.
    queries: SortedMap<RequestId, (Time, Height)>,
    /// Each lowered start whose watch has not begun, with the height of its answer.
    lowered_starts: Vec<(Height, Height)>,
}

impl WatchStarts {
    pub fn add_query(&mut self, now: Time, id: RequestId, known_height: Height) {
        self.queries.insert(id, (now, known_height));
    }

    /// Returns the request after which no submission may be sent yet.
    pub fn get_barrier(&self, now: Time) -> Option<RequestId> {
        let mut queries = self.queries.iter();
        queries.find(|(_, (time, _))| now - *time < MAX_SUBMISSION_DELAY).map(|(&id, _)| id)
    }

    /// `height` is that of the answer, if there is one. Returns false if `id` is another request.
    pub fn complete_query(
        &mut self,
        now: Time,
        id: RequestId,
        height: Option<&mut Height>,
    ) -> bool {
        let Some((time, known_height)) = self.queries.remove(&id) else { return false };
        if let Some(height) = height.filter(|_| now - time >= MAX_SUBMISSION_DELAY) {
            let block_count = (now - time).as_millis() as u64 / BLOCK_TIME.as_millis() as u64 + 1;
            let start = Height(height.0.saturating_sub(block_count)).max(known_height);
            if start < *height {
                self.lowered_starts.push((start, std::mem::replace(height, start)));
            }
        }
        true
    }

    /// Returns the greatest height that a watch from `start` may start at instead. A lowered start
    /// can precede the rights of the watch's credential, although the call followed them.
    pub fn take_max_start(&mut self, start: Height) -> Height {
        let index = self.lowered_starts.iter().position(|&(lowered, _)| lowered == start);
        index.map_or(start, |index| self.lowered_starts.swap_remove(index).1)
    }
}
