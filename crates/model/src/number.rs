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

/// The floats with one sign and exponent. Their fixed-point values are `1 << step_bits` apart, so a
/// change among them, as most are, needs no conversion.
#[derive(Clone, Copy)]
struct Binade {
    member: i64,
    size: u64,
    step_bits: u64,
}

impl Binade {
    #[inline(always)]
    fn contains(self, ordinal: i64) -> bool {
        ((ordinal ^ self.member) as u64) < self.size
    }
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

    /// Returns `to_fixed(ordinal) - to_fixed(origin)`.
    #[inline(always)]
    pub fn subtract(self, ordinal: i64, origin: i64) -> i64 {
        match self.find_binade(origin) {
            Some(binade) if binade.contains(ordinal) => (ordinal - origin) << binade.step_bits,
            _ => self.to_fixed(ordinal) - self.to_fixed(origin),
        }
    }

    /// Returns `find_ordinal` of the fixed-point value of `origin` plus each of `differences`.
    #[inline(always)]
    pub fn add_differences(self, origin: i64, differences: [i64; 2]) -> [i64; 2] {
        if let Some(binade) = self.find_binade(origin) {
            let ordinals =
                differences.map(|it| origin.wrapping_sub(it.wrapping_neg() >> binade.step_bits));
            // Below the binade's first ordinal, the steps are of another size.
            let is_inside = |it: i64| binade.contains(it) & binade.contains(it.wrapping_sub(1));
            if is_inside(ordinals[0]) & is_inside(ordinals[1]) {
                return ordinals;
            }
        }
        let origin = self.to_fixed(origin);
        differences.map(|difference| self.find_ordinal(origin.saturating_add(difference)))
    }

    /// Returns `None` for an integer, and for a float whose fixed-point value is not exact.
    #[inline(always)]
    fn find_binade(self, ordinal: i64) -> Option<Binade> {
        let Self::Float { fraction_bits, scale } = self else { return None };
        let step_bits = (((ordinal ^ ordinal >> 63) >> fraction_bits) - i64::from(scale)) as u64;
        let binade = Binade { member: ordinal, size: 1 << fraction_bits, step_bits };
        (step_bits < 60 - u64::from(fraction_bits)).then_some(binade)
    }

    /// Whether `ordinal` is a float, such as 0.0, that is too small for fixed point. Millions of
    /// floats share that fixed-point value, so no difference identifies one of them.
    pub fn is_underflow(self, ordinal: i64) -> bool {
        self != Self::Integer && matches!(self.to_fixed(ordinal), -1 | 0)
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
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn computes_the_same_within_a_binade(
            exponent in 100i64..155,
            fraction in prop_oneof![any::<i64>(), -4i64..4],
            differences in proptest::array::uniform2((prop_oneof![9 => any::<i64>(), 1 => Just(i64::MIN)], 0..64)),
            is_double: bool,
            is_negative: bool,
        ) {
            let fraction_bits = if is_double { 52 } else { 23 };
            let number = Number::Float { fraction_bits, scale: 110 };
            let magnitude = exponent << fraction_bits | fraction & ((1 << fraction_bits) - 1);
            let origin = if is_negative { !magnitude } else { magnitude };
            let (fixed, differences) = (number.to_fixed(origin), differences.map(|(it, shift)| it >> shift));
            let expected = differences.map(|it| number.find_ordinal(fixed.saturating_add(it)));
            prop_assert_eq!(number.add_differences(origin, differences), expected);
            prop_assert_eq!(number.subtract(expected[0], origin), number.to_fixed(expected[0]) - fixed);
        }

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
