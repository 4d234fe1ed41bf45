//! Patterns: one symbol that says what happened to every field of an updated record.
//!
//! Most fields of most records are unchanged, or advance at a fixed rate, as a timer does. A pattern
//! names those, so only the others need a tree and a symbol. See `journal/record-patterns.md`.

use serde::{Deserialize, Serialize};

use crate::layout::{Field, are_equal};
use crate::number::{Number, to_f32_bits, to_f32_ordinal, to_f64_bits, to_f64_ordinal};

/// Those of one template. They follow the other statuses, and all must be below `ESCAPE`.
pub(crate) const MAX_PATTERNS: usize = 128;
/// This field and all later ones share the last bit of a mask, and have no rate.
pub(crate) const SHARED_BIT_INDEX: usize = 63;
/// Bounds the time of advancing a float, which takes one addition per transaction.
const MAX_FLOAT_STEPS: u64 = 256;

#[inline]
pub(crate) fn get_field_bit(field_index: usize) -> u64 {
    1 << field_index.min(SHARED_BIT_INDEX)
}

/// Has one bit per field in each mask. A field in neither is unchanged.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Pattern {
    /// The fields that have a symbol, which may also be `UNCHANGED`.
    pub coded: u64,
    /// The fields whose value is that of [`advance_value`].
    pub advanced: u64,
}

impl Pattern {
    /// That of the status `UPDATED`, which is the only one in format 1.
    pub const GENERAL: Self = Self { coded: u64::MAX, advanced: 0 };

    /// Adds a changed field to the exact pattern of an update.
    #[inline(always)]
    pub fn add_change(&mut self, field_bit: u64, is_advanced: bool) {
        self.advanced |= if is_advanced { field_bit } else { 0 };
        self.coded |= if is_advanced { 0 } else { field_bit };
    }

    /// Returns the index of the first of `patterns` that can encode an update with this exact one.
    #[inline(always)]
    pub fn find_cover(self, patterns: impl IntoIterator<Item = Self>) -> Option<usize> {
        patterns.into_iter().position(|cover| {
            (self.coded & !cover.coded) | (self.advanced & !cover.coded) ^ cover.advanced == 0
        })
    }
}

/// What format 2 adds to a template.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredPatterns {
    /// By field, the ordinal of its change per transaction. A field beyond the end has none.
    pub rates: Vec<Option<i64>>,
    /// Each with the weight of its status. An encoder takes the first that covers an update.
    pub patterns: Vec<(Pattern, u8)>,
}

/// Returns the ordinal that `old` has after `rate` was added once per transaction.
///
/// A float repeats the additions, because each one rounds. IEEE 754 defines their results exactly,
/// except for the bits of a NaN, which therefore yields `old`.
#[inline(always)]
pub(crate) fn advance_value(number: Number, old: i64, rate: i64, transaction_count: u64) -> i64 {
    let steps = 0..transaction_count.min(MAX_FLOAT_STEPS);
    match number {
        Number::Integer => old.wrapping_add(rate.wrapping_mul(transaction_count as i64)),
        Number::Float { fraction_bits: 23, .. } => {
            let [start, rate] = [old, rate].map(|ordinal| f32::from_bits(to_f32_bits(ordinal)));
            let sum = steps.fold(start, |sum, _| sum + rate);
            if sum.is_nan() { old } else { to_f32_ordinal(sum.to_bits()) }
        }
        Number::Float { .. } => {
            let [start, rate] = [old, rate].map(|ordinal| f64::from_bits(to_f64_bits(ordinal)));
            let sum = steps.fold(start, |sum, _| sum + rate);
            if sum.is_nan() { old } else { to_f64_ordinal(sum.to_bits()) }
        }
    }
}

/// Returns whether advancing the token `old` reproduces `new`. `buffer` is scratch space.
#[inline(always)]
pub(crate) fn is_advanced(
    Field { syntax, number }: Field,
    (old, new): (&[u8], &[u8]),
    rate: i64,
    transaction_count: u64,
    buffer: &mut Vec<u8>,
) -> bool {
    let value = advance_value(number, syntax.parse_token(old), rate, transaction_count);
    buffer.clear();
    syntax.format_ordinal(value, buffer);
    are_equal(buffer, new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covers_an_update_only_if_every_field_decodes_to_its_value() {
        // A digit per field: unchanged, advanced or coded.
        let create_pattern = |digits: u64| {
            let mut pattern = Pattern::default();
            let changes = [digits % 3, digits / 3].into_iter().enumerate();
            for (index, digit) in changes.filter(|&(_, digit)| digit > 0) {
                pattern.add_change(get_field_bit(index), digit == 1);
            }
            pattern
        };
        for (exact, cover) in (0..81).map(|pair| (pair % 9, pair / 9)) {
            let expected = [1, 3].map(|unit| [2, exact / unit % 3].contains(&(cover / unit % 3)));
            let index = create_pattern(exact).find_cover([create_pattern(cover)]);
            assert_eq!(index.is_some(), expected == [true; 2], "{exact} and {cover}");
        }
    }

    #[test]
    fn advances_a_float_with_the_rounding_of_each_addition() {
        let number = Number::Float { fraction_bits: 23, scale: 110 };
        let advance_float = |old: f32, rate: f32, transaction_count| {
            let [old, rate] = [old, rate].map(|float| to_f32_ordinal(float.to_bits()));
            to_f32_bits(advance_value(number, old, rate, transaction_count))
        };
        assert_eq!(advance_float(1.0, -0.1, 10), 0xb3a0_0000);
        assert_eq!(advance_float(0.0, 1.0, u64::MAX), 256f32.to_bits());
        assert_eq!(advance_float(f32::INFINITY, f32::NEG_INFINITY, 1), f32::INFINITY.to_bits());
    }
}
