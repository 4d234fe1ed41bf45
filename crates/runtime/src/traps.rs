//! Explains a trap to the program's developer: its cause, its location and its remedy.

use std::io::Write;

use leasehold_module::{MAX_GUEST_PAGES, PAGE_BYTES};
use leasehold_protocol::Error;
use wasmtime::{Trap, WasmBacktrace};

use crate::compilation::MAX_STACK_BYTES;
use crate::header::Flags;
use crate::time_limit::MAX_CALL_TIME;

const MAX_SYMBOL_BYTES: usize = 1024;
const MAX_NAME_BYTES: usize = 100;
const MAX_NAMED_FUNCTIONS: usize = 4;
/// Rust's own functions tell a developer nothing about the location.
const LIBRARY_PREFIXES: [&str; 5] = ["std::", "core::", "alloc::", "dlmalloc::", "__rust"];

/// What is known about a call besides its error.
pub(crate) struct TrapContext {
    pub fuel_limit: u64,
    pub flags: Flags,
    /// The functions from this index on belong to the instrumentation.
    pub function_count: u32,
}

#[cold]
pub(crate) fn describe_trap(error: &wasmtime::Error, context: TrapContext) -> Error {
    let memory_mebibytes = (MAX_GUEST_PAGES * PAGE_BYTES) >> 20;
    let trap = context.flags.is_out_of_fuel.then_some(&Trap::OutOfFuel).or(error.downcast_ref());
    let (cause, remedy) = match (error.downcast_ref::<Error>(), trap) {
        // A panic has its own location.
        (Some(Error::ProgramTrapped(message)), _) if !context.flags.has_failed_growth => {
            return Error::ProgramTrapped(message.clone());
        }
        (_, Some(Trap::OutOfFuel)) => (
            format!("the call used more than {} units of fuel", context.fuel_limit),
            "End the loop, spread the work over several ticks, build with --release, or raise --fuel. An inlined function appears as its caller",
        ),
        (_, Some(Trap::Interrupt)) => (
            format!("the call took more than {MAX_CALL_TIME:?}"),
            "Spread the work over several ticks",
        ),
        (_, Some(Trap::StackOverflow)) => (
            format!("call stack exhausted at {} KiB", MAX_STACK_BYTES / 1024),
            "Replace the recursion with a loop",
        ),
        _ if context.flags.has_failed_growth => (
            format!(
                "out of memory: it could not grow beyond {memory_mebibytes} MiB or its declared maximum"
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
    let names = frames.iter().filter(|frame| frame.func_index() < function_count).map(|frame| {
        has_names &= frame.func_name().is_some();
        match frame.func_name() {
            Some(name) => demangle_name(name),
            None => format!("function {}", frame.func_index()),
        }
    });
    let is_library =
        |name: &str| LIBRARY_PREFIXES.iter().any(|it| name.trim_start_matches('<').starts_with(it));
    for name in names.filter(|name| !is_library(name)).take(MAX_NAMED_FUNCTIONS) {
        location += if location.is_empty() { ", in " } else { ", called by " };
        location += &name;
    }
    (location, has_names)
}

/// A short symbol can expand to a megabyte, so this stops at a fixed length.
fn demangle_name(symbol: &str) -> String {
    let mut buffer = std::io::Cursor::new([0; MAX_NAME_BYTES]);
    let symbol = &symbol[..symbol.floor_char_boundary(MAX_SYMBOL_BYTES)];
    // An error means that the buffer is full.
    _ = write!(buffer, "{:#}", rustc_demangle::demangle(symbol));
    let name = &buffer.get_ref()[..buffer.position() as usize];
    String::from_utf8_lossy(name).replace(char::is_control, " ")
}
