//! Protocol Buffers fields as tokens.
//!
//! A token includes its tag, and is empty if the field is omitted, which stands for zero. So one
//! layout fits every subset of a message's fields. A nested message is a token for its tag and its
//! length, followed by the tokens of its own fields.

use leasehold_protocol::varint::{Reader, write_varint};
use serde::{Deserialize, Serialize};

use crate::number::{to_f32_bits, to_f32_ordinal, to_f64_bits, to_f64_ordinal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// Also the length of a nested message.
    Varint,
    Float32,
    Float64,
    /// A length and that many bytes, which have no numeric value.
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ProtobufField {
    /// The field number times 8, plus the wire type.
    pub tag: u16,
    pub payload: Payload,
}

impl ProtobufField {
    /// Returns the length of the token that `input` starts with, or `None` if it is omitted.
    #[inline]
    pub fn measure_token(self, input: &[u8]) -> Option<usize> {
        let mut reader = Reader(input);
        reader.read_varint::<u16>().ok().filter(|&tag| tag == self.tag)?;
        match self.payload {
            Payload::Varint => reader.read_varint::<u64>().map(drop),
            Payload::Float32 => reader.read_slice(4).map(drop),
            Payload::Float64 => reader.read_slice(8).map(drop),
            Payload::Bytes => reader.read_bytes().map(drop),
        }
        .ok()?;
        Some(input.len() - reader.0.len())
    }

    /// Returns `None` if the token has no numeric value.
    #[inline]
    pub fn parse_token(self, token: &[u8]) -> Option<i64> {
        let mut reader = Reader(token);
        if reader.read_varint::<u16>().is_err() {
            return Some(0);
        }
        match self.payload {
            Payload::Varint => reader.read_varint::<u64>().ok().map(|value| value as i64),
            Payload::Float32 => Some(to_f32_ordinal(u32::from_le_bytes(*reader.0.first_chunk()?))),
            Payload::Float64 => Some(to_f64_ordinal(u64::from_le_bytes(*reader.0.first_chunk()?))),
            Payload::Bytes => None,
        }
    }

    #[inline]
    pub fn format_ordinal(self, ordinal: i64, output: &mut Vec<u8>) {
        if ordinal == 0 || self.payload == Payload::Bytes {
            return;
        }
        write_varint(output, self.tag.into());
        match self.payload {
            Payload::Float32 => output.extend_from_slice(&to_f32_bits(ordinal).to_le_bytes()),
            Payload::Float64 => output.extend_from_slice(&to_f64_bits(ordinal).to_le_bytes()),
            Payload::Varint | Payload::Bytes => write_varint(output, ordinal as u64),
        }
    }
}
