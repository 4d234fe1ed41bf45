//! The change set of a finished block, with what makes it quick to search.

use std::sync::Arc;

use leasehold_protocol::Height;

use super::change_set::{ChangeSet, FilterGroup, KeyFilter};
use super::set_index::SetIndex;

/// The changes of the finished block at `height`.
pub struct SealedSet {
    pub height: Height,
    pub changes: ChangeSet,
    pub index: SetIndex,
    pub byte_count: u64,
    pub filter: KeyFilter,
    pub group: Arc<FilterGroup>,
}

impl SealedSet {
    pub fn new(height: Height, changes: ChangeSet, previous: Option<&Self>) -> Self {
        let keys = changes.list_hashes();
        let group =
            previous.map(|set| &set.group).filter(|group| group.try_insert_keys(height, &keys));
        let group = group.cloned().unwrap_or_else(|| FilterGroup::new(height, &keys).into());
        let (index, filter) = (SetIndex::new(&changes), KeyFilter::new(&keys, keys.len()));
        Self { height, changes, byte_count: index.count_page_bytes(), index, filter, group }
    }
}
