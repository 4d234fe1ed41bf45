//! Compiles a module to machine code.

use std::num::NonZeroUsize;
use std::sync::OnceLock;

use leasehold_module::instrument_module;
use leasehold_protocol::Error;
use wasmtime::{Config, Engine, Linker, Module, WasmBacktraceDetails};

use crate::imports::{HostState, create_linker};

/// The native stack that a call may use.
pub(crate) const MAX_STACK_BYTES: usize = 256 * 1024;
/// Enough to get past the standard library's frames.
const MAX_BACKTRACE_FRAMES: usize = 20;

/// Why a module did not become a [`Program`](crate::Program).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CompileError {
    /// The module is at fault, so it would fail on any executor.
    #[error(transparent)]
    Program(#[from] Error),
    /// This machine lacks a resource, so a later attempt or another executor may succeed.
    #[error("this host cannot load the program: {0}")]
    Host(String),
}

impl CompileError {
    pub(crate) fn from_host_error(error: wasmtime::Error) -> Self {
        Self::Host(format!("{error:#}"))
    }
}

/// How compiled code is kept inside its memory. Both give the same results and use the same fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryProtection {
    /// Is faster, but reserves 4 GiB of address space per program: see `journal/program-limits.md`.
    GuardRegions,
    /// Reserves 8.3 MiB per program.
    BoundsChecks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeOptions {
    pub protection: MemoryProtection,
    /// A call traps after `MAX_CALL_TIME`. That costs a check in every loop and function.
    pub has_time_limit: bool,
}

impl From<MemoryProtection> for CodeOptions {
    fn from(protection: MemoryProtection) -> Self {
        Self { protection, has_time_limit: false }
    }
}

impl CodeOptions {
    pub(crate) fn get_linker(self) -> &'static Linker<HostState> {
        static LINKERS: [[OnceLock<Linker<HostState>>; 2]; 2] =
            [const { [const { OnceLock::new() }; 2] }; 2];
        LINKERS[self.protection as usize][usize::from(self.has_time_limit)]
            .get_or_init(|| self.create_linker())
    }

    fn create_linker(self) -> Linker<HostState> {
        let mut config = Config::new();
        config.max_wasm_stack(MAX_STACK_BYTES);
        config.wasm_backtrace_max_frames(NonZeroUsize::new(MAX_BACKTRACE_FRAMES));
        config.wasm_backtrace_details(WasmBacktraceDetails::Disable);
        // A memory is initialized once, so an image would only hold a file descriptor.
        config.memory_init_cow(false).generate_address_map(false);
        config.epoch_interruption(self.has_time_limit);
        if self.protection == MemoryProtection::BoundsChecks {
            config
                .memory_reservation(0)
                .memory_reservation_for_growth(0)
                .memory_guard_size(1 << 16);
        }
        Engine::new(&config)
            .and_then(|engine| create_linker(&engine))
            .expect("the configuration is valid")
    }
}

/// Returns the machine code of `module`. Its time and memory have no useful bound, so an executor
/// calls this in a child process.
pub fn generate_code(module: &[u8], options: CodeOptions) -> Result<Vec<u8>, Error> {
    let code = options.get_linker().engine().precompile_module(&instrument_module(module)?);
    code.map_err(|error| Error::Invalid(format!("the module does not compile: {error:#}")))
}

/// Machine code without an instance. Clones share it.
#[derive(Clone)]
pub struct CompiledModule {
    pub(crate) module: Module,
    pub(crate) options: CodeOptions,
}

#[expect(unsafe_code, reason = "wasmtime cannot verify machine code")]
impl CompiledModule {
    /// Compiles in this process, which suits only a trusted module.
    pub fn compile(module: &[u8], options: impl Into<CodeOptions>) -> Result<Self, CompileError> {
        let options = options.into();
        let code = generate_code(module, options)?;
        // SAFETY: `generate_code` has just returned it.
        unsafe { Self::load_code(&code, options) }
    }

    /// # Safety
    ///
    /// `code` must be a complete result of [`generate_code`].
    pub unsafe fn load_code(code: &[u8], options: CodeOptions) -> Result<Self, CompileError> {
        // SAFETY: The caller's obligation.
        let module = unsafe { Module::deserialize(options.get_linker().engine(), code) };
        Ok(Self { module: module.map_err(CompileError::from_host_error)?, options })
    }
}
