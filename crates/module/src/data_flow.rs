//! Finds the instructions whose work is out of proportion to their size.
//!
//! A branch or a call takes a few bytes, but can move a thousand values. The validator checks each
//! of them, and compiled code may copy each of them, as well as every local that differs between
//! two paths that merge.

use wasmparser::{BlockType, FunctionBody, Operator, Payload, Result, TypeRef};

/// The numbers of parameters and of results.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arity {
    pub parameters: usize,
    pub results: usize,
}

impl Arity {
    fn count_values(self) -> usize {
        self.parameters + self.results
    }
}

/// The module need not be valid: an index that is out of range has no values.
#[derive(Default)]
pub(crate) struct Signatures {
    types: Vec<Arity>,
    /// By function index, so the imports come first.
    functions: Vec<Arity>,
    import_count: usize,
}

impl Signatures {
    pub fn read_payload(&mut self, payload: &Payload<'_>) -> Result<()> {
        match payload {
            Payload::TypeSection(reader) => {
                for function_type in reader.clone().into_iter_err_on_gc_types() {
                    let function_type = function_type?;
                    let (parameters, results) = (function_type.params(), function_type.results());
                    self.types.push(Arity { parameters: parameters.len(), results: results.len() });
                }
            }
            Payload::ImportSection(reader) => {
                for import in reader.clone().into_imports() {
                    if let TypeRef::Func(type_index) = import?.ty {
                        self.functions.push(self.get_type(type_index));
                        self.import_count += 1;
                    }
                }
            }
            Payload::FunctionSection(reader) => {
                for type_index in reader.clone() {
                    self.functions.push(self.get_type(type_index?));
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn count_types(&self) -> u32 {
        self.types.len() as u32
    }

    pub fn count_functions(&self) -> u32 {
        self.functions.len() as u32
    }

    pub fn get_body_arity(&self, body_index: usize) -> Arity {
        self.functions.get(self.import_count + body_index).copied().unwrap_or_default()
    }

    fn get_type(&self, index: u32) -> Arity {
        self.types.get(index as usize).copied().unwrap_or_default()
    }

    fn get_block_arity(&self, block_type: BlockType) -> Arity {
        match block_type {
            BlockType::Empty => Arity::default(),
            BlockType::Type(_) => Arity { parameters: 0, results: 1 },
            BlockType::FuncType(index) => self.get_type(index),
        }
    }

    /// Returns 0 if `operator` is not a call.
    fn count_call_values(&self, operator: &Operator<'_>) -> usize {
        match *operator {
            Operator::Call { function_index } => {
                self.functions.get(function_index as usize).map_or(0, |it| it.count_values())
            }
            Operator::CallIndirect { type_index, .. } => self.get_type(type_index).count_values(),
            _ => 0,
        }
    }

    /// Returns a bound on the values that the validator checks at the calls, blocks and branches
    /// of `body`. This takes constant time per instruction and per target of a `br_table`.
    pub fn count_checked_values(&self, body: &FunctionBody<'_>, arity: Arity) -> Result<usize> {
        // The values of each enclosing block, the innermost last.
        let mut blocks = vec![arity.count_values()];
        let mut value_count = 0;
        for operator in body.get_operators_reader()? {
            let count_label = |depth: u32| *blocks.iter().nth_back(depth as usize).unwrap_or(&0);
            value_count += match operator? {
                Operator::Block { blockty }
                | Operator::Loop { blockty }
                | Operator::If { blockty } => {
                    let count = self.get_block_arity(blockty).count_values();
                    blocks.push(count);
                    count
                }
                Operator::Else => count_label(0),
                Operator::End => blocks.pop().unwrap_or(0),
                Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => {
                    count_label(relative_depth)
                }
                Operator::BrTable { targets } => (targets.targets().chain([Ok(targets.default())]))
                    .map(|depth| depth.map(count_label))
                    .sum::<Result<_>>()?,
                Operator::Return => arity.results,
                operator => self.count_call_values(&operator),
            };
        }
        Ok(value_count)
    }

    /// Returns, for each instruction of a valid `body`, a bound on the values that compiled code
    /// moves when control reaches the point after it. Paths merge after `loop` and after the `end`
    /// of any other block. `local_count` includes the parameters.
    pub fn count_moved_values(
        &self,
        body: &FunctionBody<'_>,
        local_count: usize,
    ) -> Result<Vec<usize>> {
        struct Block {
            value_count: usize,
            loop_position: Option<usize>,
            /// A bit per local that the block assigns.
            assigned: Vec<u64>,
        }
        let create_block = |value_count, loop_position| Block {
            value_count,
            loop_position,
            assigned: vec![0; local_count.div_ceil(64)],
        };
        let (mut blocks, mut counts) = (vec![create_block(0, None)], Vec::new());
        for (position, operator) in body.get_operators_reader()?.into_iter().enumerate() {
            let operator = operator?;
            counts.push(self.count_call_values(&operator));
            match operator {
                Operator::Block { blockty }
                | Operator::Loop { blockty }
                | Operator::If { blockty } => {
                    let loop_position =
                        matches!(operator, Operator::Loop { .. }).then_some(position);
                    blocks.push(create_block(
                        self.get_block_arity(blockty).count_values(),
                        loop_position,
                    ));
                }
                Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                    let block = blocks.last_mut().expect("the function's block is open");
                    block.assigned[local_index as usize / 64] |= 1 << (local_index % 64);
                }
                // The caller pays for what the function's own `end` moves.
                Operator::End if blocks.len() > 1 => {
                    let block = blocks.pop().expect("a block is open");
                    let parent = blocks.last_mut().expect("the function's block is open");
                    let mut count = block.value_count;
                    for (parent_bits, bits) in parent.assigned.iter_mut().zip(block.assigned) {
                        *parent_bits |= bits;
                        count += bits.count_ones() as usize;
                    }
                    counts[block.loop_position.unwrap_or(position)] = count;
                }
                _ => {}
            }
        }
        Ok(counts)
    }
}
