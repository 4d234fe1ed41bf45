//! The WebAssembly module of a program: what the ledger accepts, and how an executor rewrites it.
//! Nothing here runs a module.

mod data_flow;
mod instrumentation;
mod validation;

pub use instrumentation::*;
pub use validation::*;

pub const PAGE_BYTES: usize = 64 * 1024;
/// The size to which a module can grow its memory.
pub const MAX_GUEST_PAGES: usize = 112;
/// The memory of an instrumented module. The part above `MAX_GUEST_PAGES` holds a call's frame.
pub const MEMORY_PAGES: usize = 128;
pub const IMPORT_MODULE: &str = "leasehold_v1";
pub const CALL_EXPORT: &str = "leasehold_call_v1";
pub const MEMORY_EXPORT: &str = "memory";
