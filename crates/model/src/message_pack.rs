//! MessagePack scalars as tokens.

use serde::{Deserialize, Serialize};

use crate::number::{to_f32_bits, to_f32_ordinal, to_f64_bits, to_f64_ordinal};

/// What a field's values usually are. Its token may be any scalar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PackedType {
    /// In its shortest form.
    Integer,
    Float32,
    Float64,
}

#[inline]
pub(crate) fn read_big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Returns the length of the scalar that `input` starts with, which may exceed `input`.
#[inline]
pub(crate) fn measure_scalar(input: &[u8]) -> Option<usize> {
    let measure_bytes =
        |width: usize| Some(1 + width + read_big_endian(input.get(1..=width)?) as usize);
    match *input.first()? {
        0x00..=0x7f | 0xc0 | 0xc2 | 0xc3 | 0xe0..=0xff => Some(1),
        marker @ 0xa0..=0xbf => Some(1 + usize::from(marker - 0xa0)),
        0xc4 | 0xd9 => measure_bytes(1),
        0xc5 | 0xda => measure_bytes(2),
        marker @ 0xca..=0xd3 => Some(1 + (1 << (marker % 4))),
        _ => None,
    }
}

impl PackedType {
    /// Returns `None` for a scalar of another type.
    #[inline]
    pub fn parse_token(self, token: &[u8]) -> Option<i64> {
        let (&marker, payload) = token.split_first()?;
        let bits = read_big_endian(payload);
        match (self, marker, payload.len()) {
            (Self::Integer, 0x00..=0x7f | 0xe0..=0xff, _) => Some((marker as i8).into()),
            (Self::Integer, 0xcc..=0xcf, _) => Some(bits as i64),
            (Self::Integer, 0xd0..=0xd3, length @ 1..=8) => {
                Some((bits as i64) << (64 - 8 * length) >> (64 - 8 * length))
            }
            (Self::Integer, ..) => None,
            (Self::Float32, 0xca, _) => Some(to_f32_ordinal(bits as u32)),
            (Self::Float64, 0xcb, _) => Some(to_f64_ordinal(bits)),
            (Self::Float32 | Self::Float64, ..) => Some(0),
        }
    }

    #[inline]
    pub fn format_ordinal(self, ordinal: i64, output: &mut Vec<u8>) {
        let (marker, bits) = match (self, ordinal) {
            (Self::Float32, _) => (0xca, to_f32_bits(ordinal).into()),
            (Self::Float64, _) => (0xcb, to_f64_bits(ordinal)),
            (Self::Integer, -32..=127) => return output.push(ordinal as u8),
            (Self::Integer, _) => {
                let (first_marker, bit_count) = match ordinal {
                    0.. => (0xcc, 64 - ordinal.leading_zeros()),
                    _ => (0xd0, 65 - ordinal.leading_ones()),
                };
                let width = bit_count.div_ceil(8).next_power_of_two();
                (first_marker + width.ilog2() as u8, ordinal as u64)
            }
        };
        output.push(marker);
        output.extend_from_slice(&bits.to_be_bytes()[8 - (1 << (marker % 4))..]);
    }
}
