//! Starts loading a delegation's records into the cache.

use leasehold_machine::DelegationMachine;
use leasehold_protocol::RecordSet;
use leasehold_protocol::prefetch::{prefetch_address, prefetch_memory};

/// A short patch takes about 16 bytes of a request and touches one cache line, so a buffer of up to
/// this many bytes per request byte has about half of its lines touched.
pub(in crate::engine) const PREFETCH_RATIO: usize = 8;
/// The hardware's prefetcher keeps up with the copy of a larger buffer for a program.
pub(in crate::engine) const MAX_CALL_PREFETCH_BYTES: usize = 8 * 1024;

/// Starts translating the addresses of a small set. A TLB miss costs more than a cache miss in a
/// virtual machine, and those of many sets overlap if they start together.
#[inline(always)]
pub(in crate::engine) fn prefetch_record_pages(records: &RecordSet) {
    let (spans, data) = records.get_buffers();
    prefetch_address(spans.as_ptr().cast());
    prefetch_address(data.as_ptr());
    prefetch_address(data.as_ptr_range().end.wrapping_sub(1));
}

/// Starts loading the set's spans and values, each unless it exceeds `max_bytes`.
#[inline(always)]
pub(in crate::engine) fn prefetch_records(records: &RecordSet, max_bytes: usize) {
    let (spans, data) = records.get_buffers();
    prefetch_buffer(spans, max_bytes);
    prefetch_buffer(data, max_bytes);
}

#[inline(always)]
pub(in crate::engine) fn prefetch_buffer<T>(buffer: &[T], max_bytes: usize) {
    if size_of_val(buffer) <= max_bytes {
        prefetch_memory(buffer);
    }
}

/// Starts translating the addresses that a transaction writes.
#[inline(always)]
pub(in crate::engine) fn prefetch_written_pages(machine: &DelegationMachine) {
    prefetch_address(machine.get_version_buffer().as_ptr().cast());
    prefetch_record_pages(machine.get_records());
}
