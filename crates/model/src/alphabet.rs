//! The symbols of one field, and how each determines its token.
//!
//! The symbols are `UNCHANGED`, `LITERAL`, the constants, the *rates* and the *bins*. A bin is a range of
//! fixed-point differences from a reference. The value is then one of the ordinals in that range,
//! all equally likely, so a narrow bin around a frequent difference needs no further bits.
//! A rate is a bin that grows with the number of transactions, as a timer or a steady movement
//! does, so it still fits when the commit lag changes.

use leasehold_protocol::limits::MAX_RECORD_BYTES;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::features::{Features, TRANSACTION_COUNT_INDEX, to_slot};
use crate::layout::{Field, are_equal};
use crate::range_coder::{RangeDecoder, RangeEncoder};
use crate::syntax::Syntax;
use crate::tree::WEIGHT_STEPS;

pub(crate) const UNCHANGED: u8 = 0;
/// Followed by the token's bytes.
pub(crate) const LITERAL: u8 = 1;
pub(crate) const FIRST_CONSTANT: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredAlphabet {
    /// The feature that differences are taken from. `None` stands for zero.
    pub reference: Option<u16>,
    /// Tokens, in ascending order of their ordinals.
    pub constants: Vec<ByteBuf>,
    /// The least and the greatest difference per transaction, in ascending order.
    pub rates: Vec<(i64, i64)>,
    pub first_edge: i64,
    pub bin_widths: Vec<u64>,
    /// One per symbol, for all contexts together.
    #[serde(with = "serde_bytes")]
    pub weights: Vec<u8>,
}

pub(crate) struct Alphabet {
    field: Field,
    reference: Option<usize>,
    constants: Vec<(i64, Box<[u8]>)>,
    rates: Vec<(i64, i64)>,
    /// Bin `index` has the differences `edges[index]..edges[index + 1]`.
    edges: Vec<i64>,
    weights: Box<[u8]>,
    /// Of any rate or bin.
    max_bin_weight: u8,
}

/// What a bin or a rate is relative to.
#[derive(Clone, Copy)]
pub(crate) struct Anchor {
    /// The ordinal of the reference.
    pub reference: i64,
    pub transaction_count: i64,
}

/// A symbol, with the position of the value among the `count` that it stands for.
#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub symbol: u8,
    offset: u64,
    count: u64,
}

impl Choice {
    /// Returns the bits that follow the symbol of `token`.
    pub fn count_value_bits(self, token: &[u8]) -> f64 {
        if self.symbol == LITERAL { 8.0 * token.len() as f64 } else { (self.count as f64).log2() }
    }

    fn from_symbol(symbol: usize) -> Self {
        Self { symbol: symbol as u8, offset: 0, count: 1 }
    }
}

impl Alphabet {
    /// Returns `None` if `stored` is not valid.
    pub fn from_stored(
        stored: &StoredAlphabet,
        field: Field,
        feature_count: usize,
    ) -> Option<Self> {
        let StoredAlphabet { reference, constants, rates, first_edge, bin_widths, weights } =
            stored;
        let reference = reference.map(usize::from);
        if weights.len() != FIRST_CONSTANT + constants.len() + rates.len() + bin_widths.len()
            || reference.is_some_and(|index| index >= feature_count)
        {
            return None;
        }
        let mut edges = vec![*first_edge];
        for &width in bin_widths {
            edges.push(edges[edges.len() - 1].checked_add_unsigned(width)?);
        }
        let parse_constant = |token: &ByteBuf| (field.syntax.parse_token(token), token[..].into());
        let constants = constants.iter().map(parse_constant).collect();
        Some(Self {
            field,
            reference,
            constants,
            rates: rates.clone(),
            edges,
            weights: weights[..].into(),
            max_bin_weight: weights[weights.len() - rates.len() - bin_widths.len()..]
                .iter()
                .copied()
                .max()
                .unwrap_or(0),
        })
    }

    pub fn get_reference(&self) -> Option<usize> {
        self.reference
    }

    /// Returns whether every token has the width of a struct's field.
    pub fn has_one_width(&self) -> bool {
        self.constants.iter().all(|(_, token)| Some(token.len()) == self.field.syntax.get_width())
    }

    #[inline(always)]
    pub fn get_anchor(&self, features: &Features) -> Anchor {
        let reference = self.reference.map_or(0, |index| features[to_slot(index)]);
        Anchor { reference, transaction_count: features[TRANSACTION_COUNT_INDEX] }
    }

    /// Returns the first ordinal and the number of ordinals of the rate or bin at `index`.
    #[inline(always)]
    fn find_ordinals(
        &self,
        index: usize,
        Anchor { reference, transaction_count }: Anchor,
    ) -> (i64, u64) {
        let (start, end) = match index.checked_sub(self.rates.len()) {
            Some(bin) => (self.edges[bin], self.edges[bin + 1]),
            None => {
                let (low, high) = self.rates[index];
                (
                    low.saturating_mul(transaction_count),
                    high.saturating_mul(transaction_count).saturating_add(1),
                )
            }
        };
        let [first, end] = self.field.number.add_differences(reference, [start, end]);
        (first, end.abs_diff(first))
    }

    /// Chooses the symbol of a changed `token`, whose ordinal is `value`. `buffer` is scratch space.
    #[inline(always)]
    pub fn choose_symbol(
        &self,
        (token, value): (&[u8], i64),
        anchor: Anchor,
        buffer: &mut Vec<u8>,
    ) -> Choice {
        let constant = self.find_constant(token, value).map(Choice::from_symbol);
        let get_weight = |choice: Choice| i32::from(self.weights[usize::from(choice.symbol)]);
        let min_score = constant.map_or(i32::MIN, |constant| get_weight(constant) + 1);
        if min_score <= self.max_bin_weight.into()
            && let Some(bin) = self.find_bin(value, anchor)
            && get_weight(bin) - i32::from(WEIGHT_STEPS) * bin.count.ilog2() as i32 >= min_score
            && is_reproducible(self.field.syntax, token, value, buffer)
        {
            return bin;
        }
        constant.unwrap_or(Choice::from_symbol(LITERAL.into()))
    }

    #[inline(always)]
    fn find_constant(&self, token: &[u8], value: i64) -> Option<usize> {
        let mut index = self.constants.partition_point(|&(other, _)| other < value);
        while let Some((_, other)) = self.constants.get(index).filter(|it| it.0 == value) {
            if are_equal(other, token) {
                return Some(FIRST_CONSTANT + index);
            }
            index += 1;
        }
        None
    }

    /// Returns the rate that has `value`, or else its bin.
    #[inline(always)]
    fn find_bin(&self, value: i64, anchor: Anchor) -> Option<Choice> {
        let difference = self.field.number.subtract(value, anchor.reference);
        let index = find_rate(&self.rates, difference, anchor.transaction_count).or_else(|| {
            let bin = self.edges.partition_point(|&edge| edge <= difference).checked_sub(1)?;
            (bin + 1 < self.edges.len()).then_some(self.rates.len() + bin)
        })?;
        let (first, count) = self.find_ordinals(index, anchor);
        let symbol = (FIRST_CONSTANT + self.constants.len() + index) as u8;
        let offset = value.wrapping_sub(first) as u64;
        // A saturated value is outside its bin.
        (offset < count).then_some(Choice { symbol, offset, count })
    }

    /// Encodes what follows the symbol of `choice`.
    #[inline(always)]
    pub fn encode_token(&self, encoder: &mut RangeEncoder<'_>, choice: Choice, token: &[u8]) {
        encoder.encode_uniform(choice.offset, choice.count);
        if choice.symbol == LITERAL {
            if self.field.syntax.get_width().is_none() {
                encoder.encode_length(token.len());
            }
            token.iter().for_each(|&byte| encoder.encode_uniform(byte.into(), 256));
        }
    }

    /// Appends the token of a symbol other than `UNCHANGED`, and returns its ordinal as the encoder
    /// parsed it. Returns `None` if the input is not valid.
    #[inline(always)]
    pub fn decode_token(
        &self,
        decoder: &mut RangeDecoder<'_>,
        symbol: u8,
        anchor: Anchor,
        output: &mut Vec<u8>,
    ) -> Option<i64> {
        let syntax = self.field.syntax;
        if symbol == LITERAL {
            return decode_literal(decoder, syntax, output);
        }
        let value = self.decode_ordinal(decoder, symbol, anchor)?;
        match self.constants.get(usize::from(symbol) - FIRST_CONSTANT) {
            Some((_, token)) => output.extend_from_slice(token),
            None => syntax.format_ordinal(value, output),
        }
        (output.len() <= MAX_RECORD_BYTES).then_some(value)
    }

    /// Does what `decode_token` does, without the token. In a struct, the ordinal determines that.
    #[inline(always)]
    pub fn decode_ordinal(
        &self,
        decoder: &mut RangeDecoder<'_>,
        symbol: u8,
        anchor: Anchor,
    ) -> Option<i64> {
        let Some(index) = usize::from(symbol).checked_sub(FIRST_CONSTANT) else {
            return decode_literal(decoder, self.field.syntax, &mut Vec::new());
        };
        if let Some(&(value, _)) = self.constants.get(index) {
            return Some(value);
        }
        let (first, count) = self.find_ordinals(index - self.constants.len(), anchor);
        Some(
            first.wrapping_add_unsigned(
                decoder.decode_uniform(Some(count).filter(|&count| count > 0)?),
            ),
        )
    }
}

#[inline(always)]
pub(crate) fn find_rate(
    rates: &[(i64, i64)],
    difference: i64,
    transaction_count: i64,
) -> Option<usize> {
    let index =
        rates.partition_point(|&(_, high)| high.saturating_mul(transaction_count) < difference);
    (rates.get(index)?.0.saturating_mul(transaction_count) <= difference).then_some(index)
}

#[inline(always)]
pub(crate) fn is_reproducible(
    syntax: Syntax,
    token: &[u8],
    value: i64,
    buffer: &mut Vec<u8>,
) -> bool {
    syntax.get_width().is_some() || {
        buffer.clear();
        syntax.format_ordinal(value, buffer);
        are_equal(buffer, token)
    }
}

#[cold]
fn decode_literal(
    decoder: &mut RangeDecoder<'_>,
    syntax: Syntax,
    output: &mut Vec<u8>,
) -> Option<i64> {
    let (start, length) =
        (output.len(), syntax.get_width().unwrap_or_else(|| decoder.decode_length()));
    if start + length > MAX_RECORD_BYTES {
        return None;
    }
    output.extend((0..length).map(|_| decoder.decode_uniform(256) as u8));
    Some(syntax.parse_token(&output[start..]))
}
