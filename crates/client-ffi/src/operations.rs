//! The ABI's encoding of a transaction, which names records by key.
//!
//! Every operation has one layout, so a language needs one function to build them all: its kind in
//! one byte; its offset, the length of its value and the length of its key, each in four
//! little-endian bytes; the value; and the key.

use leasehold_client::protocol::{self, KeyPreamble, Operation, RecordIndex, Version};
use leasehold_client::{Error, Result, Transaction, TransactionBuffer};
use rustc_hash::FxHashMap;

/// The first byte of an encoded operation. The comments describe the operation's value.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum OperationKind {
    /// The bytes to write at the offset.
    Patch,
    /// The record's new value.
    Put,
    Delete,
    /// A signed 64-bit delta.
    Add,
    /// A 64-bit amount, the target's 32-bit offset, and the target's key.
    Transfer,
    /// The expected value.
    ExpectValue,
    /// The expected version, as text.
    ExpectVersion,
    ExpectAbsent,
    /// A 64-bit amount, and the target's key.
    Credit,
    /// Takes the key out of the delegation after the last operation.
    Release,
    /// The input for the delegation's program. The key is empty, and the transaction has no other
    /// operation. The notice `replied` carries the program's reply.
    Call = 0x7e,
}

const KINDS: [OperationKind; 10] = {
    use OperationKind::*;
    [Patch, Put, Delete, Add, Transfer, ExpectValue, ExpectVersion, ExpectAbsent, Credit, Release]
};
const HEADER_BYTES: usize = 13;

#[cold]
fn create_malformed_error() -> Error {
    protocol::Error::Malformed("the encoding of the transaction is not valid".to_owned()).into()
}

pub fn decode_text(encoding: &[u8]) -> Result<&str> {
    str::from_utf8(encoding).map_err(|_| crate::create_invalid_error("a key is not valid UTF-8"))
}

#[cfg(not(target_family = "wasm"))]
pub fn append_operation(
    output: &mut Vec<u8>,
    kind: OperationKind,
    key: &[u8],
    offset: u32,
    value: &[u8],
) {
    // A length that does not fit makes the encoding invalid, instead of wrapping to a valid one.
    let encode_length = |bytes: &[u8]| u32::try_from(bytes.len()).unwrap_or(u32::MAX).to_le_bytes();
    output.push(kind as u8);
    for part in [&offset.to_le_bytes(), &encode_length(value), &encode_length(key), value, key] {
        output.extend_from_slice(part);
    }
}

enum Step<'a> {
    Operation(Operation<'a>),
    Release(&'a [u8]),
}

/// Removes the first operation from `input`. `resolve_key` gives each key its index.
#[inline(always)]
fn take_operation<'a>(
    input: &mut &'a [u8],
    mut resolve_key: impl FnMut(&'a [u8]) -> Result<RecordIndex>,
) -> Result<Step<'a>> {
    let Some((header, rest)) = input.split_first_chunk::<HEADER_BYTES>() else {
        return Err(create_malformed_error());
    };
    let &[kind, o0, o1, o2, o3, v0, v1, v2, v3, k0, k1, k2, k3] = header;
    let offset = u32::from_le_bytes([o0, o1, o2, o3]);
    let value_length = u32::from_le_bytes([v0, v1, v2, v3]) as usize;
    let key_length = u32::from_le_bytes([k0, k1, k2, k3]) as usize;
    if value_length > rest.len() || key_length > rest.len() - value_length {
        return Err(create_malformed_error());
    }
    let (value, key) = (&rest[..value_length], &rest[value_length..value_length + key_length]);
    *input = &rest[value_length + key_length..];
    let record = resolve_key(key)?;
    Ok(Step::Operation(match KINDS.get(usize::from(kind)).ok_or_else(create_malformed_error)? {
        OperationKind::Patch => Operation::Patch { record, offset, bytes: value },
        OperationKind::Put => Operation::Put { record, value },
        OperationKind::Delete => Operation::Delete { record },
        OperationKind::Add => {
            let delta = value.try_into().map_err(|_| create_malformed_error())?;
            Operation::Add { record, offset, delta: i64::from_le_bytes(delta) }
        }
        OperationKind::Transfer => {
            let (amount, rest) = value.split_first_chunk().ok_or_else(create_malformed_error)?;
            let (target_offset, target) =
                rest.split_first_chunk().ok_or_else(create_malformed_error)?;
            Operation::Transfer {
                record,
                offset,
                target: resolve_key(target)?,
                target_offset: u32::from_le_bytes(*target_offset),
                amount: u64::from_le_bytes(*amount),
            }
        }
        OperationKind::ExpectValue => Operation::ExpectValue { record, value },
        OperationKind::ExpectVersion => {
            Operation::ExpectVersion { record, version: decode_text(value)?.parse::<Version>()? }
        }
        OperationKind::ExpectAbsent => Operation::ExpectAbsent { record },
        OperationKind::Credit => {
            let (amount, target) = value.split_first_chunk().ok_or_else(create_malformed_error)?;
            let (target, amount) = (decode_text(target)?, u64::from_le_bytes(*amount));
            Operation::Credit { record, target, amount }
        }
        OperationKind::Call => unreachable!("`KINDS` lacks it"),
        OperationKind::Release => return Ok(Step::Release(key)),
    }))
}

/// Replaces the contents of `buffer` with the operations of `encoding`. A key for which `find_id`
/// returns `None` is named by its text.
#[inline]
pub fn resolve_operations<'a>(
    mut encoding: &'a [u8],
    buffer: &mut TransactionBuffer,
    find_id: impl Fn(&[u8]) -> Option<RecordIndex>,
) -> Result<()> {
    buffer.clear();
    if let Some((&[kind, _, _, _, _, v0, v1, v2, v3, 0, 0, 0, 0], input)) =
        encoding.split_first_chunk()
        && kind == OperationKind::Call as u8
        && u32::from_le_bytes([v0, v1, v2, v3]) as usize == input.len()
    {
        buffer.set_call(input);
        return Ok(());
    }
    let (mut preamble, mut named_ids) = (KeyPreamble::default(), FxHashMap::default());
    let mut resolve_key = |key: &'a [u8]| match find_id(key).or_else(|| named_ids.get(key).copied())
    {
        Some(id) => Ok(id),
        None => Ok(*named_ids.entry(key).or_insert(preamble.push_name(decode_text(key)?)?)),
    };
    let mut releases = Vec::new();
    while !encoding.is_empty() {
        match take_operation(&mut encoding, &mut resolve_key)? {
            Step::Operation(operation) => _ = buffer.push(operation),
            Step::Release(key) => releases.push(resolve_key(key)?),
        }
    }
    preamble.releases.extend(releases);
    buffer.prepend_preamble(&preamble);
    Ok(())
}

pub fn decode_transaction(mut encoding: &[u8]) -> Result<Transaction> {
    let mut transaction = Transaction::new();
    while !encoding.is_empty() {
        let intern_key = |key| Ok(transaction.intern_key(decode_text(key)?));
        transaction = match take_operation(&mut encoding, intern_key)? {
            Step::Operation(operation) => transaction.push(operation),
            Step::Release(key) => transaction.release(decode_text(key)?),
        };
    }
    Ok(transaction)
}
