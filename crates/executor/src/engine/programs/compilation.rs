//! The exchange with the driver, which compiles modules away from the event loop.

use leasehold_protocol::{PrincipalId, ProgramHash};
use leasehold_runtime::{CompileError, Program};
use tokio::sync::oneshot;

use crate::engine::state::code_key::CodeKey;

/// Owners share no instance, even of the same module.
pub(in crate::engine) type ModuleKey = (PrincipalId, CodeKey);

pub struct CompilationJob {
    key: ModuleKey,
    module: Vec<u8>,
    guard: oneshot::Sender<()>,
}

/// Dropping it cancels its job. A job that had already finished may still deliver its result.
pub(in crate::engine) struct CompilationGuard(#[expect(dead_code)] oneshot::Receiver<()>);

pub struct Compilation {
    pub(super) key: ModuleKey,
    pub(super) result: Result<Program, CompileError>,
}

impl CompilationJob {
    pub(super) fn new(key: ModuleKey, module: Vec<u8>) -> (Self, CompilationGuard) {
        let (guard, receiver) = oneshot::channel();
        (Self { key, module, guard }, CompilationGuard(receiver))
    }

    pub fn get_owner(&self) -> PrincipalId {
        self.key.0
    }

    pub fn get_hash(&self) -> ProgramHash {
        self.key.1.hash
    }

    pub fn get_module(&self) -> &[u8] {
        &self.module
    }

    /// Whether its matches have so much fuel that a call could outlast the lease.
    pub fn has_time_limit(&self) -> bool {
        self.key.1.has_time_limit
    }

    pub fn is_cancelled(&self) -> bool {
        self.guard.is_closed()
    }

    /// Compiles in this process and without limits, for simulations and tests.
    pub fn run(self) -> Compilation {
        let result = Program::compile(&self.module);
        self.finish(result)
    }

    pub fn finish(self, result: Result<Program, CompileError>) -> Compilation {
        Compilation { key: self.key, result }
    }

    /// Returns `None`, and drops the future of `compile`, as soon as the job is cancelled.
    pub(crate) async fn run_until_cancelled(
        mut self,
        compile: impl AsyncFnOnce(&[u8]) -> Result<Program, CompileError>,
    ) -> Option<Compilation> {
        let result = tokio::select! {
            biased;
            () = self.guard.closed() => return None,
            result = compile(&self.module) => result,
        };
        Some(self.finish(result))
    }
}
