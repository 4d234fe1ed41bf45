//! Obtains compiled programs: reads each module from a voter, and has the driver compile it.
//!
//! One part of one module is on the link at a time, so a block waits behind at most that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use leasehold_protocol::limits::MODULE_PART_BYTES;
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Error, Height, PrincipalId, ProgramHash, Query, Time};
use leasehold_runtime::{CompileError, Program};
use slab::Slab;

use super::compilation::{Compilation, CompilationGuard, CompilationJob};
use crate::engine::ledger::voters::Voters;

const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Programs without a match are kept for the next one, and for a standby's promotion.
const MAX_IDLE_MODULES: usize = 64;

pub(super) type ModuleIndex = usize;
/// Owners share no instance, even of the same module.
pub(in crate::engine) type ModuleKey = (PrincipalId, ProgramHash);

struct Read {
    key: ModuleKey,
    module: Vec<u8>,
}

struct Module {
    key: ModuleKey,
    match_count: usize,
    /// `None` until it is compiled.
    program: Option<Result<Program, Error>>,
    compilation: Option<CompilationGuard>,
}

#[derive(Default)]
pub(in crate::engine) struct Modules {
    table: Slab<Module>,
    indexes: BTreeMap<ModuleKey, ModuleIndex>,
    /// The modules without a match, the least recently used first.
    idle: VecDeque<ModuleIndex>,
    /// Incomplete modules, which take turns. `request` is for the first.
    reads: VecDeque<Read>,
    request: Option<RequestId>,
    request_at: Time,
    jobs: VecDeque<CompilationJob>,
}

impl Modules {
    pub(super) fn add_match(&mut self, key: ModuleKey) -> ModuleIndex {
        let index = *self.indexes.entry(key).or_insert_with(|| {
            self.reads.push_back(Read { key, module: Vec::new() });
            self.table.insert(Module { key, match_count: 0, program: None, compilation: None })
        });
        self.table[index].match_count += 1;
        self.idle.retain(|&other| other != index);
        index
    }

    pub(super) fn remove_match(&mut self, index: ModuleIndex) {
        self.table[index].match_count -= 1;
        if self.table[index].match_count > 0 {
            return;
        }
        self.idle.push_back(index);
        // A failure may be due to this machine's memory, so the next match tries again.
        if matches!(self.table[index].program, Some(Err(_))) {
            self.idle.pop_back().into_iter().for_each(|index| self.discard_module(index));
        } else if self.idle.len() > MAX_IDLE_MODULES {
            self.idle.pop_front().into_iter().for_each(|index| self.discard_module(index));
        }
    }

    pub fn preload_module(&mut self, key: ModuleKey) {
        let index = self.add_match(key);
        self.remove_match(index);
    }

    fn discard_module(&mut self, index: ModuleIndex) {
        let key = self.table.remove(index).key;
        self.indexes.remove(&key);
        self.request.take_if(|_| self.reads.front().is_some_and(|read| read.key == key));
        self.reads.retain(|read| read.key != key);
    }

    #[inline]
    pub(super) fn get_program(
        &mut self,
        index: ModuleIndex,
    ) -> Option<&mut Result<Program, Error>> {
        self.table[index].program.as_mut()
    }

    pub fn count_modules(&self) -> usize {
        self.table.len()
    }

    pub(super) fn get_deadline(&self) -> Time {
        if self.reads.is_empty() { Time::MAX } else { self.request_at }
    }

    /// Requests the next part, or repeats the request. `height` is that of the feed.
    pub fn continue_read(&mut self, voters: &mut Voters, height: Height, now: Time) {
        let Some(read) = self.reads.front().filter(|_| now >= self.request_at) else { return };
        let ((owner, hash), index) = (read.key, (read.module.len() / MODULE_PART_BYTES) as u8);
        let id = *self.request.get_or_insert_with(|| voters.allocate_request_id());
        let query = Query::ModulePart { owner, hash, index };
        voters.send_to_leader(LedgerRequest::Query {
            id,
            consistency: Consistency::MinHeight(height),
            query,
        });
        self.request_at = now + READ_TIMEOUT;
    }

    pub fn handle_part(&mut self, id: RequestId, part: &[u8]) {
        let Some(mut read) = self.take_answered(id) else { return };
        read.module.extend_from_slice(part);
        if part.len() == MODULE_PART_BYTES {
            self.reads.push_back(read);
        } else {
            let (job, guard) = CompilationJob::new(read.key, read.module);
            self.table[self.indexes[&read.key]].compilation = Some(guard);
            self.jobs.push_back(job);
        }
        self.request_at = Time::ZERO;
    }

    /// A program is removed only after its matches have ended, which the feed may not show yet.
    pub fn handle_refusal(&mut self, id: RequestId, error: &Error) {
        let Some(read) = self.take_answered(id) else { return };
        let index = self.indexes[&read.key];
        if matches!(error, Error::NotFound(_)) && self.table[index].match_count == 0 {
            self.idle.retain(|&other| other != index);
            return self.discard_module(index);
        }
        self.reads.push_back(read);
    }

    fn take_answered(&mut self, id: RequestId) -> Option<Read> {
        self.request.take_if(|awaited| *awaited == id).and_then(|_| self.reads.pop_front())
    }

    pub fn poll_job(&mut self) -> Option<CompilationJob> {
        std::iter::from_fn(|| self.jobs.pop_front()).find(|job| !job.is_cancelled())
    }

    pub fn finish_job(&mut self, Compilation { key, result }: Compilation) {
        let Some(&index) = self.indexes.get(&key) else { return };
        if self.table[index].compilation.take().is_none() {
            return;
        }
        match result {
            Ok(program) => self.table[index].program = Some(Ok(program)),
            Err(CompileError::Program(error)) => self.table[index].program = Some(Err(error)),
            Err(error @ CompileError::Host(_)) => {
                tracing::warn!(program = %key.1, %error, "cannot compile a program, and will retry");
                self.reads.push_back(Read { key, module: Vec::new() });
            }
        }
    }
}
