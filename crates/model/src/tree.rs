//! A context tree: a decision tree over features, with a static frequency table in each leaf.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::features::{Features, to_slot};
use crate::range_coder::{PROBABILITY_BITS, RangeDecoder, RangeEncoder};

/// Ends each leaf's table, and continues with the table of all symbols.
pub(crate) const ESCAPE: u8 = u8::MAX;
pub(crate) const MAX_DEPTH: usize = 16;
/// A link's `branch` if it leads to a leaf. A model is too small for that many branches.
const LEAF: u16 = u16::MAX;

/// A weight is logarithmic, with this many steps per factor of two.
pub(crate) const WEIGHT_STEPS: u8 = 8;

/// A stored tree lists its nodes in preorder. The subtree for which a test holds comes first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Node {
    AtMost {
        feature: u16,
        high: i64,
    },
    Within {
        feature: u16,
        low: i64,
        width: u64,
    },
    /// Pairs of a symbol and its weight, the last for `ESCAPE`. Likely symbols come first.
    Leaf(ByteBuf),
    /// Format 1 lacks it.
    HasBit {
        feature: u16,
        bit: u8,
    },
}

struct Branch {
    low: i64,
    width: u64,
    children: [Link; 2],
}

/// Leads to a branch or a leaf. Most symbols are their leaf's first, and need no further load.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Link {
    branch: u16,
    /// The feature that the branch tests, or the start of the leaf's table in `Tree::entries`.
    index: u16,
    /// Has an empty interval if it is `ESCAPE`. For a branch, its `symbol` is the number of bits by
    /// which the feature is shifted left.
    first: Entry,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The cumulative frequency, which is the total in a table's last entry.
    end: u16,
    symbol: u8,
}

pub(crate) struct Tree {
    root: Link,
    branches: Vec<Branch>,
    /// The table of all symbols, and then those of the leaves.
    entries: Vec<Entry>,
}

impl Tree {
    /// `weights` has one element per symbol. Returns `None` if the tree is not valid.
    pub fn from_nodes(nodes: &[Node], weights: &[u8], feature_count: usize) -> Option<Self> {
        if !(1..=usize::from(ESCAPE)).contains(&weights.len()) {
            return None;
        }
        let mut tree = Self { root: Link::default(), branches: Vec::new(), entries: Vec::new() };
        tree.append_table((0..ESCAPE).zip(weights.iter().copied()));
        let mut nodes = nodes.iter();
        tree.root = tree.append_subtree(&mut nodes, weights.len(), 0)?;
        let is_in_range = tree.list_features().all(|feature| feature < feature_count);
        (nodes.next().is_none() && is_in_range).then_some(tree)
    }

    fn append_subtree(
        &mut self,
        nodes: &mut std::slice::Iter<'_, Node>,
        symbol_count: usize,
        depth: usize,
    ) -> Option<Link> {
        let (feature, shift, low, width) = match *nodes.next().filter(|_| depth <= MAX_DEPTH)? {
            Node::AtMost { feature, high } => (feature, 0, i64::MIN, high.abs_diff(i64::MIN)),
            Node::Within { feature, low, width } => (feature, 0, low, width),
            Node::HasBit { feature, bit } => {
                (feature, 63u8.checked_sub(bit)?, i64::MIN, i64::MAX as u64)
            }
            Node::Leaf(ref pairs) => {
                let (pairs @ [symbols @ .., [ESCAPE, _]], []) = pairs.as_chunks() else {
                    return None;
                };
                let is_known = |&[symbol, _]: &[u8; 2]| usize::from(symbol) < symbol_count;
                if symbols.len() > symbol_count || !symbols.iter().all(is_known) {
                    return None;
                }
                let start = self.entries.len();
                self.append_table(pairs.iter().map(|&[symbol, weight]| (symbol, weight)));
                let Entry { end, symbol } = self.entries[start];
                let first = Entry { end: if symbol == ESCAPE { 0 } else { end }, symbol };
                return Some(Link { branch: LEAF, index: start.try_into().ok()?, first });
            }
        };
        let index = self.branches.len();
        self.branches.push(Branch { low, width, children: Default::default() });
        for side in 0..2 {
            self.branches[index].children[side] =
                self.append_subtree(nodes, symbol_count, depth + 1)?;
        }
        Some(Link { branch: index as u16, index: feature, first: Entry { end: 0, symbol: shift } })
    }

    /// Each symbol gets a frequency of at least 1.
    fn append_table(&mut self, pairs: impl ExactSizeIterator<Item = (u8, u8)> + Clone) {
        let to_linear =
            |weight: u8| u64::from(WEIGHT_STEPS + weight % WEIGHT_STEPS) << (weight / WEIGHT_STEPS);
        let total: u64 = pairs.clone().map(|(_, weight)| to_linear(weight)).sum();
        let divisible = (1 << PROBABILITY_BITS) - pairs.len() as u64;
        let mut sum = 0;
        self.entries.extend(pairs.zip(1..).map(|((symbol, weight), count)| {
            sum += to_linear(weight);
            Entry { end: (sum * divisible / total + count) as u16, symbol }
        }));
    }

    pub fn list_features(&self) -> impl Iterator<Item = usize> {
        let links = self.branches.iter().flat_map(|branch| branch.children).chain([self.root]);
        links.filter(|link| link.branch != LEAF).map(|link| link.index.into())
    }

    #[inline(always)]
    fn find_leaf(&self, features: &Features) -> Link {
        let mut link = &self.root;
        while let Some(branch) = self.branches.get(usize::from(link.branch)) {
            let value = features[to_slot(link.index.into())].wrapping_shl(link.first.symbol.into());
            if value.wrapping_sub(branch.low) as u64 <= branch.width {
                link = &branch.children[0];
            } else {
                // Keeps this a branch. A conditional move would make each level wait for the last.
                std::hint::black_box(());
                link = &branch.children[1];
            }
        }
        *link
    }

    #[inline(always)]
    fn get_table(&self, leaf: Link) -> &[Entry] {
        &self.entries[leaf.index.into()..]
    }

    #[inline(always)]
    pub fn encode_symbol(&self, encoder: &mut RangeEncoder<'_>, features: &Features, symbol: u8) {
        let leaf = self.find_leaf(features);
        if leaf.first.symbol == symbol {
            encoder.encode_interval(0, leaf.first.end);
        } else if encode_entry(encoder, self.get_table(leaf), symbol) == ESCAPE {
            encode_entry(encoder, &self.entries, symbol);
        }
    }

    #[inline(always)]
    pub fn decode_symbol(&self, decoder: &mut RangeDecoder<'_>, features: &Features) -> u8 {
        let leaf = self.find_leaf(features);
        if decoder.is_below(leaf.first.end) {
            decoder.consume_interval(0, leaf.first.end);
            return leaf.first.symbol;
        }
        match decode_entry(decoder, self.get_table(leaf)) {
            ESCAPE => decode_entry(decoder, &self.entries),
            symbol => symbol,
        }
    }
}

/// Returns `symbol`, or `ESCAPE` if the table lacks it.
#[inline(always)]
fn encode_entry(encoder: &mut RangeEncoder<'_>, table: &[Entry], symbol: u8) -> u8 {
    let mut start = 0;
    for entry in table {
        if entry.symbol == symbol || entry.symbol == ESCAPE {
            encoder.encode_interval(start, entry.end);
            return entry.symbol;
        }
        start = entry.end;
    }
    unreachable!("a table has all symbols, or ends with ESCAPE")
}

#[inline(always)]
fn decode_entry(decoder: &mut RangeDecoder<'_>, table: &[Entry]) -> u8 {
    let (frequency, mut start) = (decoder.find_frequency(), 0);
    for entry in table {
        if frequency < entry.end {
            decoder.consume_interval(start, entry.end);
            return entry.symbol;
        }
        start = entry.end;
    }
    unreachable!("a table ends with the total frequency")
}
