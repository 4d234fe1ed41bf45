//! Adds the instructions that count a function's fuel.
//!
//! The remaining fuel is a local minus a *debt*, which is a constant at each instruction. So most
//! instructions and forward branches need no code: the local changes only where paths with
//! different debts merge. Across calls and returns, the fuel is in the memory's header.
//!
//! It is checked on entry, in each iteration of a loop, before a bulk write and after a call, so no
//! instruction runs twice between two checks. A failed check traps. wasmtime's own metering calls
//! a function that may return, around which every loop spills its registers.

use std::collections::HashSet;

use wasm_encoder::{BlockType, Function, Instruction, InstructionSink};
use wasmparser::{FunctionBody, Operator, Result};

use crate::header::{FUEL_OFFSET, OUT_OF_FUEL_OFFSET, address_header, set_flag};
use crate::nans::{find_computed_lanes, find_revealed_operand};

/// An instruction costs more than 1 if it takes as long as several others.
fn get_price(operator: &Operator<'_>) -> i64 {
    use Operator::*;
    match operator {
        Nop | Drop | Block { .. } | Loop { .. } | Else | End | Return | Unreachable => 0,
        BrIf { .. } => 2,
        Br { .. } | F32Sqrt | F64Sqrt | F32Div | F64Div => 4,
        BrTable { .. } | CallIndirect { .. } => 8,
        MemoryGrow { .. } => 12,
        _ if find_revealed_operand(operator).or(find_computed_lanes(operator)).is_some() => 7,
        _ => 1,
    }
}

struct Block {
    /// The debt with which branches arrive. The first one sets it, if it is not fixed at 0.
    branch_debt: Option<i64>,
    /// For an `if`, until its `else`.
    else_debt: Option<i64>,
    is_loop: bool,
}

pub(crate) struct Meter {
    /// The index of an `i64`.
    fuel_local: u32,
    debt: i64,
    /// The open blocks of the original function, starting with its own. The rewritten function has
    /// one more inside that, whose end is followed by the trap.
    blocks: Vec<Block>,
    table_targets: HashSet<usize>,
}

impl Meter {
    /// Appends the prologue to `function`.
    pub fn start_function(
        function: &mut Function,
        body: &FunctionBody<'_>,
        fuel_local: u32,
    ) -> Result<Self> {
        let blocks = vec![Block { branch_debt: Some(0), else_debt: None, is_loop: false }];
        let meter = Self { fuel_local, debt: 1, blocks, table_targets: find_table_targets(body)? };
        meter.load_fuel(function.instructions().block(BlockType::Empty));
        Ok(meter)
    }

    pub fn charge_fuel(&mut self, fuel: usize) {
        self.debt += fuel as i64;
    }

    /// Charges the value of the `i32` in `length_local`.
    pub fn charge_length(&self, sink: &mut InstructionSink<'_>, length_local: u32) {
        sink.local_get(self.fuel_local).local_get(length_local).i64_extend_i32_u().i64_sub();
        self.set_and_check_fuel(sink);
    }

    /// Appends `instruction`, which replaces the body's `operator` at index `position`.
    pub fn append_instruction(
        &mut self,
        function: &mut Function,
        (position, operator): (usize, &Operator<'_>),
        mut instruction: Instruction<'_>,
    ) {
        self.debt += get_price(operator);
        let sink = &mut function.instructions();
        match &mut instruction {
            Instruction::Block(_) | Instruction::If(_) => self.blocks.push(Block {
                branch_debt: self.table_targets.contains(&position).then_some(0),
                else_debt: matches!(operator, Operator::If { .. }).then_some(self.debt),
                is_loop: false,
            }),
            Instruction::Loop(_) => {
                self.set_debt(sink, 0);
                self.blocks.push(Block { branch_debt: Some(0), else_debt: None, is_loop: true });
            }
            Instruction::Else => self.end_first_arm(sink),
            Instruction::End => self.end_block(sink),
            Instruction::Br(depth) | Instruction::BrIf(depth) => {
                *depth = self.prepare_branch(sink, *depth);
            }
            Instruction::BrTable(depths, default) => {
                for depth in depths.to_mut().iter_mut().chain([default]) {
                    *depth += u32::from(self.is_return(*depth));
                }
                // This clears the debt, and serves a target that returns.
                self.store_fuel(sink);
            }
            Instruction::Return | Instruction::Call(_) | Instruction::CallIndirect { .. } => {
                self.store_fuel(sink);
            }
            _ => {}
        }
        let sink = &mut function.instruction(&instruction).instructions();
        match instruction {
            Instruction::Loop(_) => self.set_and_check_fuel(sink.local_get(self.fuel_local)),
            Instruction::Call(_) | Instruction::CallIndirect { .. } => self.load_fuel(sink),
            _ => {}
        }
    }

    fn is_return(&self, depth: u32) -> bool {
        depth as usize == self.blocks.len() - 1
    }

    fn get_block(&mut self, depth: u32) -> &mut Block {
        self.blocks.iter_mut().nth_back(depth as usize).expect("the function is valid")
    }

    /// Returns the target's depth in the rewritten function.
    fn prepare_branch(&mut self, sink: &mut InstructionSink<'_>, depth: u32) -> u32 {
        if self.is_return(depth) {
            self.store_fuel(sink);
            return depth + 1;
        }
        let debt = self.debt;
        let branch_debt = *self.get_block(depth).branch_debt.get_or_insert(debt);
        self.set_debt(sink, branch_debt);
        depth
    }

    fn end_first_arm(&mut self, sink: &mut InstructionSink<'_>) {
        self.prepare_branch(sink, 0);
        self.debt = self.get_block(0).else_debt.take().expect("an `if` is open");
    }

    fn end_block(&mut self, sink: &mut InstructionSink<'_>) {
        let block = self.get_block(0);
        // An `if` gets an `else` only if the path that skips it must change the local.
        if let Some(debt) = block.else_debt
            && *block.branch_debt.get_or_insert(debt) != debt
        {
            self.end_first_arm(sink);
            sink.else_();
        }
        if !self.get_block(0).is_loop {
            self.prepare_branch(sink, 0);
        }
        self.blocks.pop();
        if self.blocks.is_empty() {
            set_flag(sink.return_().end(), OUT_OF_FUEL_OFFSET);
            sink.unreachable();
        }
    }

    fn set_debt(&mut self, sink: &mut InstructionSink<'_>, debt: i64) {
        let change = debt - std::mem::replace(&mut self.debt, debt);
        if change != 0 {
            sink.local_get(self.fuel_local).i64_const(change).i64_add().local_set(self.fuel_local);
        }
    }

    fn store_fuel(&mut self, sink: &mut InstructionSink<'_>) {
        self.set_debt(sink, 0);
        sink.i32_const(0).local_get(self.fuel_local).i64_store(address_header(FUEL_OFFSET));
    }

    fn load_fuel(&self, sink: &mut InstructionSink<'_>) {
        self.set_and_check_fuel(sink.i32_const(0).i64_load(address_header(FUEL_OFFSET)));
    }

    /// Takes the local's new value from the stack.
    fn set_and_check_fuel(&self, sink: &mut InstructionSink<'_>) {
        sink.local_tee(self.fuel_local).i64_const(0).i64_lt_s().br_if(self.blocks.len() as u32 - 1);
    }
}

/// Returns the positions of the blocks that a `br_table` names. They must all have the same debt.
fn find_table_targets(body: &FunctionBody<'_>) -> Result<HashSet<usize>> {
    let (mut open_blocks, mut positions) = (Vec::new(), HashSet::new());
    for (position, operator) in body.get_operators_reader()?.into_iter().enumerate() {
        match operator? {
            Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                open_blocks.push(position);
            }
            Operator::End => _ = open_blocks.pop(),
            Operator::BrTable { targets } => {
                for depth in targets.targets().chain([Ok(targets.default())]) {
                    positions.extend(open_blocks.iter().nth_back(depth? as usize));
                }
            }
            _ => {}
        }
    }
    Ok(positions)
}
