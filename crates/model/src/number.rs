//! The two integer forms of a field's value.
//!
//! An *ordinal* numbers the possible values in ascending order: an integer is its own ordinal, and
//! a float's is derived from its bits. Differences are taken in *fixed point*, where a movement is
//! the same number whatever the exponents of its two ends. Coding a range of differences and then
//! an ordinal inside it loses nothing to rounding.

use serde::{Deserialize, Serialize};

/// Sums and differences of two fixed-point values cannot overflow.
const MAX_FIXED: i64 = 1 << 61;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Number {
    Integer,
    /// A float whose biased exponent is `scale` has its significand as its fixed-point value.
    Float {
        fraction_bits: u8,
        scale: u16,
    },
}

#[inline]
pub(crate) fn to_f32_ordinal(bits: u32) -> i64 {
    (bits as i32 ^ ((bits as i32 >> 31) as u32 >> 1) as i32).into()
}

#[inline]
pub(crate) fn to_f32_bits(ordinal: i64) -> u32 {
    to_f32_ordinal(ordinal as u32) as u32
}

#[inline]
pub(crate) fn to_f64_ordinal(bits: u64) -> i64 {
    bits as i64 ^ ((bits as i64 >> 63) as u64 >> 1) as i64
}

#[inline]
pub(crate) fn to_f64_bits(ordinal: i64) -> u64 {
    to_f64_ordinal(ordinal as u64) as u64
}

impl Number {
    /// The greatest `scale` for which every fixed-point value has an ordinal in 64 bits.
    pub const MAX_SCALE: u16 = 2030;

    pub fn is_valid(self) -> bool {
        match self {
            Self::Integer => true,
            Self::Float { fraction_bits, scale } => {
                matches!(fraction_bits, 23 | 52)
                    && (u16::from(fraction_bits) + 1..=Self::MAX_SCALE).contains(&scale)
            }
        }
    }

    /// Is monotonic, and saturates.
    #[inline]
    pub fn to_fixed(self, ordinal: i64) -> i64 {
        let Self::Float { fraction_bits, scale } = self else {
            return ordinal.clamp(-MAX_FIXED, MAX_FIXED);
        };
        let sign = ordinal >> 63;
        let magnitude = ordinal ^ sign;
        let significand = magnitude & ((1 << fraction_bits) - 1) | 1 << fraction_bits;
        let shift = (magnitude >> fraction_bits) - i64::from(scale);
        let fixed = if shift > 60 - i64::from(fraction_bits) {
            MAX_FIXED
        } else {
            (significand << shift.max(0)) >> (-shift).clamp(0, 63)
        };
        fixed ^ sign
    }

    /// Returns the least ordinal whose fixed-point value is at least `fixed`.
    #[inline]
    pub fn find_ordinal(self, fixed: i64) -> i64 {
        let Self::Float { fraction_bits, scale } = self else { return fixed };
        let magnitude = fixed.unsigned_abs().min(MAX_FIXED as u64) as i64;
        if magnitude == 0 {
            return 0;
        }
        let shift = i64::from(magnitude.ilog2()) - i64::from(fraction_bits);
        let significand = (((magnitude << (-shift).max(0)) - 1) >> shift.max(0)) + 1;
        // Rounding up may carry into the exponent.
        (((shift + i64::from(scale) - 1) << fraction_bits) + significand) * fixed.signum()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn finds_the_least_ordinal_of_a_fixed_point_value(
            fixed in -MAX_FIXED + 1..MAX_FIXED, shift in 0..62, is_double: bool,
        ) {
            let fraction_bits = if is_double { 52 } else { 23 };
            let (number, fixed) = (Number::Float { fraction_bits, scale: 110 }, fixed >> shift);
            let ordinal = number.find_ordinal(fixed);
            prop_assert!(number.to_fixed(ordinal - 1) < fixed && fixed <= number.to_fixed(ordinal));
        }
    }
}
