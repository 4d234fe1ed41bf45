//! A range coder with 64 bits of state, which it renormalizes 32 bits at a time.

/// A table's frequencies add up to `1 << PROBABILITY_BITS`.
pub(crate) const PROBABILITY_BITS: u32 = 15;
/// The widest uniform value that one step takes. The range keeps 8 more bits of precision.
const STEP_BITS: u32 = 24;
const MIN_RANGE: u64 = 1 << 32;

/// Returns the low bits of a value below `count` that do not fit its first step.
#[inline]
fn count_low_bits(count: u64) -> u32 {
    (u64::BITS - (count - 1).leading_zeros()).saturating_sub(STEP_BITS)
}

pub(crate) struct RangeEncoder<'a> {
    output: &'a mut Vec<u8>,
    /// The length of `output` before this encoder's first byte.
    start: usize,
    low: u64,
    range: u64,
}

impl<'a> RangeEncoder<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { start: output.len(), output, low: 0, range: u64::MAX }
    }

    /// Encodes the symbol that has the cumulative frequencies `start..end`.
    #[inline]
    pub fn encode_interval(&mut self, start: u16, end: u16) {
        self.narrow_range(self.range >> PROBABILITY_BITS, start.into(), (end - start).into());
    }

    /// Encodes one of `count` equally likely values.
    #[inline(always)]
    pub fn encode_uniform(&mut self, value: u64, count: u64) {
        if count == 1 {
            return;
        }
        let mut low_bits = count_low_bits(count);
        self.narrow_range(self.range / (((count - 1) >> low_bits) + 1), value >> low_bits, 1);
        while low_bits > 0 {
            let bits = low_bits.min(STEP_BITS);
            low_bits -= bits;
            self.narrow_range(self.range >> bits, (value >> low_bits) & ((1 << bits) - 1), 1);
        }
    }

    /// Encodes a length below 2^31. A shorter one costs less.
    pub fn encode_length(&mut self, length: usize) {
        let bits = (length + 1).ilog2();
        self.encode_uniform(bits.into(), 32);
        self.encode_uniform(length as u64 + 1 - (1 << bits), 1 << bits);
    }

    /// Writes the fewest bytes that decode correctly whatever follows them.
    pub fn finish(mut self) {
        let (low, end) = (u128::from(self.low), u128::from(self.low) + u128::from(self.range));
        let get_unit = |byte_count: &usize| 1u128 << (64 - 8 * byte_count);
        let fits = |count: &_| low.next_multiple_of(get_unit(count)) + get_unit(count) <= end;
        let byte_count = (1..=8).find(fits).expect("the range has at least 32 bits");
        self.add_to_low((low.next_multiple_of(get_unit(&byte_count)) - low) as u64);
        self.output.extend_from_slice(&self.low.to_be_bytes()[..byte_count]);
    }

    /// Writes the fewest bytes that decode correctly if nothing follows them. The decoder reads
    /// zeros past its input, so trailing zeros are omitted.
    pub fn finish_input(mut self) {
        let (low, end) = (u128::from(self.low), u128::from(self.low) + u128::from(self.range));
        let mut numbers =
            (0..=8).map(|byte_count| low.next_multiple_of(1 << (64 - 8 * byte_count)));
        let number = numbers.find(|&number| number < end).expect("the range is not empty");
        self.add_to_low((number - low) as u64);
        self.output.extend_from_slice(&self.low.to_be_bytes());
        let last_index = self.output[self.start..].iter().rposition(|&byte| byte != 0);
        self.output.truncate(self.start + last_index.map_or(0, |index| index + 1));
    }

    #[inline]
    fn narrow_range(&mut self, unit: u64, start: u64, width: u64) {
        self.add_to_low(unit * start);
        self.range = unit * width;
        if self.range < MIN_RANGE {
            self.output.extend_from_slice(&((self.low >> 32) as u32).to_be_bytes());
            (self.low, self.range) = (self.low << 32, self.range << 32);
        }
    }

    /// The encoded number stays below 1, so a carry stops inside this encoder's own bytes.
    #[inline]
    fn add_to_low(&mut self, addend: u64) {
        let mut has_carry;
        (self.low, has_carry) = self.low.overflowing_add(addend);
        let mut index = self.output.len();
        while has_carry {
            index -= 1;
            (self.output[index], has_carry) = self.output[index].overflowing_add(1);
        }
    }
}

/// Any input decodes to values within their bounds. Past its end, it reads zeros.
pub(crate) struct RangeDecoder<'a> {
    input: &'a [u8],
    /// The encoded number less the encoder's `low`.
    offset: u64,
    range: u64,
}

impl<'a> RangeDecoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut decoder = Self { input, offset: 0, range: u64::MAX };
        decoder.offset = decoder.read_word() << 32 | decoder.read_word();
        decoder
    }

    /// Whether the next symbol's interval ends at or before the cumulative frequency `end`.
    /// Its multiplication takes less time than the division of `find_frequency`.
    #[inline]
    pub fn is_below(&self, end: u16) -> bool {
        self.offset < (self.range >> PROBABILITY_BITS) * u64::from(end)
    }

    /// Returns the cumulative frequency that the next symbol's interval contains.
    #[inline]
    pub fn find_frequency(&self) -> u16 {
        (self.offset / (self.range >> PROBABILITY_BITS)).min((1 << PROBABILITY_BITS) - 1) as u16
    }

    /// `is_below` must not hold for `start`.
    #[inline]
    pub fn consume_interval(&mut self, start: u16, end: u16) {
        self.narrow_range(self.range >> PROBABILITY_BITS, start.into(), (end - start).into());
    }

    /// `count` must not be 0.
    #[inline]
    pub fn decode_uniform(&mut self, count: u64) -> u64 {
        if count == 1 {
            return 0;
        }
        let mut low_bits = count_low_bits(count);
        let high_count = ((count - 1) >> low_bits) + 1;
        let mut value = self.decode_step(self.range / high_count, high_count);
        while low_bits > 0 {
            let bits = low_bits.min(STEP_BITS);
            low_bits -= bits;
            value = value << bits | self.decode_step(self.range >> bits, 1 << bits);
        }
        value.min(count - 1)
    }

    pub fn decode_length(&mut self) -> usize {
        let bits = self.decode_uniform(32);
        ((1 << bits) + self.decode_uniform(1 << bits) - 1) as usize
    }

    #[inline]
    fn decode_step(&mut self, unit: u64, count: u64) -> u64 {
        let value = (self.offset / unit).min(count - 1);
        self.narrow_range(unit, value, 1);
        value
    }

    #[inline]
    fn narrow_range(&mut self, unit: u64, start: u64, width: u64) {
        self.offset -= unit * start;
        self.range = unit * width;
        if self.range < MIN_RANGE {
            (self.offset, self.range) = (self.offset << 32 | self.read_word(), self.range << 32);
        }
    }

    #[inline]
    fn read_word(&mut self) -> u64 {
        let mut word = [0; 4];
        match self.input.split_first_chunk() {
            Some((&first, rest)) => (word, self.input) = (first, rest),
            None => {
                word[..self.input.len()].copy_from_slice(self.input);
                self.input = &[];
            }
        }
        u32::from_be_bytes(word).into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn decodes_uniform_values_whatever_bytes_follow(
            draws in vec((prop_oneof![any::<u64>(), Just(u64::MAX)], any::<u64>(), 0..64u32), 0..40),
            suffix in vec(prop_oneof![Just(0), Just(255u8)], 0..9),
        ) {
            let values = draws.iter().map(|&(value, count, shift)| {
                let count = (count >> shift).max(1);
                (if value == u64::MAX { count - 1 } else { value % count }, count)
            });
            let mut output = Vec::new();
            let mut encoder = RangeEncoder::new(&mut output);
            values.clone().for_each(|(value, count)| encoder.encode_uniform(value, count));
            if suffix.is_empty() { encoder.finish_input() } else { encoder.finish() }
            output.extend(suffix);
            let mut decoder = RangeDecoder::new(&output);
            for (value, count) in values {
                prop_assert_eq!(decoder.decode_uniform(count), value);
            }
        }
    }
}
