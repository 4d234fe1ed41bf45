//! How a field's token spells a number.
//!
//! Parsing only has to be deterministic: a token that formatting does not reproduce is sent as a
//! constant or a literal, and its value serves as context alone.

use serde::{Deserialize, Serialize};

use crate::message_pack::{PackedType, measure_scalar};
use crate::number::{to_f32_bits, to_f32_ordinal, to_f64_bits, to_f64_ordinal};
use crate::protobuf::{Payload, ProtobufField};

pub(crate) const MAX_FRACTION_DIGITS: u8 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Syntax {
    /// The binary forms are little-endian, and their integers signed.
    Integer8,
    Integer16,
    Integer32,
    Float32,
    Float64,
    /// Text that is no number. Its value is a hash.
    Word,
    /// A decimal number, whose value counts units of its last possible digit.
    Decimal {
        fraction_digits: u8,
        zeros: TrailingZeros,
    },
    /// The shortest decimal number that identifies a float.
    Shortest {
        precision: Precision,
        zeros: TrailingZeros,
    },
    MessagePack(PackedType),
    Protobuf(ProtobufField),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TrailingZeros {
    /// `2.500` and `2.000`
    All,
    /// `2.5` and `2.0`
    One,
    /// `2.5` and `2`
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Precision {
    Single,
    /// A 32-bit float that was converted to 64 bits for printing, as in JavaScript and Python.
    Widened,
    Double,
}

impl Syntax {
    /// Returns the length of a struct's field, and `None` if tokens vary in length.
    #[inline]
    pub fn get_width(self) -> Option<usize> {
        match self {
            Self::Integer8 => Some(1),
            Self::Integer16 => Some(2),
            Self::Integer32 | Self::Float32 => Some(4),
            Self::Float64 => Some(8),
            _ => None,
        }
    }

    /// Returns the length of the token that `input` starts with, which may exceed `input`.
    /// Text ends before `delimiter`, or with `input`.
    #[inline(always)]
    pub fn measure_token(self, input: &[u8], delimiter: Option<&u8>) -> usize {
        match self {
            Self::MessagePack(_) => measure_scalar(input).unwrap_or(usize::MAX),
            Self::Protobuf(field) => field.measure_token(input).unwrap_or(0),
            _ => input.iter().position(|byte| Some(byte) == delimiter).unwrap_or(input.len()),
        }
    }

    /// Returns `None` unless the values are floats.
    pub fn get_fraction_bits(self) -> Option<u8> {
        match self {
            Self::Float64
            | Self::Shortest { precision: Precision::Double, .. }
            | Self::MessagePack(PackedType::Float64)
            | Self::Protobuf(ProtobufField { payload: Payload::Float64, .. }) => Some(52),
            Self::Float32
            | Self::Shortest { .. }
            | Self::MessagePack(PackedType::Float32)
            | Self::Protobuf(ProtobufField { payload: Payload::Float32, .. }) => Some(23),
            _ => None,
        }
    }

    pub fn is_valid(self) -> bool {
        !matches!(self, Self::Decimal { fraction_digits, .. } if fraction_digits > MAX_FRACTION_DIGITS)
    }

    /// Returns the token's ordinal.
    #[inline(always)]
    pub fn parse_token(self, token: &[u8]) -> i64 {
        match self {
            Self::Integer8 => i8::from_le_bytes(to_array(token)).into(),
            Self::Integer16 => i16::from_le_bytes(to_array(token)).into(),
            Self::Integer32 => i32::from_le_bytes(to_array(token)).into(),
            Self::Float32 => to_f32_ordinal(u32::from_le_bytes(to_array(token))),
            Self::Float64 => to_f64_ordinal(u64::from_le_bytes(to_array(token))),
            Self::Word => hash_word(token),
            Self::MessagePack(kind) => kind.parse_token(token).unwrap_or_else(|| hash_word(token)),
            Self::Protobuf(field) => field.parse_token(token).unwrap_or_else(|| hash_word(token)),
            Self::Decimal { fraction_digits, .. } => (Decimal::parse_text(token))
                .and_then(|decimal| decimal.to_units(fraction_digits))
                .unwrap_or_else(|| hash_word(token)),
            Self::Shortest { precision, .. } => {
                let format = if precision == Precision::Double { (52, 1023) } else { (23, 127) };
                Decimal::parse_text(token).map_or(0, |decimal| decimal.to_ordinal(format))
            }
        }
    }

    #[inline(always)]
    pub fn format_ordinal(self, ordinal: i64, output: &mut Vec<u8>) {
        match self {
            Self::Integer8 => output.push(ordinal as u8),
            Self::Integer16 => output.extend_from_slice(&(ordinal as i16).to_le_bytes()),
            Self::Integer32 => output.extend_from_slice(&(ordinal as i32).to_le_bytes()),
            Self::Float32 => output.extend_from_slice(&to_f32_bits(ordinal).to_le_bytes()),
            Self::Float64 => output.extend_from_slice(&to_f64_bits(ordinal).to_le_bytes()),
            Self::Word => {}
            Self::MessagePack(kind) => kind.format_ordinal(ordinal, output),
            Self::Protobuf(field) => field.format_ordinal(ordinal, output),
            Self::Decimal { fraction_digits, zeros } => {
                format_decimal(ordinal, fraction_digits.into(), zeros, output)
            }
            Self::Shortest { precision, zeros } => {
                format_shortest(ordinal, precision, zeros, output)
            }
        }
    }
}

#[inline(always)]
fn to_array<const N: usize>(token: &[u8]) -> [u8; N] {
    token.try_into().unwrap_or([0; N])
}

fn hash_word(token: &[u8]) -> i64 {
    let fold_byte = |hash: u16, &byte: &u8| hash.wrapping_mul(31).wrapping_add(byte.into());
    token.iter().fold(0, fold_byte).into()
}

fn format_decimal(units: i64, fraction_digits: usize, zeros: TrailingZeros, output: &mut Vec<u8>) {
    let mut digits = [b'0'; 20];
    let (mut start, mut rest) = (digits.len(), units.unsigned_abs());
    while rest > 0 {
        start -= 1;
        (digits[start], rest) = (b'0' + (rest % 10) as u8, rest / 10);
    }
    let (point, mut end) = (digits.len() - fraction_digits, digits.len());
    let min_end = match zeros {
        TrailingZeros::All => end,
        TrailingZeros::One => point + 1,
        TrailingZeros::None => point,
    };
    while end > min_end && digits[end - 1] == b'0' {
        end -= 1;
    }
    output.extend((units < 0).then_some(b'-'));
    output.extend_from_slice(&digits[start.min(point - 1)..point]);
    if end > point {
        output.push(b'.');
        output.extend_from_slice(&digits[point..end]);
    }
}

/// The output of `ryu` is part of the disk format, so its version is pinned and tested.
fn format_shortest(ordinal: i64, precision: Precision, zeros: TrailingZeros, output: &mut Vec<u8>) {
    let mut buffer = ryu::Buffer::new();
    let text = match precision {
        Precision::Single => buffer.format(f32::from_bits(to_f32_bits(ordinal))),
        Precision::Widened => buffer.format(f64::from_bits(widen_bits(to_f32_bits(ordinal)))),
        Precision::Double => buffer.format(f64::from_bits(to_f64_bits(ordinal))),
    };
    let trimmed = text.strip_suffix(".0").filter(|_| zeros == TrailingZeros::None);
    output.extend_from_slice(trimmed.unwrap_or(text).as_bytes());
}

/// Converts zero and normal floats exactly, independently of the processor's floating-point mode.
fn widen_bits(bits: u32) -> u64 {
    let (sign, magnitude) = (u64::from(bits >> 31) << 63, u64::from(bits << 1 >> 1));
    sign | if magnitude == 0 { 0 } else { (magnitude << 29) + ((1023 - 127) << 52) }
}

/// `digits / 10^scale`
struct Decimal {
    is_negative: bool,
    digits: u64,
    scale: usize,
}

/// For each `scale`: `2^shift / 5^scale` with its highest bit set, and `shift`.
const RECIPROCALS: [(u64, u32); 28] = {
    let (mut table, mut scale) = ([(1 << 63, 63); 28], 1);
    while scale < table.len() {
        let power = 5u128.pow(scale as u32);
        let shift = 64 + power.ilog2();
        table[scale] = (((1 << shift) / power) as u64, shift);
        scale += 1;
    }
    table
};

impl Decimal {
    #[inline(always)]
    fn parse_text(token: &[u8]) -> Option<Self> {
        let text = token.strip_prefix(b"-").unwrap_or(token);
        let (mut digits, mut point, mut end, mut exponent) = (0u64, None, text.len(), 0);
        for (index, &byte) in text.iter().enumerate() {
            match byte {
                b'0'..=b'9' => digits = digits.wrapping_mul(10).wrapping_add((byte - b'0').into()),
                b'.' => point = Some(index + 1),
                b'e' | b'E' => {
                    let exponent_text =
                        str::from_utf8(text[index + 1..].strip_prefix(b"-")?).ok()?;
                    (end, exponent) = (index, usize::from(exponent_text.parse::<u8>().ok()?));
                    break;
                }
                _ => return None,
            }
        }
        let scale = end - point.unwrap_or(end) + exponent;
        Some(Self { is_negative: text.len() < token.len(), digits, scale })
    }

    #[inline]
    fn to_units(&self, fraction_digits: u8) -> Option<i64> {
        let factor = 10i64.pow(usize::from(fraction_digits).checked_sub(self.scale)? as u32);
        let units = i64::try_from(self.digits).ok()?.checked_mul(factor)?;
        Some(if self.is_negative { -units } else { units })
    }

    /// Returns the ordinal of the nearest float, or rarely that of its neighbor.
    #[inline]
    fn to_ordinal(&self, (fraction_bits, bias): (u32, i64)) -> i64 {
        let sign = -i64::from(self.is_negative);
        let Some(&(reciprocal, shift)) = RECIPROCALS.get(self.scale).filter(|_| self.digits > 0)
        else {
            return sign;
        };
        let leading_zeros = self.digits.leading_zeros();
        let product = u128::from(self.digits << leading_zeros) * u128::from(reciprocal);
        let top_bit = product.ilog2();
        let significand = (((product >> (top_bit - fraction_bits - 1)) + 1) >> 1) as i64;
        let exponent = i64::from(top_bit) - i64::from(leading_zeros + shift) - self.scale as i64;
        (((exponent + bias - 1) << fraction_bits) + significand) ^ sign
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spells_message_pack_integers_in_their_shortest_form() {
        let syntax = Syntax::MessagePack(PackedType::Integer);
        let cases = [
            (127, "7f"),
            (128, "cc80"),
            (256, "cd0100"),
            (65_536, "ce00010000"),
            (1 << 32, "cf0000000100000000"),
            (-32, "e0"),
            (-128, "d080"),
            (-129, "d1ff7f"),
            (i64::MIN, "d38000000000000000"),
        ];
        for (value, expected) in cases {
            let mut token = Vec::new();
            syntax.format_ordinal(value, &mut token);
            assert_eq!(hex::encode(&token), expected);
            assert_eq!(
                (syntax.parse_token(&token), syntax.measure_token(&token, None)),
                (value, token.len())
            );
        }
    }

    #[test]
    fn reproduces_the_tokens_of_each_text_syntax() {
        use TrailingZeros::{All, None, One};
        let decimal = |fraction_digits, zeros| Syntax::Decimal { fraction_digits, zeros };
        let shortest = |precision, zeros| Syntax::Shortest { precision, zeros };
        let cases = [
            (decimal(0, All), "0 -17 9223372036854775807"),
            (decimal(3, All), "2.500 -0.001 0.000"),
            (decimal(3, One), "2.5 2.0 -10.125"),
            (decimal(3, None), "2.5 20 0"),
            (shortest(Precision::Single, One), "5.8702984 -0.0 45.0 1.26880515e-8 0.029173374"),
            (shortest(Precision::Widened, None), "0.10000000149011612 -3 0 31.3713436126709"),
            (shortest(Precision::Double, One), "0.1 -1234.5678901234567 0.30000000000000004"),
        ];
        for (syntax, tokens) in cases {
            for token in tokens.split(' ') {
                let mut output = Vec::new();
                syntax.format_ordinal(syntax.parse_token(token.as_bytes()), &mut output);
                assert_eq!(String::from_utf8(output).unwrap(), token, "{syntax:?}");
            }
        }
    }
}
