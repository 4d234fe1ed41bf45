//! Learns the rate of each field of a layout, and the frequent patterns of its updates.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::trees::to_weight;
use super::{Sample, take_evenly};
use crate::layout::Layout;
use crate::number::{Number, to_f32_bits, to_f32_ordinal, to_f64_bits, to_f64_ordinal};
use crate::pattern::{
    MAX_PATTERNS, Pattern, SHARED_BIT_INDEX, StoredPatterns, advance_value, get_field_bit,
    is_advanced,
};

/// The updates on which a field's rates are compared, and those of them that each propose some.
const RATE_UPDATES: usize = 2048;
const PROPOSING_UPDATES: usize = 24;
/// A rate must predict this fraction of its field's changes. The alphabet has rarer ones.
const MIN_RATE_FRACTION: f64 = 0.5;
/// The updates whose patterns are counted.
const PATTERN_UPDATES: usize = 1 << 16;
/// A rarer pattern gives its fields' trees too few rows.
const MIN_PATTERN_COUNT: usize = 6;
/// With fewer updates in frequent patterns, fields change independently, and a layout gets none.
const MIN_COVERED_FRACTION: f64 = 0.8;

/// A changed record that fits the same layout as its base.
#[derive(Clone, Copy)]
struct Update<'a> {
    old: &'a [u8],
    new: &'a [u8],
    transaction_count: u64,
}

/// Returns one element per layout.
pub(super) fn learn_patterns(layouts: &[Layout], samples: &[Sample]) -> Vec<StoredPatterns> {
    let (mut updates, mut tokens) = (vec![Vec::new(); layouts.len()], Vec::new());
    let mut find_layout =
        |record| layouts.iter().position(|layout| layout.split_record(record, &mut tokens));
    for &Sample { ref base, ref current, transaction_count } in samples {
        for (old, new) in base.iter().zip(current.iter()).filter_map(|(old, new)| old.zip(new)) {
            if old != new
                && let Some(index) = find_layout(old)
                && find_layout(new) == Some(index)
            {
                updates[index].push(Update { old, new, transaction_count });
            }
        }
    }
    layouts.iter().zip(&updates).map(|(layout, updates)| learn_layout(layout, updates)).collect()
}

/// Returns the exact pattern of an update, from the old and the new token of each field.
pub(super) fn compute_pattern<'a>(
    layout: &Layout,
    rates: &[Option<i64>],
    tokens: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    transaction_count: u64,
) -> Pattern {
    let (mut pattern, mut buffer) = (Pattern::default(), Vec::new());
    for (index, (old, new)) in tokens.enumerate().filter(|(_, (old, new))| old != new) {
        let is_advanced = rates.get(index).copied().flatten().is_some_and(|rate| {
            is_advanced(layout.fields[index], (old, new), rate, transaction_count, &mut buffer)
        });
        pattern.add_change(get_field_bit(index), is_advanced);
    }
    pattern
}

impl<'a> Update<'a> {
    /// Yields the old and the new token of each field.
    fn split_tokens(self, layout: &Layout) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let [old, new] = [self.old, self.new].map(|record| {
            let mut tokens = Vec::with_capacity(layout.fields.len());
            layout.split_record(record, &mut tokens);
            tokens.into_iter().map(move |token| &record[token])
        });
        old.zip(new)
    }
}

fn learn_layout(layout: &Layout, updates: &[Update<'_>]) -> StoredPatterns {
    let mut changes = vec![Vec::new(); layout.fields.len().min(SHARED_BIT_INDEX)];
    for update in take_evenly(updates, RATE_UPDATES) {
        let fields = changes.iter_mut().zip(&layout.fields).zip(update.split_tokens(layout));
        for ((changes, field), (old, new)) in fields.filter(|(_, (old, new))| old != new) {
            let [old, new] = [old, new].map(|token| field.syntax.parse_token(token));
            changes.push((old, new, update.transaction_count));
        }
    }
    let fields = layout.fields.iter().zip(&changes);
    let rates: Vec<_> = fields.map(|(field, changes)| learn_rate(field.number, changes)).collect();

    let (counted, mut counts) = (take_evenly(updates, PATTERN_UPDATES), FxHashMap::default());
    for update in &counted {
        let tokens = update.split_tokens(layout);
        let pattern = compute_pattern(layout, &rates, tokens, update.transaction_count);
        *counts.entry(pattern).or_insert(0) += 1;
    }
    let mut frequent: Vec<_> =
        counts.into_iter().filter(|&(_, count)| count >= MIN_PATTERN_COUNT).collect();
    frequent.sort_unstable_by_key(|&(pattern, count)| (Reverse(count), pattern));
    frequent.truncate(MAX_PATTERNS);
    let covered_count: usize = frequent.iter().map(|&(_, count)| count).sum();
    if (covered_count as f64) < MIN_COVERED_FRACTION * counted.len() as f64 {
        return StoredPatterns::default();
    }
    // An update's own pattern has the fewest coded fields of those that cover it.
    frequent.sort_by_key(|(pattern, _)| pattern.coded.count_ones());
    let scale = updates.len() as f64 / counted.len().max(1) as f64;
    let weigh_pattern = |(pattern, count)| (pattern, to_weight(count as f64 * scale));
    StoredPatterns { rates, patterns: frequent.into_iter().map(weigh_pattern).collect() }
}

/// Each of `changes` has the old ordinal, the new one and the transaction count.
fn learn_rate(number: Number, changes: &[(i64, i64, u64)]) -> Option<i64> {
    let proposals = take_evenly(changes, PROPOSING_UPDATES).into_iter();
    let mut rates: Vec<_> = proposals.flat_map(|change| propose_rates(number, change)).collect();
    rates.sort_unstable();
    rates.dedup();
    let count_hits = |rate| {
        let is_hit = |&&(old, new, count): &&_| advance_value(number, old, rate, count) == new;
        (changes.iter().filter(is_hit).count(), rate)
    };
    let (hit_count, rate) = rates.into_iter().map(count_hits).max()?;
    (hit_count as f64 >= MIN_RATE_FRACTION * changes.len() as f64).then_some(rate)
}

/// Rounding errors hide the last bits of a float's rate. It is probably a short decimal number, or
/// the reciprocal of an integer.
fn propose_rates(number: Number, (old, new, transaction_count): (i64, i64, u64)) -> Vec<i64> {
    let Number::Float { fraction_bits, .. } = number else {
        return Vec::from_iter(new.wrapping_sub(old).checked_div(transaction_count as i64));
    };
    let to_float = |ordinal| match fraction_bits {
        23 => f32::from_bits(to_f32_bits(ordinal)).into(),
        _ => f64::from_bits(to_f64_bits(ordinal)),
    };
    let to_ordinal = |float: f64| match fraction_bits {
        23 => to_f32_ordinal((float as f32).to_bits()),
        _ => to_f64_ordinal(float.to_bits()),
    };
    let quotient = (to_float(new) - to_float(old)) / transaction_count as f64;
    let rounded = format!("{quotient:.3e}").parse().unwrap_or(quotient);
    let rates = [quotient, rounded, quotient.recip().round().recip()];
    rates.into_iter().filter(|rate| rate.is_normal()).map(to_ordinal).collect()
}
