//! The operations of a transaction and their encoding.
//!
//! An operation is its kind, its record ID and its fields, as varints and length-prefixed byte
//! strings. A transaction's operations are concatenated.

use serde::{Deserialize, Serialize};

use crate::Height;
use crate::Sequence;
use crate::varint::{DecodeError, Reader, write_bytes, write_varint};
use crate::{DelegationNumber, RecordId, Version};

/// An integer is unsigned, 64 bits wide and little-endian, at `offset` of its record. An absent
/// record counts as the integer 0 at offset 0, and is created with 8 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// Overwrites bytes inside an existing record.
    Patch {
        record: RecordId,
        offset: u32,
        bytes: &'a [u8],
    },
    Put {
        record: RecordId,
        value: &'a [u8],
    },
    Delete {
        record: RecordId,
    },
    /// Fails if the result is negative or overflows.
    Add {
        record: RecordId,
        offset: u32,
        delta: i64,
    },
    /// Subtracts `amount` from one integer and adds it to another. Fails if the two overlap,
    /// since that would change their sum.
    Transfer {
        record: RecordId,
        offset: u32,
        target: RecordId,
        target_offset: u32,
        amount: u64,
    },
    ExpectValue {
        record: RecordId,
        value: &'a [u8],
    },
    /// Compares with the version before the transaction.
    ExpectVersion {
        record: RecordId,
        version: Version,
    },
    ExpectAbsent {
        record: RecordId,
    },
    /// Subtracts `amount` from the integer at offset 0. The ledger then adds it to that of the key
    /// `target`, once that is free. On an executor, only the owner's finish may have it.
    Credit {
        record: RecordId,
        target: &'a str,
        amount: u64,
    },
}

/// The discriminant is the first byte of an encoded operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationKind {
    Patch,
    Put,
    Delete,
    Add,
    Transfer,
    ExpectValue,
    ExpectVersion,
    ExpectAbsent,
    Credit,
}

/// Returns whether two integers of one record share some of their bytes, but not all.
#[inline]
pub fn integers_overlap(offset: u32, other_offset: u32) -> bool {
    (1..size_of::<u64>() as u32).contains(&offset.abs_diff(other_offset))
}

impl<'a> Operation<'a> {
    /// Returns the kind and the first record.
    #[inline]
    pub fn get_header(&self) -> (OperationKind, RecordId) {
        match *self {
            Self::Patch { record, .. } => (OperationKind::Patch, record),
            Self::Put { record, .. } => (OperationKind::Put, record),
            Self::Delete { record } => (OperationKind::Delete, record),
            Self::Add { record, .. } => (OperationKind::Add, record),
            Self::Transfer { record, .. } => (OperationKind::Transfer, record),
            Self::ExpectValue { record, .. } => (OperationKind::ExpectValue, record),
            Self::ExpectVersion { record, .. } => (OperationKind::ExpectVersion, record),
            Self::ExpectAbsent { record } => (OperationKind::ExpectAbsent, record),
            Self::Credit { record, .. } => (OperationKind::Credit, record),
        }
    }

    pub fn is_guard(&self) -> bool {
        matches!(
            self,
            Self::ExpectValue { .. } | Self::ExpectVersion { .. } | Self::ExpectAbsent { .. }
        )
    }

    /// Appends the encoding to `output`.
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (kind, record) = self.get_header();
        // Most operations are small patches, whose three integers take one byte each.
        if let Self::Patch { offset, bytes, .. } = *self
            && usize::from(record) | offset as usize | bytes.len() < 0x80
        {
            output.extend_from_slice(&[kind as u8, record as u8, offset as u8, bytes.len() as u8]);
            return output.extend_from_slice(bytes);
        }
        self.encode_fields(output);
    }

    fn encode_fields(self, output: &mut Vec<u8>) {
        let (kind, record) = self.get_header();
        output.push(kind as u8);
        write_varint(output, record.into());
        let mut write_fields =
            |fields: &[u64]| fields.iter().for_each(|&field| write_varint(output, field));
        match self {
            Self::Patch { offset, bytes, .. } => {
                write_varint(output, offset.into());
                write_bytes(output, bytes);
            }
            Self::Put { value, .. } | Self::ExpectValue { value, .. } => write_bytes(output, value),
            Self::Delete { .. } | Self::ExpectAbsent { .. } => {}
            // Zigzag encoding keeps a small negative delta short.
            Self::Add { offset, delta, .. } => {
                write_fields(&[offset.into(), ((delta << 1) ^ (delta >> 63)) as u64])
            }
            Self::Transfer { offset, target, target_offset, amount, .. } => {
                write_fields(&[offset.into(), target.into(), target_offset.into(), amount]);
            }
            Self::Credit { target, amount, .. } => {
                write_varint(output, amount);
                write_bytes(output, target.as_bytes());
            }
            Self::ExpectVersion { version: Version::Ledger { height, index }, .. } => {
                write_fields(&[0, height.0, index.into()])
            }
            Self::ExpectVersion { version: Version::Executor { delegation, sequence }, .. } => {
                write_fields(&[1, delegation.0, sequence.0]);
            }
        }
    }

    /// Decodes the next operation of `reader`.
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let kind: u8 = reader.read_varint()?;
        let record = reader.read_varint()?;
        Ok(match kind {
            0 => Self::Patch { record, offset: reader.read_varint()?, bytes: reader.read_bytes()? },
            1 => Self::Put { record, value: reader.read_bytes()? },
            2 => Self::Delete { record },
            3 => {
                let offset = reader.read_varint()?;
                let zigzag: u64 = reader.read_varint()?;
                Self::Add { record, offset, delta: (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64) }
            }
            4 => Self::Transfer {
                record,
                offset: reader.read_varint()?,
                target: reader.read_varint()?,
                target_offset: reader.read_varint()?,
                amount: reader.read_varint()?,
            },
            5 => Self::ExpectValue { record, value: reader.read_bytes()? },
            6 => Self::ExpectVersion { record, version: decode_version(reader)? },
            7 => Self::ExpectAbsent { record },
            8 => Self::Credit {
                record,
                amount: reader.read_varint()?,
                target: str::from_utf8(reader.read_bytes()?).map_err(|_| DecodeError)?,
            },
            _ => return Err(DecodeError),
        })
    }
}

fn decode_version(reader: &mut Reader<'_>) -> Result<Version, DecodeError> {
    match reader.read_varint::<u8>()? {
        0 => Ok(Version::Ledger {
            height: Height(reader.read_varint()?),
            index: reader.read_varint()?,
        }),
        1 => Ok(Version::Executor {
            delegation: DelegationNumber(reader.read_varint()?),
            sequence: Sequence(reader.read_varint()?),
        }),
        _ => Err(DecodeError),
    }
}

/// Decodes a transaction's operations. The iterator ends after an error.
#[inline]
pub fn decode_operations(
    encoding: &[u8],
) -> impl Iterator<Item = Result<Operation<'_>, DecodeError>> {
    let mut reader = Reader(encoding);
    std::iter::from_fn(move || {
        (!reader.0.is_empty())
            .then(|| Operation::decode(&mut reader).inspect_err(|_| reader.0 = &[]))
    })
}
