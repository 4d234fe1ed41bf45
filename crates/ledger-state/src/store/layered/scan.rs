//! Ordered iteration over change sets and their base.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use super::change_set::ChangeSet;
use super::record_store::{RecordStore, StoreChange, expect_read, read_range_pages};
use crate::store::{ByteMap, Entry, Page, SharedPage};

/// A scan reads one page first, since most are short, and then twice as many each time up to this.
pub const MAX_READ_PAGES: usize = 256;

/// Returns the least key that is greater than `key`.
pub fn compute_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// Returns the least key that is greater than all with `prefix`, or than all UTF-8 if that is empty.
pub fn compute_prefix_end(prefix: &[u8]) -> Arc<[u8]> {
    match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(index) => [&prefix[..index], &[prefix[index] + 1]].concat().into(),
        None => [0xf8].into(),
    }
}

/// A position in one store.
struct Scan {
    store: Arc<dyn RecordStore>,
    /// The scan may omit the keys from here on.
    end: Option<Arc<[u8]>>,
    entry: Entry,
    later_pages: std::vec::IntoIter<SharedPage>,
    read_page_count: usize,
}

impl Scan {
    /// Returns `None` if no key is at least `start`.
    fn start(
        store: Arc<dyn RecordStore>,
        start: &[u8],
        end: Option<Arc<[u8]>>,
        read_page_count: usize,
    ) -> Option<Self> {
        let pages = match &end {
            Some(end) => read_range_pages(&*store, start, end, read_page_count),
            None => store.read_pages(start, read_page_count),
        };
        let mut later_pages = expect_read(pages).into_iter();
        let page = later_pages.next()?;
        let (Ok(index) | Err(index)) = page.find_key(start);
        Some(Self { store, end, entry: Entry { page, index }, later_pages, read_page_count })
    }

    /// Returns false at the end, after which the position is invalid.
    fn advance(&mut self) -> bool {
        self.entry.index += 1;
        if self.entry.index < self.entry.page.len() {
            return true;
        }
        if let Some(page) = self.later_pages.next() {
            self.entry = Entry { page, index: 0 };
            return true;
        }
        let start = compute_next_key(self.entry.page.get_last_key());
        let page_count = (2 * self.read_page_count).min(MAX_READ_PAGES);
        Self::start(self.store.clone(), &start, self.end.take(), page_count)
            .map(|scan| *self = scan)
            .is_some()
    }
}

/// The greatest one has the least key, and the newest change of it.
struct ChangeScan {
    scan: Scan,
    /// 0 for the newest set.
    age: usize,
    is_deletion: bool,
}

impl Ord for ChangeScan {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.scan.entry.get_key(), other.age).cmp(&(self.scan.entry.get_key(), self.age))
    }
}

impl PartialOrd for ChangeScan {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ChangeScan {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ChangeScan {}

/// Yields the newest change of each key, by ascending key.
pub struct Changes(BinaryHeap<ChangeScan>);

impl Changes {
    /// `sets` are by descending height.
    pub fn new<'a>(sets: impl Iterator<Item = &'a ChangeSet>, start: &[u8]) -> Self {
        let start_scan = |age, map: &ByteMap, is_deletion| {
            let store = (map.len() > 0).then(|| Arc::new(map.clone()))?;
            Some(ChangeScan { scan: Scan::start(store, start, None, 1)?, age, is_deletion })
        };
        let scans = sets.enumerate().flat_map(|(age, set)| {
            [start_scan(age, &set.values, false), start_scan(age, &set.deletions, true)]
        });
        Self(scans.flatten().collect())
    }

    #[inline]
    fn peek_key(&self) -> Option<&[u8]> {
        self.0.peek().map(|first| first.scan.entry.get_key())
    }

    /// Returns what comes next in the union with a base whose next entry is `base`, and whether that
    /// entry is consumed.
    #[inline]
    fn merge_next(&mut self, base: Option<&Entry>) -> Option<(StoreChange, bool)> {
        let order = match (self.peek_key(), base) {
            (Some(key), Some(base)) => key.cmp(base.get_key()),
            (None, Some(_)) => Ordering::Greater,
            (_, None) => Ordering::Less,
        };
        if order.is_gt() {
            return Some((StoreChange { entry: base?.clone(), is_deletion: false }, true));
        }
        Some((self.next()?, order.is_eq()))
    }

    /// Yields these changes, and the other entries of `base` from `start` on, where they begin too.
    /// It may omit those of `base` from `end` on.
    pub fn apply_to_store(
        mut self,
        base: Arc<dyn RecordStore>,
        start: &[u8],
        end: Arc<[u8]>,
    ) -> impl Iterator<Item = StoreChange> + use<> {
        let mut base = Scan::start(base, start, Some(end), 1);
        std::iter::from_fn(move || {
            let (change, is_consumed) = self.merge_next(base.as_ref().map(|scan| &scan.entry))?;
            base.take_if(|scan| is_consumed && !scan.advance());
            Some(change)
        })
    }

    /// Returns the entries from `start` to the last key of `pages`, which are a result of
    /// `read_pages`, with these changes. Without `pages` there is no end. Unchanged pages are shared.
    pub fn apply_to_pages(mut self, pages: &[SharedPage], start: &[u8]) -> Vec<SharedPage> {
        let (mut output, mut open_page) = (Vec::new(), Page::default());
        let push_entry = |output: &mut Vec<_>, open_page: &mut Page, change: StoreChange| {
            while let Some(value) = change.get_value()
                && !open_page.try_push(change.get_key(), &[value])
            {
                output.push(std::mem::take(open_page).into());
            }
        };
        for page in pages {
            let (Ok(index) | Err(index)) = page.find_key(start);
            if index == 0 && self.peek_key().is_none_or(|key| page.get_last_key() < key) {
                output.extend([std::mem::take(&mut open_page).into(), page.clone()]);
                continue;
            }
            let mut base = Entry { page: page.clone(), index };
            while base.index < page.len()
                && let Some((change, is_consumed)) = self.merge_next(Some(&base))
            {
                base.index += usize::from(is_consumed);
                push_entry(&mut output, &mut open_page, change);
            }
        }
        if pages.is_empty() {
            self.for_each(|change| push_entry(&mut output, &mut open_page, change));
        }
        output.push(open_page.into());
        output.retain(|page: &SharedPage| !page.is_empty());
        output
    }
}

impl Iterator for Changes {
    type Item = StoreChange;

    fn next(&mut self) -> Option<StoreChange> {
        let first = self.0.peek()?;
        let change =
            StoreChange { entry: first.scan.entry.clone(), is_deletion: first.is_deletion };
        while let Some(mut first) = self.0.peek_mut()
            && first.scan.entry.get_key() == change.get_key()
        {
            if !first.scan.advance() {
                PeekMut::pop(first);
            }
        }
        Some(change)
    }
}
