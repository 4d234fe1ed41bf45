//! The changes of the block in progress.

use std::sync::Arc;

use super::change_set::ChangeSet;
use super::write_buffer::WriteBuffer;
use crate::store::entry::PageHint;
use crate::store::{Digest, Entry, Page};

/// A clone is cheap. Its first change copies the buffer's index, and no page.
#[derive(Clone, Default)]
pub struct OpenChanges {
    /// Has only keys that can be UTF-8, and precedes `ordered`. Every block scans the other keys.
    buffer: Option<Arc<WriteBuffer>>,
    ordered: ChangeSet,
    /// If false, `ordered` has no key that the buffer could have.
    has_ordered_text: bool,
}

/// An empty `key` counts as text.
fn is_text(key: &[u8]) -> bool {
    key.first().is_none_or(|&byte| byte < super::scan::TEXT_END)
}

impl OpenChanges {
    pub fn is_empty(&self) -> bool {
        self.buffer.is_none() && self.ordered.count_keys() == 0
    }

    /// Returns `None` if the block has not changed `key`, and `Some(None)` if it has deleted it.
    #[inline]
    pub fn find_change(&self, hint: &mut PageHint, key: &[u8]) -> Option<Option<Entry>> {
        if !is_text(key) {
            return self.ordered.find_change(hint, key);
        }
        let change = self.buffer.as_ref().and_then(|buffer| buffer.find_change(key));
        change.or_else(|| self.has_ordered_text.then(|| self.ordered.find_change(hint, key))?)
    }

    /// The value is the concatenation of `value_parts`. Returns the new entry's digest, or else 0.
    pub fn insert_change(&mut self, key: &[u8], value_parts: Option<&[&[u8]]>) -> Digest {
        if is_text(key) {
            return Arc::make_mut(self.buffer.get_or_insert_default())
                .insert_change(key, value_parts);
        }
        let value = value_parts.map(<[_]>::concat);
        self.ordered.insert_changes([(key, value.as_deref())].into_iter());
        value.map_or(0, |value| Page::from_entry(key, &value).compute_digest())
    }

    /// Empties the buffer, which each scan of text would otherwise sort again.
    pub fn order_changes(&mut self) {
        if let Some(buffer) = self.buffer.take() {
            buffer.apply_to_set(&mut self.ordered);
            self.has_ordered_text = true;
        }
    }

    /// Returns sets with all changes from `start` on, the newest first.
    pub fn list_sets(&self, start: &[u8]) -> Vec<ChangeSet> {
        let buffer = self.buffer.as_ref().filter(|_| is_text(start));
        let sets = buffer.map(|buffer| buffer.to_change_set()).into_iter();
        sets.chain([self.ordered.clone()]).collect()
    }

    pub fn into_change_set(mut self) -> ChangeSet {
        self.order_changes();
        self.ordered
    }
}
