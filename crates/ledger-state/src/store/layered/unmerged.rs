//! The changes that a map has above its base, which a restart point stores.

use std::sync::Arc;

use leasehold_protocol::Height;

use super::change_set::ChangeSet;
use super::{LayeredMap, RecordStore};
use crate::store::{ByteMap, Digest, Page, SharedPage};

/// The net changes of all blocks up to `height` that a store may lack. A store that has some or all
/// of them gives the same entries.
pub struct UnmergedChanges {
    pub height: Height,
    pub values: ByteMap,
    /// Its values are empty.
    pub deletions: ByteMap,
}

impl LayeredMap {
    /// `digest` and `entry_count` are those of the entries of `base` after `changes`.
    pub fn with_changes(
        base: Arc<dyn RecordStore>,
        UnmergedChanges { height, values, deletions }: UnmergedChanges,
        digest: Digest,
        entry_count: usize,
    ) -> Self {
        let mut map = Self::new(base, digest, entry_count);
        map.sealed = map.sealed.create_successor(height, ChangeSet { values, deletions });
        map
    }

    /// Returns the height of the base, and the pages of the values and of the deletions above it.
    pub fn iterate_unmerged(&self) -> (Option<Height>, [impl Iterator<Item = SharedPage>; 2]) {
        let stack = self.sealed.load_stack();
        let iterate_pages = |is_deletion| {
            let changes = self.scan_changes(&stack, &[], &[]);
            let mut changes =
                changes.filter(move |change| change.to_entry().is_none() == is_deletion).peekable();
            std::iter::from_fn(move || {
                let mut page = Page::default();
                while let Some(change) = changes.peek()
                    && page.try_push(change.get_key(), &[change.entry.get_value()])
                {
                    changes.next();
                }
                (!page.is_empty()).then(|| page.into())
            })
        };
        (stack.base.find_height(), [false, true].map(iterate_pages))
    }

    /// Returns the number and the size of the change sets of the blocks after `height`.
    pub fn measure_sets_after(&self, height: Height) -> (usize, u64) {
        let stack = self.sealed.load_stack();
        let sets = &stack.sets[..stack.sets.partition_point(|set| set.height > height)];
        (sets.len(), sets.iter().map(|set| set.byte_count).sum())
    }
}
