//! A persistent map of decoded rows by number, for the rows that most blocks read or change.
//!
//! Numbers are issued in sequence, so a radix tree is dense, and needs one cache line per level.

use std::ops::Deref;
use std::sync::Arc;

use super::Digest;

const LEVEL_BITS: u32 = 4;
const FANOUT: usize = 1 << LEVEL_BITS;

pub trait Row: Clone {
    fn get_id(&self) -> u64;
    /// Covers the ID and all other contents.
    fn compute_digest(&self) -> Digest;

    fn into_shared(self) -> SharedRow<Self> {
        Arc::new(DigestedRow { digest: self.compute_digest(), id: self.get_id(), row: self })
    }
}

pub type SharedRow<R> = Arc<DigestedRow<R>>;

/// The layout puts all that a table reads beside the reference count.
#[derive(Clone)]
#[repr(C)]
pub struct DigestedRow<R> {
    digest: Digest,
    id: u64,
    pub row: R,
}

impl<R> Deref for DigestedRow<R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.row
    }
}

#[derive(Clone)]
pub struct Table<R> {
    root: Option<Arc<Node<R>>>,
    /// The bits of an ID that the levels below the root consume.
    root_shift: u32,
    row_count: usize,
    digest: Digest,
}

/// Never empty.
#[derive(Clone)]
enum Node<R> {
    Branch([Option<Arc<Node<R>>>; FANOUT]),
    Leaf([Option<SharedRow<R>>; FANOUT]),
}

fn get_slot_index(id: u64, shift: u32) -> usize {
    (id >> shift) as usize % FANOUT
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        Self { root: None, root_shift: 0, row_count: 0, digest: 0 }
    }
}

impl<R: Row> Table<R> {
    pub fn len(&self) -> usize {
        self.row_count
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_row(&self, id: u64) -> Option<&SharedRow<R>> {
        let (mut node, mut shift) =
            (self.root.as_ref().filter(|_| self.spans_id(id))?, self.root_shift);
        loop {
            match node.as_ref() {
                Node::Branch(children) => node = children[get_slot_index(id, shift)].as_ref()?,
                Node::Leaf(rows) => return rows[get_slot_index(id, 0)].as_ref(),
            }
            shift -= LEVEL_BITS;
        }
    }

    /// Yields the rows by ascending ID.
    pub fn iterate_rows(&self) -> impl Iterator<Item = &R> {
        self.iterate_rows_from(0)
    }

    /// Yields the rows whose ID is at least `start`, by ascending ID.
    pub fn iterate_rows_from(&self, start: u64) -> impl Iterator<Item = &R> {
        // Each node has its shift, and the part of `start` that still applies to it.
        let root = self.root.as_ref().filter(|_| self.spans_id(start));
        let mut stack = Vec::from_iter(root.map(|node| (node, self.root_shift, start)));
        let leaves = std::iter::from_fn(move || {
            loop {
                let (node, shift, start) = stack.pop()?;
                let first = get_slot_index(start, shift);
                match node.as_ref() {
                    Node::Branch(children) => {
                        stack.extend((first..FANOUT).rev().filter_map(|index| {
                            let start = if index == first { start } else { 0 };
                            Some((children[index].as_ref()?, shift - LEVEL_BITS, start))
                        }))
                    }
                    Node::Leaf(rows) => return Some(rows[first..].iter().flatten()),
                }
            }
        });
        leaves.flatten().map(|shared| &shared.row)
    }

    pub fn insert_row(&mut self, row: SharedRow<R>) {
        self.update_slot(row.id, |slot| *slot = Some(row));
    }

    /// Returns the changed row. Panics if there is none with `id`.
    pub fn update_row(&mut self, id: u64, update: impl FnOnce(&mut R)) -> SharedRow<R> {
        self.update_slot(id, |slot| {
            let shared = slot.as_mut().expect("the caller found the row");
            let DigestedRow { digest, row, .. } = Arc::make_mut(shared);
            update(row);
            *digest = row.compute_digest();
            shared.clone()
        })
    }

    pub fn remove_row(&mut self, id: u64) -> Option<SharedRow<R>> {
        self.update_slot(id, Option::take)
    }

    /// Calls `visit` with each row that `successor` does not share.
    pub fn visit_replaced_rows(&self, successor: &Self, mut visit: impl FnMut(&SharedRow<R>)) {
        // Each node has the node of `successor` for the same IDs, if that is known.
        let other_root =
            successor.root.as_ref().filter(|_| successor.root_shift == self.root_shift);
        let mut stack = Vec::from_iter(self.root.as_ref().map(|root| (root, other_root)));
        while let Some((node, other)) = stack.pop() {
            match node.as_ref() {
                _ if other.is_some_and(|other| Arc::ptr_eq(node, other)) => {}
                Node::Branch(children) => {
                    let find_other = |index: usize| match other?.as_ref() {
                        Node::Branch(children) => children[index].as_ref(),
                        Node::Leaf(_) => None,
                    };
                    let pair = |index: usize| Some((children[index].as_ref()?, find_other(index)));
                    stack.extend((0..FANOUT).filter_map(pair));
                }
                Node::Leaf(rows) => {
                    let is_replaced = |row: &&SharedRow<R>| !successor.contains_row(row);
                    rows.iter().flatten().filter(is_replaced).for_each(&mut visit);
                }
            }
        }
    }

    /// Compares by identity.
    pub fn contains_row(&self, row: &SharedRow<R>) -> bool {
        self.get_row(row.id).is_some_and(|it| Arc::ptr_eq(it, row))
    }

    fn spans_id(&self, id: u64) -> bool {
        id >> self.root_shift < FANOUT as u64
    }

    fn update_slot<T>(
        &mut self,
        id: u64,
        update: impl FnOnce(&mut Option<SharedRow<R>>) -> T,
    ) -> T {
        while !self.spans_id(id) {
            self.root_shift += LEVEL_BITS;
            if self.root.is_some() {
                self.root = Some(Arc::new(Node::Branch(std::array::from_fn(|_| self.root.take()))));
            }
        }
        update_subtree(&mut self.root, self.root_shift, id, |slot| {
            let get_totals =
                |slot: &Option<SharedRow<R>>| slot.as_ref().map_or((0, 0), |row| (1, row.digest));
            let (old_count, old_digest) = get_totals(slot);
            let result = update(slot);
            let (new_count, new_digest) = get_totals(slot);
            self.row_count = self.row_count - old_count + new_count;
            self.digest = self.digest.wrapping_sub(old_digest).wrapping_add(new_digest);
            result
        })
    }
}

fn update_subtree<R: Clone, T>(
    link: &mut Option<Arc<Node<R>>>,
    shift: u32,
    id: u64,
    update: impl FnOnce(&mut Option<SharedRow<R>>) -> T,
) -> T {
    let node = link.get_or_insert_with(|| {
        Arc::new(match shift {
            0 => Node::Leaf(Default::default()),
            _ => Node::Branch(Default::default()),
        })
    });
    let index = get_slot_index(id, shift);
    let (result, is_empty) = match Arc::make_mut(node) {
        Node::Branch(children) => {
            let result = update_subtree(&mut children[index], shift - LEVEL_BITS, id, update);
            (result, children.iter().all(Option::is_none))
        }
        Node::Leaf(rows) => (update(&mut rows[index]), rows.iter().all(Option::is_none)),
    };
    link.take_if(|_| is_empty);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Row for u64 {
        fn get_id(&self) -> u64 {
            *self
        }

        fn compute_digest(&self) -> Digest {
            Digest::from(*self) + 1
        }
    }

    #[test]
    fn visits_the_rows_that_a_successor_has_replaced_or_removed() {
        let mut table = Table::default();
        (0..1000).for_each(|id: u64| table.insert_row(id.into_shared()));
        // The second ID adds levels to the tree.
        for new_id in [1000, 1 << 40] {
            let (mut successor, mut ids) = (table.clone(), Vec::new());
            successor.insert_row(new_id.into_shared());
            successor.update_row(17, |_| {});
            successor.remove_row(999);
            table.visit_replaced_rows(&successor, |shared| ids.push(shared.row));
            ids.sort_unstable();
            assert_eq!(ids, [17, 999]);
        }
    }

    #[test]
    fn holds_any_id_in_order_and_frees_empty_nodes() {
        let ids = [0, 15, 16, 4095, 1 << 40, u64::MAX];
        let mut table = Table::default();
        for id in ids {
            assert!(table.get_row(id).is_none());
            table.insert_row(id.into_shared());
        }
        let original = table.clone();
        assert!(ids.iter().all(|&id| table.remove_row(id).is_some_and(|shared| shared.row == id)));
        assert_eq!((table.root.is_none(), table.len(), table.get_digest()), (true, 0, 0));
        for start in [0, 1, 16, 17, 4096, u64::MAX] {
            assert!(original.iterate_rows_from(start).eq(ids.iter().filter(|&&id| id >= start)));
        }
    }
}
