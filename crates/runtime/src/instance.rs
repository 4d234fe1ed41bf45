//! The instance of a program, and its calls.

use std::ops::Range;

use leasehold_module::{
    ADDED_FUNCTION_COUNT, CALL_EXPORT, HEADER_BYTES, INITIALIZE_EXPORT, MAX_STORE_BYTES,
    MEMORY_BYTES, MEMORY_EXPORT, PRESENCE_EXPORT, UPGRADE_EXPORT,
};
use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_protocol::{Error, check_input_size};
use wasmtime::{Memory, Module, Store, Trap, TypedFunc};

use crate::frame::{FRAME_START, write_frame};
use crate::header::{Flags, get_fuel, set_fuel, take_flags};
use crate::imports::HostState;
use crate::reset::{
    Baseline, find_written_range, mark_range, take_frame_range, take_marked_ranges,
};
use crate::time_limit::{get_epoch, handle_epoch, start_epochs};
use crate::traps::{TrapContext, describe_trap};
use crate::write_set::encode_transaction;
use crate::{Call, Cause, CompileError, CompiledModule, MemoryProtection, Output};

/// For the start function, which serves all matches of a program.
const START_FUEL: u64 = DEFAULT_FUEL as u64;

/// A compiled module with its one instance. Between calls, that is always in the same state.
pub struct Program {
    store: Store<HostState>,
    entry_point: TypedFunc<u32, ()>,
    upgrade_entry_point: TypedFunc<u32, ()>,
    presence_entry_point: Option<TypedFunc<u32, ()>>,
    observes_presence: bool,
    memory: Memory,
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
        let (module, linker) = (&compiled.module, compiled.options.get_linker());
        let function_count = count_own_functions(module);
        let describe_failure = |error, flags| {
            let context = TrapContext { fuel_limit: START_FUEL, flags, function_count };
            CompileError::Program(describe_trap(&error, context))
        };
        let mut store = Store::new(linker.engine(), HostState::default());
        if compiled.options.has_time_limit {
            start_epochs(linker.engine())?;
            store.epoch_deadline_callback(|store| Ok(handle_epoch(store.data().start_epoch)));
        }
        // `START_FUEL` bounds the start function.
        store.set_epoch_deadline(u32::MAX.into());
        let instance =
            linker.instantiate(&mut store, module).map_err(|error| match error.is::<Trap>() {
                true => describe_failure(error, Flags::default()),
                false => CompileError::from_host_error(error),
            })?;
        let memory =
            instance.get_memory(&mut store, MEMORY_EXPORT).expect("the instrumentation exports it");
        let [initialize, entry_point, upgrade_entry_point] =
            [INITIALIZE_EXPORT, CALL_EXPORT, UPGRADE_EXPORT].map(|name| {
                instance.get_typed_func(&mut store, name).expect("the instrumentation exports it")
            });
        let presence_entry_point = instance.get_typed_func(&mut store, PRESENCE_EXPORT).ok();
        set_fuel(memory.data_mut(&mut store), START_FUEL);
        let status = initialize.call(&mut store, 0);
        let flags = take_flags(memory.data_mut(&mut store));
        status.map_err(|error| describe_failure(error, flags))?;
        store.data_mut().memory = Some(memory);
        let guest_memory = &mut memory.data_mut(&mut store)[HEADER_BYTES..];
        let baseline = Baseline::new(&guest_memory[..FRAME_START]);
        // A data segment or the start function may have written above the module's own memory.
        let frame_area = guest_memory[FRAME_START..].iter_mut();
        frame_area.filter(|byte| **byte != 0).for_each(|byte| *byte = 0);
        Ok(Self {
            entry_point,
            upgrade_entry_point,
            observes_presence: presence_entry_point.is_some()
                || module.imports().any(|import| import.name() == "get_connected_slots"),
            presence_entry_point,
            function_count,
            reads_keys: module
                .imports()
                .any(|import| matches!(import.name(), "get_key" | "find_key")),
            marked_ranges: Vec::new(),
            store,
            memory,
            baseline,
        })
    }

    /// If false, the module has no view of presence, and needs no `Cause::Presence`.
    pub fn observes_presence(&self) -> bool {
        self.observes_presence
    }

    /// Overwrites `output`. The result and `output` depend only on the module and on `call`, unless
    /// it exceeds a time limit.
    pub fn run_call(&mut self, call: &Call<'_>, output: &mut Output) -> Result<(), Error> {
        output.operations.clear();
        output.log_lines.clear();
        output.fuel = 0;
        if let Cause::Input { input, .. } = call.cause {
            check_input_size(input)?;
        }
        let (memory, host) = self.memory.data_and_store_mut(&mut self.store);
        let Call { fuel_limit, .. } = *call;
        set_fuel(memory, fuel_limit);
        let frame = write_frame(&mut memory[HEADER_BYTES..], call);
        host.record_count = call.records.len();
        host.connected_slots = call.connected_slots;
        host.keys = self.reads_keys.then(|| call.keys.get_keys().clone());
        host.start_epoch = get_epoch();
        self.store.set_epoch_deadline(1);
        let entry_point = match call.cause {
            Cause::Upgrade => Some(&self.upgrade_entry_point),
            Cause::Presence { .. } => self.presence_entry_point.as_ref(),
            Cause::Input { .. } | Cause::Tick { .. } => Some(&self.entry_point),
        };
        let status = entry_point
            .map_or(Ok(()), |function| function.call(&mut self.store, FRAME_START as u32));

        let (memory, HostState { effects, .. }) = self.memory.data_and_store_mut(&mut self.store);
        let (header, memory) = memory.split_at_mut(HEADER_BYTES);
        output.fuel = fuel_limit - get_fuel(header);
        let (flags, mut effects) = (take_flags(header), std::mem::take(effects));
        let status = match (status, effects.rejection.take()) {
            (Err(error), _) => {
                // Compiled code does not write back its fuel counter when it traps.
                output.fuel = fuel_limit;
                // On some CPUs, a store across the memory's end writes its first bytes.
                mark_range(header, MEMORY_BYTES - MAX_STORE_BYTES..MEMORY_BYTES);
                let function_count = self.function_count;
                Err(describe_trap(&error, TrapContext { fuel_limit, flags, function_count }))
            }
            (Ok(()), Some(message)) => Err(Error::ProgramRejected(message)),
            (Ok(()), None) => encode_transaction(
                (memory, find_written_range(header, frame.range.clone())),
                frame.dense_start,
                call,
                &effects.call,
                &mut output.operations,
            ),
        };
        (output.result, output.reply) = (effects.call.result, effects.call.reply);
        (output.messages, output.log_lines) = (effects.call.messages, effects.log_lines);

        let frame = take_frame_range(header, frame.range);
        take_marked_ranges(header, &mut self.marked_ranges);
        for range in self.marked_ranges.drain(..).chain([frame]) {
            self.baseline.restore_range(memory, range);
        }
        status
    }

    /// Returns the guest's memory, for tests of the reset.
    pub fn get_memory(&self) -> &[u8] {
        &self.memory.data(&self.store)[HEADER_BYTES..]
    }
}

fn count_own_functions(module: &Module) -> u32 {
    (module.imports().len() + module.functions().len()) as u32 - ADDED_FUNCTION_COUNT
}
