//! A copy-on-write B+ tree whose nodes are pages.

use std::hint::{black_box, select_unpredictable};
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::Page;

/// Only a root can be empty, and it is then a leaf.
#[derive(Clone, Default)]
pub struct Node {
    /// A leaf's entries, or in a branch the lower bound of each child. The first bound is not
    /// searched: it only reports the branch's own bound to its parent after a split.
    page: Page,
    /// Empty in a leaf.
    children: Vec<Arc<Node>>,
}

impl Node {
    /// `pages` are in ascending order and not empty.
    pub fn build_tree(pages: Vec<Page>) -> Arc<Self> {
        let mut level: Vec<_> = pages.into_iter().map(Self::create_leaf).collect();
        while level.len() > 1 {
            let mut parents: Vec<Self> = Vec::new();
            for child in level {
                let bound = child.page.get_key(0);
                while !parents.last_mut().is_some_and(|last| last.page.try_push(bound, &[])) {
                    parents.push(Self::default());
                }
                parents.last_mut().expect("it took the bound").children.push(Arc::new(child));
            }
            level = parents;
        }
        Arc::new(level.pop().unwrap_or_default())
    }

    pub fn create_leaf(page: Page) -> Self {
        Self { page, children: Vec::new() }
    }

    #[inline]
    pub fn get_page(&self) -> &Page {
        &self.page
    }

    /// This node is a leaf, and in no tree.
    pub fn get_page_mut(&mut self) -> &mut Page {
        &mut self.page
    }

    /// Returns the leaf in which `key` is or belongs.
    pub fn find_leaf<'a>(self: &'a Arc<Self>, key: &[u8]) -> &'a Arc<Self> {
        let mut node = self;
        while !node.is_leaf() {
            node = &node.children[node.find_child(key)];
        }
        node
    }

    /// Loads what a lookup of each key reads into the processor's cache. The searches advance in
    /// lockstep, and each step first loads for all of them, so that their cache misses overlap.
    pub fn prefetch_leaves(&self, keys: &[&[u8]]) {
        let mut searches =
            SmallVec::<[_; 64]>::from_iter(keys.iter().map(|&key| (key, self, 0..0)));
        while let Some((_, first, _)) = searches.first() {
            let is_leaf = first.is_leaf();
            black_box(searches.iter().fold(0, |bits, (_, node, _)| bits | node.page.len()));
            black_box(
                searches.iter().fold(0, |bits, (_, node, _)| bits | node.page.load_offsets()),
            );
            for (_, node, range) in &mut searches {
                *range = usize::from(!is_leaf)..node.page.len();
            }
            while searches.iter().any(|(_, _, range)| !Range::is_empty(range)) {
                let open = searches.iter().filter(|(_, _, range)| !Range::is_empty(range));
                black_box(open.fold(0, |bits, (_, node, range)| {
                    bits | node.page.load_key(range.start.midpoint(range.end))
                }));
                for (key, node, range) in searches.iter_mut().filter(|search| !search.2.is_empty())
                {
                    let middle = range.start.midpoint(range.end);
                    let is_after = node.page.get_key(middle) <= *key;
                    *range =
                        select_unpredictable(is_after, middle + 1..range.end, range.start..middle);
                }
            }
            if is_leaf {
                return;
            }
            for (_, node, range) in &mut searches {
                *node = &node.children[range.start - 1];
            }
        }
    }

    /// Yields the leaves from the one in which `start` belongs.
    pub fn iterate_leaves<'a>(
        self: &'a Arc<Self>,
        start: &[u8],
    ) -> impl Iterator<Item = &'a Arc<Self>> + use<'a> {
        let mut siblings = SmallVec::<[std::slice::Iter<'a, Arc<Self>>; 8]>::new();
        let mut node = self;
        while !node.is_leaf() {
            let index = node.find_child(start);
            siblings.push(node.children[index + 1..].iter());
            node = &node.children[index];
        }
        std::iter::once(node).chain(std::iter::from_fn(move || {
            loop {
                match siblings.last_mut()?.next() {
                    Some(node) if node.is_leaf() => return Some(node),
                    Some(node) => siblings.push(node.children.iter()),
                    None => drop(siblings.pop()),
                }
            }
        }))
    }

    /// Lets `update` change the leaf in which `key` belongs, and then rebalances.
    pub fn update_page(root: &mut Arc<Self>, key: &[u8], update: impl FnOnce(&mut Page)) {
        Arc::make_mut(root).update_subtree(key, update);
        while root.page.is_overfull() {
            let mut parent = Self::default();
            parent.insert_child(0, std::mem::take(Arc::make_mut(root)));
            parent.split_child(0);
            *root = Arc::new(parent);
        }
        while let [only_child] = &root.children[..] {
            *root = only_child.clone();
        }
    }

    /// Calls `visit` with each node that the tree `successor` does not share.
    pub fn visit_replaced_nodes(&self, successor: &Self, visit: &mut impl FnMut(&Self)) {
        let counterpart = successor.find_counterpart(self);
        if counterpart.is_some_and(|it| std::ptr::eq(it, self)) {
            return;
        }
        visit(self);
        let shared = counterpart.map_or(&[][..], |it| &it.children);
        for child in &self.children {
            if !shared.iter().any(|it| Arc::ptr_eq(it, child)) {
                child.visit_replaced_nodes(successor, visit);
            }
        }
    }

    pub fn contains_node(&self, node: &Self) -> bool {
        self.find_counterpart(node).is_some_and(|it| std::ptr::eq(it, node))
    }

    pub fn count_bytes(&self) -> u64 {
        (self.page.count_bytes() + size_of_val(&self.children[..])) as u64
    }

    /// Returns the node of this tree that has the level of `node`, and covers its first key.
    fn find_counterpart(&self, node: &Self) -> Option<&Self> {
        let (mut leaf, mut level) = (node, 0);
        while let Some(child) = leaf.children.first() {
            (leaf, level) = (child, level + 1);
        }
        let key = if leaf.page.is_empty() { &[] } else { leaf.page.get_key(0) };
        let path: SmallVec<[&Self; 8]> = std::iter::successors(Some(self), |parent| {
            (!parent.is_leaf()).then(|| &*parent.children[parent.find_child(key)])
        })
        .collect();
        path.into_iter().nth_back(level)
    }

    fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    fn find_child(&self, key: &[u8]) -> usize {
        self.page.find_key_from(1, key).unwrap_or_else(|next| next - 1)
    }

    fn update_subtree(&mut self, key: &[u8], update: impl FnOnce(&mut Page)) {
        if self.is_leaf() {
            return update(&mut self.page);
        }
        let index = self.find_child(key);
        let child = Arc::make_mut(&mut self.children[index]);
        child.update_subtree(key, update);
        if child.page.is_overfull() {
            self.split_child(index);
        } else if child.page.is_empty() {
            self.remove_child(index);
        } else if child.is_leaf()
            && child.page.is_sparse()
            && index > 0
            && self.children[index - 1].page.is_sparse()
        {
            // Leaves hold nearly all of the memory, so branches are left to become empty.
            let child = self.remove_child(index);
            Arc::make_mut(&mut self.children[index - 1]).page.append_page(&child.page);
        }
    }

    /// A large value can leave one half overfull, so this recurses.
    fn split_child(&mut self, index: usize) {
        while self.children[index].page.is_overfull() {
            let child = Arc::make_mut(&mut self.children[index]);
            let middle = child.page.find_middle();
            let children = child.children.split_off(middle.min(child.children.len()));
            let upper = Self { page: child.page.split_off(middle), children };
            self.insert_child(index + 1, upper);
            self.split_child(index + 1);
        }
    }

    fn insert_child(&mut self, index: usize, child: Self) {
        self.page.open_entry(index);
        self.page.set_entry(index, child.page.get_key(0), &[]);
        self.children.insert(index, Arc::new(child));
    }

    fn remove_child(&mut self, index: usize) -> Arc<Self> {
        self.page.remove_entry(index);
        self.children.remove(index)
    }
}
