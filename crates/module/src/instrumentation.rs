//! Rewrites a module so that one instance can serve every match of its program.
//!
//! This is the boundary between those matches. After the rewrite:
//!
//! - Every write sets *marks* in the memory's header, which the module's own code cannot reach:
//!   one for its block and one for its page. The runtime restores the marked blocks after a call.
//! - The memory has a fixed size. `memory.size` and `memory.grow` use a global instead.
//! - The entry point resets all mutable globals to their values after the start function.
//! - A NaN becomes canonical wherever its bits could be observed, since those differ between CPUs.
//! - Every function counts its fuel, and traps when that is exhausted.

use leasehold_protocol::Error;
use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, Function,
    FunctionSection, GlobalSection, GlobalType, Instruction, MemorySection, MemoryType, Module,
    RawSection, SectionId, TypeSection, ValType,
};
use wasmparser::{FunctionBody, Operator, Parser, Payload};

use crate::data_flow::Signatures;
use crate::header::{FAILED_GROWTH_OFFSET, HEADER_BYTES, set_flag};
use crate::memory_access::{Relocator, create_mark_range_function, mark_store, relocate_address};
use crate::metering::Meter;
use crate::nans::{canonicalize_operand, canonicalize_result};
use crate::validation::validate_within_budget;
use crate::{
    CALL_EXPORT, MAX_GUEST_PAGES, MEMORY_EXPORT, MEMORY_PAGES, PAGE_BYTES, PRESENCE_EXPORT,
    UPGRADE_EXPORT,
};

/// The functions that follow the module's own.
pub const ADDED_FUNCTION_COUNT: u32 = 6;
/// Runs the start function, and saves the globals. It has the type of [`CALL_EXPORT`].
pub const INITIALIZE_EXPORT: &str = "initialize";

/// What a write costs besides its instruction.
const MARK_FUEL: usize = 13;
/// The step in which fuel is added where an instruction does the work of many.
const SURCHARGE_FUEL: usize = 8;
/// Moving a value takes a quarter of the time of an average instruction.
const VALUES_PER_SURCHARGE: usize = 4 * SURCHARGE_FUEL;
/// A function touches each page of its native frame on entry, and its size bounds that frame.
const BODY_BYTES_PER_SURCHARGE: usize = 4096;

type Result<T> = std::result::Result<T, reencode::Error>;

/// Validates `module`, and returns its instrumented form.
pub fn instrument_module(module: &[u8]) -> std::result::Result<Vec<u8>, Error> {
    // Earlier releases deployed modules without a budget.
    validate_within_budget(module, usize::MAX)?;
    let rewritten = Rewriter::default().rewrite_module(module);
    rewritten.map_err(|error| Error::Invalid(format!("cannot instrument the module: {error}")))
}

/// Additions go to the end of each index space, so the module's own indexes stay valid.
#[derive(Default)]
struct Rewriter<'a> {
    types: TypeSection,
    functions: FunctionSection,
    globals: GlobalSection,
    data: DataSection,
    unchanged: Vec<RawSection<'a>>,
    bodies: Vec<FunctionBody<'a>>,
    signatures: Signatures,
    /// The custom section with the names of functions.
    names: Option<RawSection<'a>>,
    mutable_globals: Vec<(u32, GlobalType, ConstExpr)>,
    initial_pages: i32,
    max_pages: i32,
    call_function: u32,
    upgrade_function: Option<u32>,
    presence_function: Option<u32>,
    start_function: Option<u32>,
}

/// The indexes of what the rewritten functions refer to.
#[derive(Clone, Copy)]
struct Additions {
    page_count_global: u32,
    mark_range_function: u32,
    grow_function: u32,
}

impl<'a> Rewriter<'a> {
    fn rewrite_module(mut self, module: &'a [u8]) -> Result<Vec<u8>> {
        for payload in Parser::new(0).parse_all(module) {
            self.read_payload(module, payload?)?;
        }
        let first_function = self.signatures.count_functions();
        let additions = Additions {
            page_count_global: self.globals.len(),
            mark_range_function: first_function,
            grow_function: first_function + 1,
        };
        let mut code = CodeSection::new();
        for (body_index, body) in self.bodies.iter().enumerate() {
            code.function(&rewrite_function((body_index, body), &self.signatures, additions)?);
        }
        let grow = create_grow_function(additions.page_count_global, self.max_pages);
        let [initialize, call, upgrade, presence] = self.create_entry_points();
        let functions: [_; ADDED_FUNCTION_COUNT as usize] = [
            (create_mark_range_function(), 2, 0),
            (grow, 1, 1),
            (initialize, 1, 0),
            (call, 1, 0),
            (upgrade, 1, 0),
            (presence, 1, 0),
        ];
        for (type_index, (function, parameter_count, result_count)) in
            (self.signatures.count_types()..).zip(functions)
        {
            self.functions.function(type_index);
            let [parameters, results] =
                [parameter_count, result_count].map(|count| vec![ValType::I32; count]);
            self.types.ty().function(parameters, results);
            code.function(&function);
        }
        let mut exports = ExportSection::new();
        exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
        exports.export(INITIALIZE_EXPORT, ExportKind::Func, first_function + 2);
        exports.export(CALL_EXPORT, ExportKind::Func, first_function + 3);
        exports.export(UPGRADE_EXPORT, ExportKind::Func, first_function + 4);
        if self.presence_function.is_some() {
            exports.export(PRESENCE_EXPORT, ExportKind::Func, first_function + 5);
        }
        Ok(self.assemble_module(&exports, &code))
    }

    fn read_payload(&mut self, module: &'a [u8], payload: Payload<'a>) -> Result<()> {
        if let Payload::ImportSection(_) | Payload::TableSection(_) | Payload::ElementSection(_) =
            payload
            && let Some((id, range)) = payload.as_section()
        {
            self.unchanged.push(RawSection { id, data: &module[range] });
        }
        self.signatures.read_payload(&payload)?;
        match payload {
            Payload::TypeSection(reader) => {
                RoundtripReencoder.parse_type_section(&mut self.types, reader)?;
            }
            Payload::FunctionSection(reader) => {
                RoundtripReencoder.parse_function_section(&mut self.functions, reader)?;
            }
            Payload::CustomSection(reader) if reader.name() == "name" => {
                let (id, data) = (SectionId::Custom.into(), &module[reader.range()]);
                self.names = Some(RawSection { id, data });
            }
            Payload::MemorySection(reader) => {
                for memory in reader {
                    let memory = memory?;
                    self.initial_pages = memory.initial as i32;
                    self.max_pages =
                        memory.maximum.unwrap_or(u64::MAX).min(MAX_GUEST_PAGES as u64) as i32;
                }
            }
            Payload::GlobalSection(reader) => {
                for global in reader {
                    let global = global?;
                    let global_type = RoundtripReencoder.global_type(global.ty)?;
                    self.add_global(global_type, RoundtripReencoder.const_expr(global.init_expr)?);
                }
            }
            Payload::ExportSection(reader) => {
                for export in reader {
                    let export = export?;
                    match export.name {
                        CALL_EXPORT => self.call_function = export.index,
                        UPGRADE_EXPORT => self.upgrade_function = Some(export.index),
                        PRESENCE_EXPORT => self.presence_function = Some(export.index),
                        _ => {}
                    }
                }
            }
            Payload::DataSection(reader) => Relocator.parse_data_section(&mut self.data, reader)?,
            Payload::StartSection { func, .. } => self.start_function = Some(func),
            Payload::CodeSectionEntry(body) => self.bodies.push(body),
            _ => {}
        }
        Ok(())
    }

    fn add_global(&mut self, global_type: GlobalType, value: ConstExpr) {
        let index = self.globals.len();
        self.globals.global(global_type, &value);
        self.mutable_globals.extend(global_type.mutable.then_some((index, global_type, value)));
    }

    /// Adds the page count and a saved copy of each mutable global. Returns the functions that
    /// initialize the instance, make a call, and run each optional handler that the module has.
    fn create_entry_points(&mut self) -> [Function; 4] {
        let page_count_type = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
        self.add_global(page_count_type, ConstExpr::i32_const(self.initial_pages));
        let (mut initialize, mut call) = (Function::new([]), Function::new([]));
        if let Some(start_function) = self.start_function {
            initialize.instructions().call(start_function);
        }
        for (index, global_type, value) in &self.mutable_globals {
            let saved_index = self.globals.len();
            self.globals.global(*global_type, value);
            initialize.instructions().global_get(*index).global_set(saved_index);
            call.instructions().global_get(saved_index).global_set(*index);
        }
        initialize.instructions().end();
        let handlers = [Some(self.call_function), self.upgrade_function, self.presence_function];
        let [call, upgrade, presence] = handlers.map(|handler| {
            let mut entry_point = call.clone();
            if let Some(handler) = handler {
                entry_point.instructions().local_get(0).call(handler);
            }
            entry_point.instructions().end();
            entry_point
        });
        [initialize, call, upgrade, presence]
    }

    fn assemble_module(&self, exports: &ExportSection, code: &CodeSection) -> Vec<u8> {
        let mut memories = MemorySection::new();
        let page_count = (HEADER_BYTES / PAGE_BYTES + MEMORY_PAGES) as u64;
        memories.memory(MemoryType {
            minimum: page_count,
            maximum: Some(page_count),
            memory64: false,
            shared: false,
            page_size_log2: None,
        });
        let copy_section = |module: &mut Module, id: SectionId| {
            for section in self.unchanged.iter().filter(|section| section.id == u8::from(id)) {
                module.section(section);
            }
        };
        let mut module = Module::new();
        copy_section(module.section(&self.types), SectionId::Import);
        copy_section(module.section(&self.functions), SectionId::Table);
        module.section(&memories).section(&self.globals);
        copy_section(module.section(exports), SectionId::Element);
        module.section(code).section(&self.data);
        if let Some(names) = &self.names {
            module.section(names);
        }
        module.finish()
    }
}

/// The indexes of the added locals that hold an operand of each type.
pub(crate) struct Scratch {
    pub i32: u32,
    pub i64: u32,
    pub f32: u32,
    pub f64: u32,
    pub v128: u32,
}

fn rewrite_function(
    (body_index, body): (usize, &FunctionBody<'_>),
    signatures: &Signatures,
    additions: Additions,
) -> Result<Function> {
    let (mut locals, mut first) =
        (Vec::new(), signatures.get_body_arity(body_index).parameters as u32);
    for declaration in body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, RoundtripReencoder.val_type(value_type)?));
        first += count;
    }
    locals.extend([(3, ValType::I32), (2, ValType::I64), (1, ValType::F32), (1, ValType::F64)]);
    locals.push((1, ValType::V128));
    let [address, length, i32, i64, fuel, f32, f64, v128] =
        std::array::from_fn(|index| first + index as u32);
    let scratch = Scratch { i32, i64, f32, f64, v128 };
    let mut function = Function::new(locals);
    let mut meter = Meter::start_function(&mut function, body, fuel)?;
    meter.charge_fuel(body.as_bytes().len() / BODY_BYTES_PER_SURCHARGE * SURCHARGE_FUEL);
    let move_counts = signatures.count_moved_values(body, first as usize)?;
    for (position, operator) in body.get_operators_reader()?.into_iter().enumerate() {
        let (operator, sink) = (operator?, &mut function.instructions());
        canonicalize_operand(sink, &operator, &scratch);
        let store = describe_store(&operator, &scratch);
        if let Some((value, _)) = store {
            meter.charge_fuel(MARK_FUEL);
            sink.local_set(value).local_tee(address).local_get(value);
        } else if let Operator::MemoryCopy { .. } | Operator::MemoryFill { .. } = operator {
            meter.charge_fuel(MARK_FUEL);
            meter.charge_length(sink.local_set(length).local_set(i32).local_set(address), length);
            sink.local_get(address).local_get(length).call(additions.mark_range_function);
            relocate_address(sink, address);
            match operator {
                Operator::MemoryCopy { .. } => relocate_address(sink, i32),
                _ => _ = sink.local_get(i32),
            }
            sink.local_get(length);
        }
        let instruction = match operator {
            Operator::MemorySize { .. } => Instruction::GlobalGet(additions.page_count_global),
            Operator::MemoryGrow { .. } => Instruction::Call(additions.grow_function),
            _ => Relocator.instruction(operator.clone())?,
        };
        meter.append_instruction(&mut function, (position, &operator), instruction);
        canonicalize_result(&mut function.instructions(), &operator, &scratch);
        if let Some((_, offset)) = store {
            mark_store(&mut function.instructions(), address, offset);
        }
        meter.charge_fuel(move_counts[position] / VALUES_PER_SURCHARGE * SURCHARGE_FUEL);
    }
    Ok(function)
}

/// If `operator` is a store, returns the scratch local for its value, and its offset.
fn describe_store(operator: &Operator<'_>, scratch: &Scratch) -> Option<(u32, u64)> {
    use Operator::*;
    let (value, memarg) = match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => (scratch.i32, memarg),
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => (scratch.i64, memarg),
        F32Store { memarg } => (scratch.f32, memarg),
        F64Store { memarg } => (scratch.f64, memarg),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (scratch.v128, memarg),
        _ => return None,
    };
    Some((value, memarg.offset))
}

fn create_grow_function(page_count: u32, max_pages: i32) -> Function {
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    sink.local_get(0).i32_const(max_pages).global_get(page_count).i32_sub().i32_gt_u();
    set_flag(sink.if_(BlockType::Empty), FAILED_GROWTH_OFFSET);
    sink.i32_const(-1).return_().end();
    sink.global_get(page_count).global_get(page_count).local_get(0).i32_add();
    sink.global_set(page_count).end();
    function
}
