//! Learns a field's constants and bins.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;
use serde_bytes::ByteBuf;

use super::trees::{compute_entropy, to_weight};
use crate::alphabet::{
    Anchor, FIRST_CONSTANT, LITERAL, StoredAlphabet, UNCHANGED, find_rate, is_reproducible,
};
use crate::layout::Field;
use crate::number::Number;
use crate::tree::ESCAPE;

const MAX_CONSTANTS: usize = 96;
const MAX_RATES: usize = 48;
/// A rate that leaves more bits than this to choose the value is no better than a bin.
/// An integer's rate must be exact.
const MAX_RATE_BITS: f64 = 5.0;
const MAX_CONSTANT_BYTES: usize = 64;
/// What a symbol must save on the samples. Below it, the symbol mostly fits noise.
pub(super) const SYMBOL_BITS: f64 = 24.0;
/// The more samples, the more differences repeat by chance. So a bin must save a bit per this many
/// samples, from `SYMBOL_BITS` up to `MAX_BIN_BITS`.
const SAMPLES_PER_BIN_BIT: f64 = 64.0;
const MAX_BIN_BITS: f64 = 96.0;
/// A bin of several values has at most this fraction of the samples, so that contexts have
/// something to choose between where the overall density is flat.
const MAX_BIN_DIVISOR: usize = 24;
/// The bins on each side of the observed differences, in multiples of their spread.
const TAIL_WIDTHS: [i64; 2] = [1, 32];

/// A changed token.
#[derive(Clone, Copy)]
pub(super) struct Observation<'a> {
    pub token: &'a [u8],
    pub value: i64,
    pub anchor: Anchor,
}

/// Returns the alphabet, and an estimate of the bits that the samples need with it and no context.
pub(super) fn learn_alphabet(
    field: Field,
    reference: Option<u16>,
    observations: &[Observation<'_>],
    unchanged_count: usize,
) -> (StoredAlphabet, f64) {
    let Field { syntax, number } = field;
    let mut buffer = Vec::new();
    let differences: Vec<_> = (observations.iter())
        .map(|&Observation { token, value, anchor }| {
            (!number.is_underflow(value) && is_reproducible(syntax, token, value, &mut buffer))
                .then(|| number.to_fixed(value) - number.to_fixed(anchor.reference))
        })
        .collect();
    // Below the distance between typical floats, a narrower bin saves nothing.
    let mut spacings: Vec<_> =
        observations.iter().map(|each| compute_spacing(number, each.value)).collect();
    let rank = spacings.len() / 2;
    let spacing = if spacings.is_empty() { 1 } else { *spacings.select_nth_unstable(rank).1 };
    let rates = learn_rates(observations, &differences, spacing);
    let find_own_rate = |observation: &Observation<'_>, difference: Option<i64>| {
        find_rate(&rates, difference?, observation.anchor.transaction_count)
    };
    let (rest, rest_differences): (Vec<_>, Vec<_>) = (observations
        .iter()
        .copied()
        .zip(differences.iter().copied()))
    .filter(|&(ref observation, difference)| find_own_rate(observation, difference).is_none())
    .unzip();
    let constants = choose_constants(&rest, &rest_differences);

    let mut counts = vec![0; FIRST_CONSTANT + constants.len() + rates.len()];
    counts[usize::from(UNCHANGED)] = unchanged_count;
    let (mut binned, mut bits) = (Vec::new(), 0.0);
    for (observation, &difference) in observations.iter().zip(&differences) {
        if let Some(index) = find_own_rate(observation, difference) {
            counts[FIRST_CONSTANT + constants.len() + index] += 1;
            let width = rates[index].1.abs_diff(rates[index].0) as f64;
            bits +=
                (1.0 + width * observation.anchor.transaction_count as f64 / spacing as f64).log2();
        } else if let Ok(index) = constants.binary_search(&(observation.value, observation.token)) {
            counts[FIRST_CONSTANT + index] += 1;
        } else if let Some(difference) = difference {
            binned.push((difference, compute_spacing(number, observation.value)));
        } else {
            counts[usize::from(LITERAL)] += 1;
            bits += 8.0 * (observation.token.len() + 1) as f64;
        }
    }
    let max_bins = usize::from(ESCAPE) - counts.len() - 2 * TAIL_WIDTHS.len();
    let bins = add_tails(learn_bins(
        binned.iter().map(|&(difference, _)| difference).collect(),
        spacing,
        max_bins,
    ));
    counts.extend(bins.iter().map(|bin| bin.count));
    bits += compute_entropy(&counts) + SYMBOL_BITS * (counts.len() - FIRST_CONSTANT) as f64;
    let count_value_bits = |&(difference, own_spacing): &(i64, u64)| {
        bins[bins.partition_point(|bin| bin.end <= difference)].count_value_bits(own_spacing)
    };
    bits += binned.iter().map(count_value_bits).sum::<f64>();
    let alphabet = StoredAlphabet {
        reference,
        constants: constants.iter().map(|&(_, token)| ByteBuf::from(token)).collect(),
        rates,
        first_edge: bins.first().map_or(0, |bin| bin.start),
        bin_widths: bins.iter().map(|bin| bin.end.abs_diff(bin.start)).collect(),
        weights: counts.iter().map(|&count| to_weight(count as f64)).collect(),
    };
    (alphabet, bits)
}

/// Returns the fixed-point distance to the next ordinal.
fn compute_spacing(number: Number, value: i64) -> u64 {
    number.to_fixed(value.saturating_add(1)).abs_diff(number.to_fixed(value)).max(1)
}

/// Returns the narrow clusters of the differences per transaction that several transaction counts
/// share. One that belongs to a single count is a fixed difference, and not a rate.
fn learn_rates(
    observations: &[Observation<'_>],
    differences: &[Option<i64>],
    spacing: u64,
) -> Vec<(i64, i64)> {
    let to_quotient = |(observation, difference): (&Observation<'_>, &Option<i64>)| {
        let count = Some(observation.anchor.transaction_count).filter(|&count| count > 0)?;
        let difference = difference
            .filter(|&difference| difference != 0 && (spacing > 1 || difference % count == 0))?;
        Some((difference.div_euclid(count), count))
    };
    let mut quotients: Vec<_> =
        observations.iter().zip(differences).filter_map(to_quotient).collect();
    quotients.sort_unstable();
    let Some(&(_, typical_count)) = quotients.get(quotients.len() / 2) else { return Vec::new() };
    let rate_spacing = (spacing / typical_count as u64).max(1);
    let bins =
        learn_bins(quotients.iter().map(|&(rate, _)| rate).collect(), rate_spacing, usize::MAX);
    let mut rest = &mut quotients[..];
    let mut clusters: Vec<_> = (bins.into_iter())
        .filter(|bin| {
            let members =
                rest.split_off_mut(..bin.count).expect("the bins partition the quotients");
            members.sort_unstable_by_key(|&(_, count)| count);
            let by_count = members.chunk_by(|left, right| left.1 == right.1);
            let other_count = bin.count - by_count.map(<[_]>::len).max().unwrap_or(0);
            other_count >= (observations.len() / 500).max(4)
                && bin.count_value_bits(rate_spacing)
                    <= if spacing == 1 { 0.0 } else { MAX_RATE_BITS }
        })
        .collect();
    clusters.sort_by_key(|bin| Reverse(bin.count));
    clusters.truncate(MAX_RATES);
    clusters.sort_by_key(|bin| bin.start);
    // A float's quotient was rounded down.
    clusters.iter().map(|bin| (bin.start, bin.end - i64::from(spacing == 1))).collect()
}

/// Returns the frequent tokens that their differences do not explain better, in ascending order.
fn choose_constants<'a>(
    observations: &[Observation<'a>],
    differences: &[Option<i64>],
) -> Vec<(i64, &'a [u8])> {
    let mut token_counts = FxHashMap::<&[u8], (usize, usize, i64)>::default();
    let mut difference_counts = FxHashMap::<i64, usize>::default();
    for (observation, difference) in observations.iter().zip(differences) {
        token_counts.entry(observation.token).or_insert((0, 0, observation.value)).0 += 1;
        difference.inspect(|&difference| *difference_counts.entry(difference).or_default() += 1);
    }
    for (observation, difference) in observations.iter().zip(differences) {
        let (count, win_count, _) =
            token_counts.get_mut(observation.token).expect("it was counted");
        *win_count +=
            usize::from(difference.is_none_or(|other| difference_counts[&other] < *count));
    }
    let min_count = (observations.len() / 1000).max(3);
    let mut frequent: Vec<_> = (token_counts.into_iter())
        .filter(|&(_, (count, win_count, _))| win_count >= min_count && 2 * win_count > count)
        .filter(|(token, _)| token.len() <= MAX_CONSTANT_BYTES)
        .map(|(token, (_, win_count, value))| (Reverse(win_count), value, token))
        .collect();
    frequent.sort_unstable();
    let mut constants: Vec<_> =
        frequent.iter().take(MAX_CONSTANTS).map(|&(_, value, token)| (value, token)).collect();
    constants.sort_unstable();
    constants
}

#[derive(Clone, Copy)]
struct Bin {
    start: i64,
    end: i64,
    count: usize,
}

impl Bin {
    /// The bits that choose a value inside the bin.
    fn count_value_bits(self, spacing: u64) -> f64 {
        (1.0 + (self.end.abs_diff(self.start) - 1) as f64 / spacing as f64).log2()
    }

    /// The bits of the bin's samples, less a constant per sample.
    fn compute_cost(self, spacing: u64) -> f64 {
        let count = self.count as f64;
        count * (self.count_value_bits(spacing) - count.max(1.0).log2())
    }

    fn merge_with(self, next: Self) -> Self {
        Self { start: self.start, end: next.end, count: self.count + next.count }
    }
}

/// Starts with a bin for each repeated difference and each gap, and merges the neighbors whose
/// union loses the least.
fn learn_bins(mut differences: Vec<i64>, spacing: u64, max_bins: usize) -> Vec<Bin> {
    differences.sort_unstable();
    let mut bins: Vec<Bin> = Vec::new();
    for run in differences.chunk_by(i64::eq) {
        let start = run[0];
        match bins.last_mut() {
            Some(last) if last.count == 1 => last.end = start,
            Some(&mut Bin { end, .. }) if end < start => {
                bins.push(Bin { start: end, end: start, count: 0 })
            }
            _ => {}
        }
        bins.push(Bin { start, end: start + 1, count: run.len() });
    }
    let max_count = (differences.len() / MAX_BIN_DIVISOR).max(256);
    let bin_bits =
        (differences.len() as f64 / SAMPLES_PER_BIN_BIT).clamp(SYMBOL_BITS, MAX_BIN_BITS);
    // In sixteenths of a bit.
    let compute_loss = |left: Bin, right: Bin| {
        let union = left.merge_with(right);
        let loss =
            union.compute_cost(spacing) - left.compute_cost(spacing) - right.compute_cost(spacing);
        let is_too_large = left.count.min(right.count) > max_count / 4 && union.count > max_count;
        (16.0 * if is_too_large { loss.max(bin_bits + 1.0) } else { loss }) as i64
    };
    let mut neighbors: Vec<_> =
        (0..bins.len()).map(|index| (index.wrapping_sub(1), index + 1)).collect();
    // An entry is stale unless its two bins still span the same differences.
    let create_entry = |bins: &[Bin], left: usize, right: usize| {
        let (&first, &second) = bins.get(left).zip(bins.get(right))?;
        Some(Reverse((compute_loss(first, second), left, right, second.end)))
    };
    let mut heap: BinaryHeap<_> =
        (1..bins.len()).filter_map(|right| create_entry(&bins, right - 1, right)).collect();
    let (mut is_merged, mut bin_count) = (vec![false; bins.len()], bins.len());
    while let Some(entry @ Reverse((loss, left, right, _))) = heap.pop() {
        if is_merged[left] || is_merged[right] || create_entry(&bins, left, right) != Some(entry) {
            continue;
        } else if loss as f64 > 16.0 * bin_bits && bin_count <= max_bins {
            break;
        }
        (bins[left], is_merged[right]) = (bins[left].merge_with(bins[right]), true);
        bin_count -= 1;
        let (previous, next) = (neighbors[left].0, neighbors[right].1);
        neighbors[left].1 = next;
        neighbors.get_mut(next).into_iter().for_each(|links| links.0 = left);
        heap.extend(create_entry(&bins, previous, left));
        heap.extend(create_entry(&bins, left, next));
    }
    bins.into_iter()
        .zip(is_merged)
        .filter_map(|(bin, is_merged)| (!is_merged).then_some(bin))
        .collect()
}

/// Later differences may exceed the observed ones, as when a counter grows or the lag rises.
fn add_tails(mut bins: Vec<Bin>) -> Vec<Bin> {
    let Some((first, last)) = bins.first().zip(bins.last()) else { return bins };
    let spread =
        last.end.saturating_sub(first.start).max(first.start.saturating_abs()).clamp(4, 1 << 55);
    for width in TAIL_WIDTHS.map(|factor| factor * spread) {
        let (end, start) = (bins[0].start, bins[bins.len() - 1].end);
        bins.insert(0, Bin { start: end - width, end, count: 0 });
        bins.push(Bin { start, end: start + width, count: 0 });
    }
    bins
}
