//! Compiles a program, and calls it.

use std::ops::Range;
use std::sync::LazyLock;

use leasehold_module::{
    CALL_EXPORT, INITIALIZE_EXPORT, MARKS_EXPORT, MEMORY_EXPORT, instrument_module,
};
use leasehold_protocol::limits::MAX_CALL_BYTES;
use leasehold_protocol::{Error, check_limit};
use wasmtime::{Config, Engine, Linker, Memory, Module, OperatorCost, Store, Trap, TypedFunc};

use crate::frame::{FRAME_START, write_frame};
use crate::imports::{HostState, create_linker};
use crate::reset::{Baseline, take_frame_range, take_marked_ranges};
use crate::write_set::encode_transaction;
use crate::{Call, Cause, MAX_FUEL, Output};

/// The native stack that a call may use.
const MAX_STACK_BYTES: usize = 256 * 1024;

static LINKER: LazyLock<Linker<HostState>> = LazyLock::new(|| {
    let mut config = Config::new();
    config.consume_fuel(true).max_wasm_stack(MAX_STACK_BYTES).wasm_backtrace_max_frames(None);
    // An iteration of an empty loop takes as long as several other instructions.
    config.operator_cost(OperatorCost {
        Br: 4,
        BrIf: 2,
        BrTable: 8,
        CallIndirect: 8,
        ..OperatorCost::new()
    });
    // A memory is initialized once, so an image would only hold a file descriptor.
    config.memory_init_cow(false).generate_address_map(false);
    Engine::new(&config)
        .and_then(|engine| create_linker(&engine))
        .expect("the configuration is valid")
});

/// A compiled module with its one instance. Between calls, that is always in the same state.
pub struct Program {
    store: Store<HostState>,
    entry_point: TypedFunc<u32, ()>,
    memory: Memory,
    marks: Memory,
    baseline: Baseline,
    reads_keys: bool,
    marked_ranges: Vec<Range<usize>>,
}

impl Program {
    /// Takes tens of milliseconds or more, so it must not run on an event loop.
    pub fn compile(module: &[u8]) -> Result<Self, Error> {
        Self::instantiate(&instrument_module(module)?).map_err(describe_failure)
    }

    fn instantiate(module: &[u8]) -> wasmtime::Result<Self> {
        let module = Module::from_binary(LINKER.engine(), module)?;
        let mut store = Store::new(LINKER.engine(), HostState::default());
        // Only data and element segments run here, and the module's size bounds those.
        store.set_fuel(u64::MAX)?;
        let instance = LINKER.instantiate(&mut store, &module)?;
        store.set_fuel(MAX_FUEL)?;
        instance.get_typed_func::<u32, ()>(&mut store, INITIALIZE_EXPORT)?.call(&mut store, 0)?;
        let [memory, marks] = [MEMORY_EXPORT, MARKS_EXPORT].map(|name| {
            instance.get_memory(&mut store, name).expect("the instrumentation exports it")
        });
        store.data_mut().memory = Some(memory);
        let baseline = Baseline::new(&memory.data(&store)[..FRAME_START]);
        // A data segment or the start function may have written above the module's own memory.
        let frame_area = memory.data_mut(&mut store)[FRAME_START..].iter_mut();
        frame_area.filter(|byte| **byte != 0).for_each(|byte| *byte = 0);
        Ok(Self {
            entry_point: instance.get_typed_func(&mut store, CALL_EXPORT)?,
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
        self.store.set_fuel(MAX_FUEL).expect("fuel is enabled");
        let status = self.entry_point.call(&mut self.store, FRAME_START as u32);
        output.fuel = MAX_FUEL - self.store.get_fuel().expect("fuel is enabled");

        let mut effects = std::mem::take(&mut self.store.data_mut().effects);
        let memories = (self.memory.data(&self.store), self.marks.data(&self.store));
        let status = match (status, effects.rejection.take()) {
            (Err(error), _) => {
                // Compiled code does not write back its fuel counter when it traps.
                output.fuel = MAX_FUEL;
                Err(describe_failure(error))
            }
            (Ok(()), Some(message)) => Err(Error::ProgramRejected(message)),
            (Ok(()), None) => encode_transaction(memories, call, &effects, &mut output.operations),
        };
        (output.result, output.reply) = (effects.result, effects.reply);
        output.log_lines = effects.log_lines;
        self.reset_memory(frame);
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

#[cold]
fn describe_failure(error: wasmtime::Error) -> Error {
    Error::ProgramTrapped(match (error.downcast_ref::<Error>(), error.downcast_ref::<Trap>()) {
        (Some(Error::ProgramTrapped(message)), _) => message.clone(),
        (_, Some(Trap::OutOfFuel)) => format!("the call used more than {MAX_FUEL} units of fuel"),
        _ => format!("{error:#}"),
    })
}
