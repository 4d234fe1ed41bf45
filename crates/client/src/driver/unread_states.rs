//! Removes the states that an acknowledged rollback has outdated from a stream's unread events.
//!
//! The handle accepts transactions again, so the application must not return to lost state.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_client_core::HandleId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Event, Rollback, TaggedEvent};

/// The C ABI holds events of its own, and so filters them itself. This keeps the code out of the browser.
const IS_ENABLED: bool = cfg!(feature = "native");

#[derive(Default)]
pub(super) struct UnreadStates {
    /// The index and the handle of each unread event that has a state. Handles can share a tag.
    events: VecDeque<(u64, HandleId)>,
    next_index: u64,
    /// The rollbacks that were acknowledged before their events were read, with those events' indexes.
    acknowledgements: Vec<(HandleId, (u64, Arc<Rollback>))>,
}

impl UnreadStates {
    pub fn has_state(event: &Event) -> bool {
        use Event::*;
        IS_ENABLED && matches!(event, Update(_) | Opened(_) | Snapshot(_) | RolledBack { .. })
    }

    /// Returns the event's index.
    pub fn add_event(&mut self, handle: HandleId) -> u64 {
        self.next_index += 1;
        self.events.push_back((self.next_index, handle));
        self.next_index
    }

    /// The application has read the stream's first event, or all of them.
    pub fn mark_read(&mut self, has_first_state: bool, is_stream_empty: bool) {
        if is_stream_empty {
            self.events.clear();
        } else if has_first_state {
            self.events.pop_front();
        }
    }

    pub fn add_acknowledgement(&mut self, handle: HandleId, index: u64, rollback: &Arc<Rollback>) {
        if self.events.front().is_some_and(|&(first_index, _)| first_index < index) {
            self.acknowledgements.push((handle, (index, rollback.clone())));
        }
    }

    /// Replaces outdated updates and snapshots with one `UpdatesDropped` before the `RolledBack`, and
    /// gives the other outdated events the kept state. Returns false if there was nothing to check.
    #[inline]
    pub fn remove_outdated(&mut self, events: &mut VecDeque<TaggedEvent>) -> bool {
        let has_acknowledgements = IS_ENABLED && !self.acknowledgements.is_empty();
        if has_acknowledgements {
            self.filter_events(events);
        }
        has_acknowledgements
    }

    /// One pass serves all the handles that a failed executor has reverted.
    #[cold]
    fn filter_events(&mut self, events: &mut VecDeque<TaggedEvent>) {
        let rollbacks = FxHashMap::from_iter(self.acknowledgements.drain(..));
        let mut entries = std::mem::take(&mut self.events);
        let mut handles_with_gaps = FxHashSet::default();
        for (tag, mut event) in std::mem::take(events) {
            if Self::has_state(&event) {
                let (index, handle) = entries.pop_front().expect("each such event has an entry");
                match (rollbacks.get(&handle), &mut event) {
                    (Some((last_index, kept)), event) if index < *last_index => match event {
                        Event::Opened(state) => *state = Arc::new(kept.state.clone()),
                        Event::RolledBack { rollback, .. } => {
                            let (delegation, state) = (rollback.delegation, kept.state.clone());
                            *rollback = Arc::new(Rollback { delegation, state });
                        }
                        Event::Update(_) => {
                            handles_with_gaps.insert(handle);
                            continue;
                        }
                        _ => continue,
                    },
                    _ if handles_with_gaps.remove(&handle) => {
                        events.push_back((tag, Event::UpdatesDropped));
                    }
                    _ => {}
                }
                self.events.push_back((index, handle));
            }
            events.push_back((tag, event));
        }
    }
}
