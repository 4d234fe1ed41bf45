//! The encoded events that all anonymous watches with the same filter share.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use leasehold_protocol::{Error, Height, WatchFilter};

/// An event of an earlier block is shared only while some connection has yet to send it.
const RETAINED_BLOCK_COUNT: usize = 2;

type Event = OnceLock<Result<Bytes, Error>>;

#[derive(Default)]
struct SharedBlock {
    events: HashMap<WatchFilter, Weak<Event>>,
    retained: Vec<Arc<Event>>,
}

/// Keeps an event shared until its bytes are sent.
struct UnsentEvent {
    bytes: Bytes,
    _event: Arc<Event>,
}

impl AsRef<[u8]> for UnsentEvent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Default)]
pub(super) struct WatchEvents(Mutex<BTreeMap<Height, SharedBlock>>);

impl WatchEvents {
    /// Calls `encode` unless the event with this `height` and `filter` exists.
    pub fn get_or_encode(
        &self,
        height: Height,
        filter: &WatchFilter,
        encode: impl FnOnce() -> Result<Bytes, Error>,
    ) -> Result<Bytes, Error> {
        let event = self.get_event(height, filter);
        let bytes = event.get_or_init(encode).clone()?;
        Ok(Bytes::from_owner(UnsentEvent { bytes, _event: event }))
    }

    fn get_event(&self, height: Height, filter: &WatchFilter) -> Arc<Event> {
        let mut blocks = self.0.lock().expect("no holder of the lock panics");
        if let Some(event) = blocks.get(&height).and_then(|it| it.events.get(filter)?.upgrade()) {
            return event;
        }
        let newer_count = blocks.range(height + 1..).take(RETAINED_BLOCK_COUNT).count();
        let (event, block) = (Arc::<Event>::default(), blocks.entry(height).or_default());
        let is_new_block = block.events.is_empty();
        block.events.insert(filter.clone(), Arc::downgrade(&event));
        block.retained.extend((newer_count < RETAINED_BLOCK_COUNT).then(|| event.clone()));
        let mut evicted = Vec::new();
        if is_new_block {
            for block in blocks.values_mut().rev().skip(RETAINED_BLOCK_COUNT) {
                block.events.retain(|_, event| event.strong_count() > 0);
                evicted.append(&mut block.retained);
            }
            blocks.retain(|_, block| !block.events.is_empty());
        }
        drop((blocks, evicted));
        event
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn shares_an_old_event_until_it_is_sent() {
        let (events, filter) = (WatchEvents::default(), WatchFilter::Prefix(String::new()));
        let encoding_count = Cell::new(0);
        let get_event = |height| {
            let encode = || Ok(vec![encoding_count.replace(encoding_count.get() + 1)].into());
            events.get_or_encode(Height(height), &filter, encode).unwrap()
        };
        let unsent = get_event(1);
        (2..10).for_each(|height| drop(get_event(height)));
        assert_eq!([get_event(1), get_event(8), get_event(9)].concat(), [0, 7, 8]);
        drop(unsent);
        let unsent = get_event(1);
        assert_eq!([unsent.clone(), get_event(1), get_event(7)].concat(), [9, 9, 10]);
        drop(unsent);
        (10..12).for_each(|height| drop(get_event(height)));
        assert_eq!(events.0.lock().unwrap().len(), RETAINED_BLOCK_COUNT + 1);
    }
}
