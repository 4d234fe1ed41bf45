//! Ordered iteration over change sets and their base.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use super::change_set::ChangeSet;
use super::record_store::{
    MAX_RANGE_DELETIONS, RangePart, RecordStore, StoreChange, compute_next_key, expect_read,
};
use crate::store::{ByteMap, Entry, Page, SharedPage};

/// A scan reads one page first, since most are short, and then twice as many each time up to this.
pub const MAX_READ_PAGES: usize = 256;

/// No UTF-8 has this byte or a greater one.
pub const TEXT_END: u8 = 0xf8;

/// Returns the least key that is greater than all with `prefix`, or than all UTF-8 if that is empty.
pub fn compute_prefix_end(prefix: &[u8]) -> Arc<[u8]> {
    match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(index) => [&prefix[..index], &[prefix[index] + 1]].concat().into(),
        None => [TEXT_END].into(),
    }
}

/// A position in one store.
struct Scan {
    store: Arc<dyn RecordStore>,
    /// The scan may omit the keys from here on.
    end: Option<Arc<[u8]>>,
    change: StoreChange,
    later_pages: std::vec::IntoIter<SharedPage>,
    /// Follows `later_pages`.
    last_deleted_key: Option<Vec<u8>>,
    read_page_count: usize,
}

fn create_deletion_run(last_key: &[u8]) -> StoreChange {
    StoreChange { deletion_count: MAX_RANGE_DELETIONS, ..StoreChange::new(last_key, None) }
}

impl Scan {
    /// Returns `None` if no key is at least `start`.
    fn start(
        store: Arc<dyn RecordStore>,
        start: &[u8],
        end: Option<Arc<[u8]>>,
        read_page_count: usize,
    ) -> Option<Self> {
        let RangePart { pages, mut last_deleted_key } = expect_read(match &end {
            Some(end) => store.read_range(start, end, read_page_count),
            None => store.read_pages(start, read_page_count).map(RangePart::from),
        });
        let mut later_pages = pages.into_iter();
        let change = match later_pages.next() {
            Some(page) => {
                let (Ok(index) | Err(index)) = page.find_key(start);
                Entry { page, index }.into()
            }
            None => create_deletion_run(&last_deleted_key.take()?),
        };
        Some(Self { store, end, change, later_pages, last_deleted_key, read_page_count })
    }

    /// Returns false at the end, after which the position is invalid.
    fn advance(&mut self) -> bool {
        let entry = &mut self.change.entry;
        entry.index += 1;
        if entry.index < entry.page.len() {
            return true;
        }
        if let Some(page) = self.later_pages.next() {
            *entry = Entry { page, index: 0 };
            return true;
        }
        if let Some(key) = self.last_deleted_key.take() {
            self.change = create_deletion_run(&key);
            return true;
        }
        let start = compute_next_key(entry.page.get_last_key());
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
        (other.scan.change.get_key(), other.age).cmp(&(self.scan.change.get_key(), self.age))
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
        self.0.peek().map(|first| first.scan.change.get_key())
    }

    /// Yields these changes, and the other entries of `base` from `start` on, where they begin too.
    /// It may omit those of `base` from `end` on.
    pub fn apply_to_store(
        mut self,
        base: Arc<dyn RecordStore>,
        start: &[u8],
        end: Arc<[u8]>,
    ) -> impl Iterator<Item = StoreChange> + use<> {
        let (mut base, mut is_consumed) = (Scan::start(base, start, Some(end), 1), false);
        std::iter::from_fn(move || {
            // A scan advances only on demand, because that can read from a disk.
            base.take_if(|scan| std::mem::take(&mut is_consumed) && !scan.advance());
            let Some(Scan { change, .. }) = &base else { return self.next() };
            let order = self.peek_key().map_or(Ordering::Greater, |key| key.cmp(change.get_key()));
            is_consumed = order.is_ge();
            if order.is_gt() { Some(change.clone()) } else { self.next() }
        })
    }

    /// Returns the entries from `start` to the last key of `pages`, which are a result of
    /// `read_pages`, with these changes. Without `pages` there is no end. Unchanged pages are shared.
    pub fn apply_to_pages(mut self, pages: &[SharedPage], start: &[u8]) -> Vec<SharedPage> {
        let (mut output, mut open_page) = (Vec::new(), Page::default());
        let push_entry = |output: &mut Vec<_>, open_page: &mut Page, key: &_, value: Option<&_>| {
            while let Some(value) = value
                && !open_page.try_push(key, &[value])
            {
                output.push(std::mem::take(open_page).into());
            }
        };
        for page in pages {
            let (Ok(first_index) | Err(first_index)) = page.find_key(start);
            if first_index == 0 && self.peek_key().is_none_or(|key| page.get_last_key() < key) {
                output.extend([std::mem::take(&mut open_page).into(), page.clone()]);
                continue;
            }
            for (key, value) in (first_index..page.len()).map(|index| page.get_entry(index)) {
                let mut value = Some(value);
                while self.peek_key().is_some_and(|changed_key| changed_key <= key)
                    && let Some(change) = self.next()
                {
                    value.take_if(|_| change.get_key() == key);
                    push_entry(&mut output, &mut open_page, change.get_key(), change.get_value());
                }
                push_entry(&mut output, &mut open_page, key, value);
            }
        }
        while pages.is_empty()
            && let Some(change) = self.next()
        {
            push_entry(&mut output, &mut open_page, change.get_key(), change.get_value());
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
            StoreChange { deletion_count: first.is_deletion.into(), ..first.scan.change.clone() };
        while let Some(mut first) = self.0.peek_mut()
            && first.scan.change.get_key() == change.get_key()
        {
            if !first.scan.advance() {
                PeekMut::pop(first);
            }
        }
        Some(change)
    }
}
