//! The WebAssembly module of a program: what the ledger accepts, and how an executor rewrites it.
//! Nothing here runs a module.

mod data_flow;
mod header;
mod instrumentation;
mod memory_access;
mod metering;
mod nans;
mod validation;

pub use header::*;
pub use instrumentation::*;
pub use validation::*;

pub const PAGE_BYTES: usize = 64 * 1024;
/// The size to which a module can grow its memory.
pub const MAX_GUEST_PAGES: usize = 112;
/// The memory that a module can address. The part above `MAX_GUEST_PAGES` holds a call's frame.
pub const MEMORY_PAGES: usize = 128;
pub const MEMORY_BYTES: usize = MEMORY_PAGES * PAGE_BYTES;
pub const IMPORT_MODULE: &str = "leasehold_v1";
pub const CALL_EXPORT: &str = "leasehold_call_v1";
/// Optional. It has the type of [`CALL_EXPORT`].
pub const UPGRADE_EXPORT: &str = "leasehold_upgrade_v1";
/// Optional. It has the type of [`CALL_EXPORT`].
pub const PRESENCE_EXPORT: &str = "leasehold_presence_v1";
pub const MEMORY_EXPORT: &str = "memory";
