//! Moves the guest's addresses behind the header, and marks what it writes.

use std::convert::Infallible;

use wasm_encoder::reencode::{Error, Reencode};
use wasm_encoder::{BlockType, ConstExpr, DataSection, Function, InstructionSink, MemArg, ValType};
use wasmparser::{Data, DataKind, Operator};

use crate::header::{
    BLOCK_BYTES, BLOCK_MARKS_OFFSET, HEADER_BYTES, MAX_OVERHANG_BYTES, MAX_STORE_BYTES,
    address_header,
};
use crate::{MEMORY_BYTES, PAGE_BYTES};

/// Adds `HEADER_BYTES` to constant offsets. One that saturates is out of bounds, as it was before.
pub(crate) struct Relocator;

impl Reencode for Relocator {
    type Error = Infallible;

    fn mem_arg(&mut self, memarg: wasmparser::MemArg) -> Result<MemArg, Error> {
        let offset = (memarg.offset + HEADER_BYTES as u64).min(u32::MAX.into());
        Ok(MemArg { offset, align: memarg.align.into(), memory_index: 0 })
    }

    fn parse_data(&mut self, section: &mut DataSection, segment: Data<'_>) -> Result<(), Error> {
        // No accepted instruction can use a passive segment.
        if let DataKind::Active { offset_expr, .. } = segment.kind {
            let offset = evaluate_offset(&offset_expr)?.saturating_add(HEADER_BYTES as u32);
            section.active(0, &ConstExpr::i32_const(offset as i32), segment.data.iter().copied());
        }
        Ok(())
    }
}

/// A constant expression can read only imported globals, and a program has none.
fn evaluate_offset(expression: &wasmparser::ConstExpr<'_>) -> Result<u32, Error> {
    let mut stack = Vec::new();
    for operator in expression.get_operators_reader() {
        let mut apply_operation = |operation: fn(u32, u32) -> u32| {
            stack.pop().zip(stack.pop()).map(|(right, left)| operation(left, right))
        };
        let value = match operator? {
            Operator::I32Const { value } => Some(value as u32),
            Operator::I32Add => apply_operation(u32::wrapping_add),
            Operator::I32Sub => apply_operation(u32::wrapping_sub),
            Operator::I32Mul => apply_operation(u32::wrapping_mul),
            Operator::End => break,
            _ => None,
        };
        stack.push(value.ok_or(Error::InvalidConstExpr)?);
    }
    stack.pop().ok_or(Error::InvalidConstExpr)
}

/// Pushes the operand of a bulk write for the guest's address in the local `address`. One that is
/// out of bounds stays so.
pub(crate) fn relocate_address(sink: &mut InstructionSink<'_>, address: u32) {
    sink.local_get(address).i32_const(HEADER_BYTES as i32).i32_add().i32_const(-1);
    sink.local_get(address).i32_const(MEMORY_BYTES as i32).i32_le_u().select();
}

/// Must directly follow the store. That has then not trapped, so its marks are inside the header.
pub(crate) fn mark_store(sink: &mut InstructionSink<'_>, address: u32, offset: u64) {
    if offset > (MAX_OVERHANG_BYTES - MAX_STORE_BYTES) as u64 {
        sink.local_get(address).i32_const(offset as i32).i32_add().local_set(address);
    }
    mark_address(sink, address);
}

fn mark_address(sink: &mut InstructionSink<'_>, address: u32) {
    for (unit_bytes, offset) in [(BLOCK_BYTES, BLOCK_MARKS_OFFSET), (PAGE_BYTES, 0)] {
        sink.local_get(address).i32_const(unit_bytes.ilog2() as i32).i32_shr_u();
        sink.i32_const(1).i32_store8(address_header(offset));
    }
}

/// Takes an address and a length. A call can overflow the stack, so this one must precede the bulk
/// write. It ignores a range that is out of bounds, for which that write traps without an effect.
pub(crate) fn create_mark_range_function() -> Function {
    let (address, length, end) = (0, 1, 2);
    let mut function = Function::new([(1, ValType::I32)]);
    let sink = &mut function.instructions();
    sink.local_get(address).local_get(length).i32_add().local_tee(end);
    sink.local_get(address).i32_le_u().br_if(0);
    sink.local_get(end).i32_const(MEMORY_BYTES as i32).i32_gt_u().br_if(0);
    sink.local_get(address).i32_const(-(BLOCK_BYTES as i32)).i32_and().local_set(address);
    mark_address(sink.loop_(BlockType::Empty), address);
    sink.local_get(address).i32_const(BLOCK_BYTES as i32).i32_add().local_tee(address);
    sink.local_get(end).i32_lt_u().br_if(0).end().end();
    function
}
