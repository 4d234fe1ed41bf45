//! A context tree: a decision tree over features, with a static frequency table in each leaf.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::range_coder::{PROBABILITY_BITS, RangeDecoder, RangeEncoder};

/// Ends each leaf's table, and continues with the table of all symbols.
pub(crate) const ESCAPE: u8 = u8::MAX;
pub(crate) const MAX_DEPTH: usize = 16;
/// Marks a child that is an index into `Tree::entries`, and not into `Tree::branches`.
const LEAF_FLAG: u32 = 1 << 31;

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
}

struct Branch {
    low: i64,
    width: u64,
    feature: u16,
    children: [u32; 2],
}

#[derive(Clone, Copy)]
struct Entry {
    /// The cumulative frequency, which is the total in a table's last entry.
    end: u16,
    symbol: u8,
}

pub(crate) struct Tree {
    root: u32,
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
        let mut tree = Self { root: 0, branches: Vec::new(), entries: Vec::new() };
        tree.append_table((0..ESCAPE).zip(weights.iter().copied()));
        let mut nodes = nodes.iter();
        tree.root = tree.append_subtree(&mut nodes, weights.len(), 0)?;
        let is_in_range = |branch: &Branch| usize::from(branch.feature) < feature_count;
        (nodes.next().is_none() && tree.branches.iter().all(is_in_range)).then_some(tree)
    }

    fn append_subtree(
        &mut self,
        nodes: &mut std::slice::Iter<'_, Node>,
        symbol_count: usize,
        depth: usize,
    ) -> Option<u32> {
        let (feature, low, width) = match *nodes.next().filter(|_| depth <= MAX_DEPTH)? {
            Node::AtMost { feature, high } => (feature, i64::MIN, high.abs_diff(i64::MIN)),
            Node::Within { feature, low, width } => (feature, low, width),
            Node::Leaf(ref pairs) => {
                let (pairs @ [symbols @ .., [ESCAPE, _]], []) = pairs.as_chunks() else {
                    return None;
                };
                let is_known = |&[symbol, _]: &[u8; 2]| usize::from(symbol) < symbol_count;
                if symbols.len() > symbol_count || !symbols.iter().all(is_known) {
                    return None;
                }
                let start = self.entries.len() as u32;
                self.append_table(pairs.iter().map(|&[symbol, weight]| (symbol, weight)));
                return Some(start | LEAF_FLAG);
            }
        };
        let index = self.branches.len();
        self.branches.push(Branch { low, width, feature, children: [0; 2] });
        for side in 0..2 {
            self.branches[index].children[side] =
                self.append_subtree(nodes, symbol_count, depth + 1)?;
        }
        Some(index as u32)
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

    #[inline(always)]
    fn find_table(&self, features: &[i64]) -> &[Entry] {
        let mut child = self.root;
        while child & LEAF_FLAG == 0 {
            let Branch { low, width, feature, ref children } = self.branches[child as usize];
            let is_outside = features[usize::from(feature)].wrapping_sub(low) as u64 > width;
            child = std::hint::select_unpredictable(is_outside, children[1], children[0]);
        }
        &self.entries[(child & !LEAF_FLAG) as usize..]
    }

    #[inline(always)]
    pub fn encode_symbol(&self, encoder: &mut RangeEncoder<'_>, features: &[i64], symbol: u8) {
        if encode_entry(encoder, self.find_table(features), symbol) == ESCAPE {
            encode_entry(encoder, &self.entries, symbol);
        }
    }

    #[inline(always)]
    pub fn decode_symbol(&self, decoder: &mut RangeDecoder<'_>, features: &[i64]) -> u8 {
        match decode_entry(decoder, self.find_table(features)) {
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
    let mut start = 0;
    for entry in table {
        if decoder.is_below(entry.end) {
            decoder.consume_interval(start, entry.end);
            return entry.symbol;
        }
        start = entry.end;
    }
    unreachable!("a table ends with the total frequency")
}
