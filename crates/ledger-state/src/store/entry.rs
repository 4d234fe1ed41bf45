//! Handles that own what they refer to, so that a read borrows from no particular kind of store.

use std::ops::Deref;
use std::sync::Arc;

use super::Page;
use super::tree::Node;

/// An immutable page. A clone is a reference count.
#[derive(Clone)]
pub struct SharedPage(pub(super) Arc<Node>);

impl From<Page> for SharedPage {
    fn from(page: Page) -> Self {
        Self(Arc::new(Node::create_leaf(page)))
    }
}

impl Deref for SharedPage {
    type Target = Page;

    #[inline]
    fn deref(&self) -> &Page {
        self.0.get_page()
    }
}

impl SharedPage {
    /// Copies the page first if it has another owner.
    #[inline]
    pub(super) fn make_mut(&mut self) -> &mut Page {
        Arc::make_mut(&mut self.0).get_page_mut()
    }

    /// Compares by identity.
    pub(super) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// A key with its value. It keeps its page allocated, and so is for the duration of one request.
#[derive(Clone)]
pub struct Entry {
    pub(super) page: SharedPage,
    pub(super) index: usize,
}

impl Entry {
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.page.get_key(self.index)
    }

    #[inline]
    pub fn get_value(&self) -> &[u8] {
        self.page.get_entry(self.index).1
    }
}

/// The page of the previous lookup, which usually also has the next of a run of adjacent keys.
#[derive(Default)]
pub(super) struct PageHint {
    page: Option<SharedPage>,
    next_index: usize,
}

impl PageHint {
    /// Calls `find_page` unless `key` belongs in the previous page.
    #[inline]
    pub fn find_entry(
        &mut self,
        key: &[u8],
        find_page: impl FnOnce() -> SharedPage,
    ) -> Option<Entry> {
        let near = self.page.as_ref().and_then(|page| page.find_covered_key(self.next_index, key));
        let position = near.unwrap_or_else(|| self.page.insert(find_page()).find_key(key));
        self.next_index = position.map_or_else(|index| index, |index| index + 1);
        Some(Entry { index: position.ok()?, page: self.page.clone()? })
    }
}
