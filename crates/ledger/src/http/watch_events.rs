//! The encoded events of the newest blocks, shared by all anonymous watches with the same filter.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use leasehold_protocol::{Error, Height, WatchFilter};

/// A watch that is further behind encodes its own events.
const SHARED_BLOCK_COUNT: usize = 2;

type SharedEvent = Arc<OnceLock<Result<Bytes, Error>>>;

#[derive(Default)]
pub(super) struct WatchEvents(Mutex<BTreeMap<Height, HashMap<WatchFilter, SharedEvent>>>);

impl WatchEvents {
    /// Calls `encode` only for the first watch with this `height` and `filter`.
    pub fn get_or_encode(
        &self,
        height: Height,
        filter: &WatchFilter,
        encode: impl FnOnce() -> Result<Bytes, Error>,
    ) -> Result<Bytes, Error> {
        let mut blocks = self.0.lock().expect("no holder of the lock panics");
        let event = blocks.entry(height).or_default().entry(filter.clone()).or_default().clone();
        let evicted = (blocks.len() > SHARED_BLOCK_COUNT).then(|| blocks.pop_first());
        drop((blocks, evicted));
        event.get_or_init(encode).clone()
    }
}
