//! Learns a context tree by greedy splitting, and prunes the subtrees that cost more than they save.
//!
//! A tree's cost is the bits of its rows, plus prices for its size and for the decoder's time.

use std::sync::LazyLock;

use serde_bytes::ByteBuf;

use super::take_evenly;
use crate::tree::{ESCAPE, Node, WEIGHT_STEPS};

/// A feature is tested only at the bounds of this many groups of its values.
const GROUP_COUNT: usize = 32;
/// A feature with at most this many values, as a record's index often has, gets a group for each.
/// Otherwise a tree would tell records apart by values that drift.
const MAX_EXACT_GROUPS: usize = 128;
/// Each level costs the decoder a few nanoseconds per symbol.
const MAX_LEARNED_DEPTH: usize = 12;
/// What a leaf pays for each symbol in it, and a split for itself, so that neither fits noise.
const SYMBOL_BITS: f32 = 5.0;
const SPLIT_BITS: f32 = 40.0;
/// The price of one level for one row. Walking trees is about half of the decoder's time.
const LEVEL_BITS: f32 = 0.05;
/// A split is tried if it saves this fraction of its price, since its subtrees may save the rest.
const MIN_SPLIT_GAIN: f32 = 0.2;
/// Rows with this many bits each are expected to need one more level, and another per doubling.
const ONE_LEVEL_BITS: f32 = 0.02;
/// A leaf keeps at least this probability for the symbols that it has not seen.
const MIN_ESCAPE_PROBABILITY: f64 = 1.0 / 4096.0;

static SMALL_TERMS: LazyLock<[f32; 4096]> =
    LazyLock::new(|| std::array::from_fn(|count| count as f32 * (count.max(1) as f32).log2()));

/// Returns `count * log2(count)`.
#[inline]
fn compute_term(terms: &[f32; 4096], count: u32) -> f32 {
    terms.get(count as usize).copied().unwrap_or_else(|| count as f32 * (count as f32).log2())
}

/// Returns the bits that symbols with these `counts` need in all.
pub(super) fn compute_entropy(counts: &[usize]) -> f64 {
    let total = counts.iter().sum::<usize>() as f64;
    let used = counts.iter().filter(|&&count| count > 0);
    used.map(|&count| count as f64 * (total / count as f64).log2()).sum()
}

/// Adds the price of the levels that `row_count` rows with `bits` in all will probably need. That
/// favors splits which send many predictable rows to a leaf at once.
#[inline]
fn add_expected_levels(bits: f32, row_count: u32) -> f32 {
    let row_bits = bits.max(0.0) / row_count.max(1) as f32;
    bits + LEVEL_BITS * row_count as f32 * (1.0 + row_bits / ONE_LEVEL_BITS).log2()
}

/// Returns the weight for a symbol that occurred `count` times. One that never did gets a little.
pub(super) fn to_weight(count: f64) -> u8 {
    let linear = (count * 4.0).max(1.0);
    let exponent = linear.log2().floor();
    (f64::from(WEIGHT_STEPS) * (exponent + linear / exponent.exp2() - 1.0)).round() as u8
}

/// One feature's values in all rows.
pub(super) struct Column {
    feature: u16,
    /// The greatest value of each group. The last group is open.
    bounds: Vec<i64>,
    groups: Vec<u8>,
    /// If present, the values are this bit of the feature, inverted.
    bit: Option<u8>,
}

impl Column {
    /// Returns `None` if all values are equal. A frequent value gets a group of its own.
    pub fn from_values(feature: usize, values: impl Iterator<Item = i64>) -> Option<Self> {
        let values: Vec<_> = values.collect();
        // A whole stride would see only a few of the records of each sample.
        let mut sorted = take_evenly(&values, 4093);
        sorted.sort_unstable();
        let runs: Vec<_> = sorted.chunk_by(i64::eq).collect();
        let min_count =
            if runs.len() <= MAX_EXACT_GROUPS { 1 } else { sorted.len() / GROUP_COUNT + 1 };
        let (mut bounds, mut count) = (Vec::new(), 0);
        for pair in runs.windows(2) {
            count += pair[0].len();
            if count >= min_count || pair[1].len() >= min_count {
                // The gap between two values goes to the side that is not one exact value.
                bounds.push(if pair[0].len() >= min_count { pair[0][0] } else { pair[1][0] - 1 });
                count = 0;
            }
        }
        let find_group = |value| bounds.partition_point(|&bound| bound < value) as u8;
        let groups = values.into_iter().map(find_group).collect();
        (!bounds.is_empty()).then_some(Self { feature: feature as u16, bounds, groups, bit: None })
    }

    /// Returns `None` if `bit` is the same in all `masks`.
    pub fn from_bit(feature: usize, bit: u8, masks: &[i64]) -> Option<Self> {
        let groups: Vec<_> = masks.iter().map(|mask| (!mask >> bit & 1) as u8).collect();
        (groups.contains(&0) && groups.contains(&1)).then(|| Self {
            feature: feature as u16,
            bounds: vec![0],
            groups,
            bit: Some(bit),
        })
    }
}

/// Sends the rows whose group in a column is in `first..=last` to the first subtree.
#[derive(Clone, Copy)]
struct Split {
    column: usize,
    first: usize,
    last: usize,
}

/// `symbols` has one element per row. A greater `penalty` than 1 gives a smaller tree.
pub(super) fn learn_tree(columns: &[Column], symbols: &[u8], penalty: f32) -> Vec<Node> {
    let mut learner = Learner::new(columns, symbols, penalty);
    learner.append_subtree((0..symbols.len() as u32).collect(), 0);
    learner.nodes
}

/// Returns the cost of the tree that only `rows` would get.
pub(super) fn estimate_tree_cost(columns: &[Column], symbols: &[u8], rows: &[usize]) -> f64 {
    let rows = rows.iter().map(|&row| row as u32).collect();
    Learner::new(columns, symbols, 1.0).append_subtree(rows, 0).into()
}

struct Learner<'a> {
    columns: &'a [Column],
    symbols: &'a [u8],
    penalty: f32,
    histogram: Vec<u32>,
    nodes: Vec<Node>,
}

impl<'a> Learner<'a> {
    fn new(columns: &'a [Column], symbols: &'a [u8], penalty: f32) -> Self {
        Self { columns, symbols, penalty, histogram: Vec::new(), nodes: Vec::new() }
    }

    fn get_split_price(&self, row_count: usize) -> f32 {
        SPLIT_BITS * self.penalty + LEVEL_BITS * row_count as f32
    }

    /// Returns the subtree's cost.
    fn append_subtree(&mut self, rows: Vec<u32>, depth: usize) -> f32 {
        let mut counts = [0; 256];
        rows.iter().for_each(|&row| counts[usize::from(self.symbols[row as usize])] += 1);
        let symbol_count = counts.iter().filter(|&&count| count > 0).count();
        let leaf_cost = compute_entropy(&counts.map(|count| count as usize)) as f32
            + SYMBOL_BITS * self.penalty * symbol_count as f32;
        let (start, price) = (self.nodes.len(), self.get_split_price(rows.len()));
        if depth < MAX_LEARNED_DEPTH
            && price < leaf_cost
            && let Some(split) = self.find_split(&rows, &counts)
        {
            let cost = price + self.append_branch(split, rows, depth);
            if cost < leaf_cost {
                return cost;
            }
            self.nodes.truncate(start);
        }
        self.nodes.push(create_leaf(&counts));
        leaf_cost
    }

    /// Returns the cost of its two subtrees.
    fn append_branch(&mut self, split: Split, rows: Vec<u32>, depth: usize) -> f32 {
        let Split { column, first, last } = split;
        let Column { feature, ref bounds, ref groups, bit } = self.columns[column];
        self.nodes.push(match first.checked_sub(1).map(|previous| bounds[previous] + 1) {
            None if let Some(bit) = bit => Node::HasBit { feature, bit },
            None => Node::AtMost { feature, high: bounds[last] },
            Some(low) => Node::Within { feature, low, width: bounds[last].abs_diff(low) },
        });
        let is_inside = |&row: &u32| (first..=last).contains(&groups[row as usize].into());
        let (inside, outside) = rows.into_iter().partition(is_inside);
        self.append_subtree(inside, depth + 1) + self.append_subtree(outside, depth + 1)
    }

    fn find_split(&mut self, rows: &[u32], counts: &[u32; 256]) -> Option<Split> {
        let (mut dense_indexes, mut totals) = ([0; 256], Vec::new());
        for (symbol, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            dense_indexes[symbol] = totals.len();
            totals.push(count);
        }
        let width = Some(totals.len()).filter(|&width| width > 1)?;
        let (terms, symbol_bits) = (&*SMALL_TERMS, SYMBOL_BITS * self.penalty);
        let compute_cost = |inside: &[u32]| {
            let (mut price, mut inside_total, mut sums) = (0.0, 0, [0.0; 2]);
            for (&count, &total) in inside.iter().zip(&totals) {
                inside_total += count;
                price += symbol_bits * f32::from(u8::from(count > 0) + u8::from(count < total));
                sums[0] += compute_term(terms, count);
                sums[1] += compute_term(terms, total - count);
            }
            let compute_side =
                |count, sum: f32| add_expected_levels(compute_term(terms, count) - sum, count);
            price
                + compute_side(inside_total, sums[0])
                + compute_side(rows.len() as u32 - inside_total, sums[1])
        };
        let min_gain = MIN_SPLIT_GAIN * self.get_split_price(rows.len());
        let mut best = (compute_cost(&totals) - min_gain, None);
        let dense: Vec<_> = rows
            .iter()
            .map(|&row| dense_indexes[usize::from(self.symbols[row as usize])])
            .collect();
        let mut prefix = vec![0; width];
        for (column, Column { bounds, groups, .. }) in self.columns.iter().enumerate() {
            self.histogram.clear();
            self.histogram.resize((bounds.len() + 1) * width, 0);
            for (&row, &symbol) in rows.iter().zip(&dense) {
                self.histogram[usize::from(groups[row as usize]) * width + symbol] += 1;
            }
            prefix.fill(0);
            let groups = self.histogram.chunks(width).take(bounds.len()).enumerate();
            for (last, group) in groups.filter(|(_, group)| group.iter().any(|&count| count > 0)) {
                prefix.iter_mut().zip(group).for_each(|(sum, count)| *sum += count);
                for (first, inside) in [(0, &prefix[..]), (last, group)] {
                    let cost = compute_cost(inside);
                    if cost < best.0 {
                        best = (cost, Some(Split { column, first, last }));
                    }
                }
            }
        }
        best.1
    }
}

/// A symbol that occurred once says more about unseen symbols than about itself, so it counts
/// toward the escape.
fn create_leaf(counts: &[u32; 256]) -> Node {
    let total: u32 = counts.iter().sum();
    let single_count = counts.iter().filter(|&&count| count == 1).count();
    let escape_count = (single_count as f64 + 0.3).max(f64::from(total) * MIN_ESCAPE_PROBABILITY);
    let mut repeated: Vec<_> = (0..ESCAPE).zip(counts).filter(|&(_, &count)| count > 1).collect();
    repeated.sort_by_key(|&(_, &count)| std::cmp::Reverse(count));
    let pairs = repeated.into_iter().map(|(symbol, &count)| [symbol, to_weight(count.into())]);
    let pairs: Vec<u8> = pairs.chain([[ESCAPE, to_weight(escape_count)]]).flatten().collect();
    Node::Leaf(ByteBuf::from(pairs))
}
