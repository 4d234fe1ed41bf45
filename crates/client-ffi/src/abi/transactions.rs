//! Builds transactions for C. A transaction is a byte string in the encoding of `leasehold_submit`.
//! Each function appends one operation. Integers are unsigned, 64 bits wide and little-endian, and
//! an absent record counts as 0.

use std::ffi::{CStr, c_char};

use super::to_slice;
use crate::operations::{OperationKind, append_operation};
use crate::value::Value;

/// Invalid UTF-8 stays as it is, so that the transaction is refused. A null pointer is empty.
unsafe fn to_bytes<'a>(text: *const c_char) -> &'a [u8] {
    // SAFETY: `text` ends with a zero, by the contract of the `abi` module.
    if text.is_null() { &[] } else { unsafe { CStr::from_ptr(text) }.to_bytes() }
}

unsafe fn append(
    transaction: Option<&mut Value>,
    kind: OperationKind,
    key: *const c_char,
    offset: u32,
    value: &[u8],
) {
    if let Some(Value::Bytes(encoding)) = transaction {
        // SAFETY: the contract of the `abi` module.
        append_operation(encoding, kind, unsafe { to_bytes(key) }, offset, value);
    }
}

/// Returns an empty transaction, for the `leasehold_append_*` operations. It is a byte string.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_transaction() -> Box<Value> {
    Box::new(Value::Bytes(Vec::new()))
}

/// Removes the operations and keeps the allocation.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_clear_transaction(transaction: Option<&mut Value>) {
    if let Some(Value::Bytes(encoding)) = transaction {
        encoding.clear();
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_put(
    transaction: Option<&mut Value>,
    key: *const c_char,
    value: *const u8,
    length: usize,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Put, key, 0, to_slice(value, length)) }
}

/// Overwrites bytes inside an existing record.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_patch(
    transaction: Option<&mut Value>,
    key: *const c_char,
    offset: u32,
    bytes: *const u8,
    length: usize,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Patch, key, offset, to_slice(bytes, length)) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_delete(
    transaction: Option<&mut Value>,
    key: *const c_char,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Delete, key, 0, &[]) }
}

/// Adds to the unsigned, 64-bit, little-endian integer at `offset`. An absent record counts as 0.
/// Fails the transaction if the result is negative or overflows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_add(
    transaction: Option<&mut Value>,
    key: *const c_char,
    offset: u32,
    delta: i64,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Add, key, offset, &delta.to_le_bytes()) }
}

/// Moves `amount` between two integers. Fails the transaction if the source has less.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_transfer(
    transaction: Option<&mut Value>,
    source: *const c_char,
    source_offset: u32,
    target: *const c_char,
    target_offset: u32,
    amount: u64,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe {
        let value = [&amount.to_le_bytes(), &target_offset.to_le_bytes()[..], to_bytes(target)];
        append(transaction, OperationKind::Transfer, source, source_offset, &value.concat());
    }
}

/// Moves `amount` to a record that may be locked or outside the delegation: the ledger holds the
/// credit until `target` is free. On an executor, only the owner's finish may have one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_credit(
    transaction: Option<&mut Value>,
    source: *const c_char,
    target: *const c_char,
    amount: u64,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe {
        let value = [&amount.to_le_bytes(), to_bytes(target)].concat();
        append(transaction, OperationKind::Credit, source, 0, &value);
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_expect_value(
    transaction: Option<&mut Value>,
    key: *const c_char,
    value: *const u8,
    length: usize,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::ExpectValue, key, 0, to_slice(value, length)) }
}

/// `version` is an item of the `versions` of a read.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_expect_version(
    transaction: Option<&mut Value>,
    key: *const c_char,
    version: *const c_char,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::ExpectVersion, key, 0, to_bytes(version)) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_expect_absent(
    transaction: Option<&mut Value>,
    key: *const c_char,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::ExpectAbsent, key, 0, &[]) }
}

/// Takes `key` out of the delegation after the last operation. The commit unlocks it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_release(
    transaction: Option<&mut Value>,
    key: *const c_char,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Release, key, 0, &[]) }
}

/// Passes `input` to the delegation's program. It must be the transaction's only operation.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn leasehold_append_call(
    transaction: Option<&mut Value>,
    input: *const u8,
    length: usize,
) {
    // SAFETY: the contract of the `abi` module.
    unsafe { append(transaction, OperationKind::Call, c"".as_ptr(), 0, to_slice(input, length)) }
}
