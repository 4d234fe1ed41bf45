//! LEB128 integers and length-prefixed byte strings, for the encodings that postcard does not do.

use crate::Error;

#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

pub fn get_varint_length(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// The input ended early, or held an integer that is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecodeError;

impl From<DecodeError> for Error {
    fn from(_: DecodeError) -> Self {
        Self::Malformed("a field is truncated or out of range".to_owned())
    }
}

/// The part of an input that has not been decoded yet.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Result<T, DecodeError> {
        let get_bits = |byte: u8, position: u32| u64::from(byte & 0x7f) << (7 * position);
        let value;
        (value, self.0) = match *self.0 {
            [a @ 0..0x80, ref rest @ ..] => (a.into(), rest),
            [a, b @ 0..0x80, ref rest @ ..] => (get_bits(a, 0) | get_bits(b, 1), rest),
            [a, b, c @ 0..0x80, ref rest @ ..] => {
                (get_bits(a, 0) | get_bits(b, 1) | get_bits(c, 2), rest)
            }
            _ => read_long_varint(self.0)?,
        };
        T::try_from(value).map_err(|_| DecodeError)
    }

    #[inline]
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..length).ok_or(DecodeError)
    }

    #[inline]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_varint()?;
        self.read_slice(length)
    }
}

#[inline(never)]
fn read_long_varint(input: &[u8]) -> Result<(u64, &[u8]), DecodeError> {
    postcard::take_from_bytes(input).map_err(|_| DecodeError)
}
