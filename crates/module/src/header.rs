//! The first page of an instrumented module's memory, which holds its marks, flags and fuel.
//!
//! The guest's addresses start after it. `HEADER_BYTES` is added to the offset of each of the
//! guest's loads and stores, and that sum does not wrap, so the guest cannot reach the header.

use wasm_encoder::{InstructionSink, MemArg};

use crate::{MEMORY_BYTES, MEMORY_PAGES, PAGE_BYTES};

pub const HEADER_BYTES: usize = PAGE_BYTES;
pub const BLOCK_BYTES: usize = 256;
pub const MAX_STORE_BYTES: usize = 16;
/// A store marks only one block, and ends at most this far beyond it.
pub const MAX_OVERHANG_BYTES: usize = 64;
/// The marks of pages start at 0.
pub const BLOCK_MARKS_OFFSET: usize = HEADER_BYTES - MEMORY_BYTES / BLOCK_BYTES;
/// The remaining fuel, as an `i64`. It can be negative.
pub const FUEL_OFFSET: usize = MEMORY_PAGES;
/// The byte that a failed `memory.grow` sets.
pub const FAILED_GROWTH_OFFSET: usize = FUEL_OFFSET + size_of::<i64>();
/// The byte that is set before the trap for exhausted fuel.
pub const OUT_OF_FUEL_OFFSET: usize = FAILED_GROWTH_OFFSET + 1;

pub(crate) fn address_header(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: 0 }
}

pub(crate) fn set_flag(sink: &mut InstructionSink<'_>, offset: usize) {
    sink.i32_const(0).i32_const(1).i32_store8(address_header(offset));
}
