//! The instance of a program, and its calls.

use std::ops::Range;

use leasehold_module::{
    ADDED_FUNCTION_COUNT, CALL_EXPORT, FAILED_GROWTH_OFFSET, INITIALIZE_EXPORT, MARKS_EXPORT,
    MEMORY_EXPORT,
};
use leasehold_protocol::limits::{DEFAULT_FUEL, MAX_CALL_BYTES};
use leasehold_protocol::{Error, check_limit};
use wasmtime::{Memory, Module, Store, Trap, TypedFunc};

use crate::frame::{FRAME_START, write_frame};
use crate::imports::HostState;
use crate::reset::{Baseline, find_written_range, take_frame_range, take_marked_ranges};
use crate::traps::{TrapContext, describe_trap};
use crate::write_set::encode_transaction;
use crate::{Call, Cause, CompileError, CompiledModule, MemoryProtection, Output};

/// For the start function, which serves all matches of a program.
const START_FUEL: u64 = DEFAULT_FUEL as u64;

/// A compiled module with its one instance. Between calls, that is always in the same state.
pub struct Program {
    store: Store<HostState>,
    entry_point: TypedFunc<u32, ()>,
    memory: Memory,
    marks: Memory,
    baseline: Baseline,
    reads_keys: bool,
    function_count: u32,
    marked_ranges: Vec<Range<usize>>,
}

impl Program {
    /// Compiles in this process, which suits only a trusted module.
    pub fn compile(module: &[u8]) -> Result<Self, CompileError> {
        Self::instantiate(&CompiledModule::compile(module, MemoryProtection::GuardRegions)?)
    }

    /// Runs the start function. It takes milliseconds, so it must not run on an event loop.
    pub fn instantiate(compiled: &CompiledModule) -> Result<Self, CompileError> {
        let (module, linker) = (&compiled.module, compiled.protection.get_linker());
        let function_count = count_own_functions(module);
        let describe_failure = |error, has_failed_growth| {
            let context = TrapContext { fuel_limit: START_FUEL, has_failed_growth, function_count };
            CompileError::Program(describe_trap(&error, context))
        };
        let mut store = Store::new(linker.engine(), HostState::default());
        // Only data and element segments run here, and the module's size bounds those.
        store.set_fuel(u64::MAX).expect("fuel is enabled");
        let instance =
            linker.instantiate(&mut store, module).map_err(|error| match error.is::<Trap>() {
                true => describe_failure(error, false),
                false => CompileError::from_host_error(error),
            })?;
        let [memory, marks] = [MEMORY_EXPORT, MARKS_EXPORT].map(|name| {
            instance.get_memory(&mut store, name).expect("the instrumentation exports it")
        });
        let [initialize, entry_point] = [INITIALIZE_EXPORT, CALL_EXPORT].map(|name| {
            instance.get_typed_func(&mut store, name).expect("the instrumentation exports it")
        });
        store.set_fuel(START_FUEL).expect("fuel is enabled");
        let status = initialize.call(&mut store, 0);
        let has_failed_growth = take_failed_growth(marks.data_mut(&mut store));
        status.map_err(|error| describe_failure(error, has_failed_growth))?;
        store.data_mut().memory = Some(memory);
        let baseline = Baseline::new(&memory.data(&store)[..FRAME_START]);
        // A data segment or the start function may have written above the module's own memory.
        let frame_area = memory.data_mut(&mut store)[FRAME_START..].iter_mut();
        frame_area.filter(|byte| **byte != 0).for_each(|byte| *byte = 0);
        Ok(Self {
            entry_point,
            function_count,
            reads_keys: module
                .imports()
                .any(|import| matches!(import.name(), "get_key" | "find_key")),
            marked_ranges: Vec::new(),
            store,
            memory,
            marks,
            baseline,
        })
    }

    /// Overwrites `output`. The result and `output` depend only on the module and on `call`.
    pub fn run_call(&mut self, call: &Call<'_>, output: &mut Output) -> Result<(), Error> {
        output.operations.clear();
        output.log_lines.clear();
        output.fuel = 0;
        if let Cause::Input { input, .. } = call.cause {
            check_limit("the input's size in bytes", input.len(), MAX_CALL_BYTES)?;
        }
        let (memory, host) = self.memory.data_and_store_mut(&mut self.store);
        let frame = write_frame(memory, call);
        host.record_count = call.records.len();
        host.keys = self.reads_keys.then(|| call.keys.get_keys().clone());
        let Call { fuel_limit, .. } = *call;
        self.store.set_fuel(fuel_limit).expect("fuel is enabled");
        let status = self.entry_point.call(&mut self.store, FRAME_START as u32);
        output.fuel = fuel_limit - self.store.get_fuel().expect("fuel is enabled");
        let has_failed_growth = take_failed_growth(self.marks.data_mut(&mut self.store));

        let mut effects = std::mem::take(&mut self.store.data_mut().effects);
        let status = match (status, effects.rejection.take()) {
            (Err(error), _) => {
                // Compiled code does not write back its fuel counter when it traps.
                output.fuel = fuel_limit;
                let function_count = self.function_count;
                Err(describe_trap(
                    &error,
                    TrapContext { fuel_limit, has_failed_growth, function_count },
                ))
            }
            (Ok(()), Some(message)) => Err(Error::ProgramRejected(message)),
            (Ok(()), None) => {
                let (memory, marks) = (self.memory.data(&self.store), self.marks.data(&self.store));
                let written = find_written_range(marks, frame.range.clone());
                encode_transaction(
                    (memory, written),
                    frame.dense_start,
                    call,
                    &effects,
                    &mut output.operations,
                )
            }
        };
        (output.result, output.reply) = (effects.result, effects.reply);
        output.log_lines = effects.log_lines;
        self.reset_memory(frame.range);
        status
    }

    fn reset_memory(&mut self, frame: Range<usize>) {
        let marks = self.marks.data_mut(&mut self.store);
        let frame = take_frame_range(marks, frame);
        take_marked_ranges(marks, &mut self.marked_ranges);
        let memory = self.memory.data_mut(&mut self.store);
        for range in self.marked_ranges.drain(..).chain([frame]) {
            self.baseline.restore_range(memory, range);
        }
    }

    /// Returns the instance's memory, for tests of the reset.
    pub fn get_memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }
}

fn count_own_functions(module: &Module) -> u32 {
    (module.imports().len() + module.functions().len()) as u32 - ADDED_FUNCTION_COUNT
}

fn take_failed_growth(marks: &mut [u8]) -> bool {
    std::mem::take(&mut marks[FAILED_GROWTH_OFFSET]) != 0
}
