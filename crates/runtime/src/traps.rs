//! Explains a trap to the program's developer: its cause, its location and its remedy.

use leasehold_module::{MAX_GUEST_PAGES, PAGE_BYTES};
use leasehold_protocol::Error;
use wasmtime::{Trap, WasmBacktrace};

use crate::compilation::MAX_STACK_BYTES;

const MAX_NAME_CHARS: usize = 100;

/// What is known about a call besides its error.
pub(crate) struct TrapContext {
    pub fuel_limit: u64,
    pub has_failed_growth: bool,
    /// The functions from this index on belong to the instrumentation.
    pub function_count: u32,
}

#[cold]
pub(crate) fn describe_trap(error: &wasmtime::Error, context: TrapContext) -> Error {
    let memory_mebibytes = (MAX_GUEST_PAGES * PAGE_BYTES) >> 20;
    let (cause, remedy) = match (error.downcast_ref::<Error>(), error.downcast_ref::<Trap>()) {
        // A panic has its own location.
        (Some(Error::ProgramTrapped(message)), _) if !context.has_failed_growth => {
            return Error::ProgramTrapped(message.clone());
        }
        (_, Some(Trap::OutOfFuel)) => (
            format!("the call used more than {} units of fuel", context.fuel_limit),
            "End the loop, spread the work over several ticks, or build with --release",
        ),
        (_, Some(Trap::StackOverflow)) => (
            format!("call stack exhausted at {} KiB", MAX_STACK_BYTES / 1024),
            "Replace the recursion with a loop",
        ),
        _ if context.has_failed_growth => (
            format!(
                "out of memory ({}), since it could not grow beyond {memory_mebibytes} MiB or its \
                 declared maximum",
                error.root_cause()
            ),
            "Allocate less in one call: the stack and static data count too",
        ),
        (_, Some(Trap::MemoryOutOfBounds)) => (
            "out of bounds memory access".to_owned(),
            "Check for an invalid pointer, or for recursion or local variables that overflow the stack",
        ),
        (_, Some(Trap::UnreachableCodeReached)) => (
            "it aborted with the `unreachable` instruction".to_owned(),
            "To report a reason, call the import `panic` first",
        ),
        _ => (error.root_cause().to_string(), ""),
    };
    let (location, has_names) = describe_location(error, context.function_count);
    let hint = match has_names {
        true => "",
        false => "To see function names, keep the name section (in Rust, strip = \"debuginfo\")",
    };
    let sentences = [&format!("{cause}{location}"), remedy, hint];
    let sentences: Vec<_> = sentences.into_iter().filter(|text| !text.is_empty()).collect();
    Error::ProgramTrapped(sentences.join(". "))
}

/// Also returns whether every function has a name.
fn describe_location(error: &wasmtime::Error, function_count: u32) -> (String, bool) {
    let frames = error.downcast_ref::<WasmBacktrace>().map_or(&[][..], WasmBacktrace::frames);
    let (mut location, mut has_names) = (String::new(), true);
    for frame in frames.iter().filter(|frame| frame.func_index() < function_count) {
        has_names &= frame.func_name().is_some();
        let name = match frame.func_name() {
            Some(name) => format!("{:#}", rustc_demangle::demangle(name)),
            None => format!("function {}", frame.func_index()),
        };
        location += if location.is_empty() { ", in " } else { ", called by " };
        location.extend(name.chars().filter(|it| !it.is_control()).take(MAX_NAME_CHARS));
    }
    (location, has_names)
}
