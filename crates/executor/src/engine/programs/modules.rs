//! Obtains compiled programs: reads each module from a voter, and has the driver compile it.
//!
//! Matches and replicas own their module. Everything here but the cache refers to it weakly, so
//! its read, its compilation and its memory end with its last user.
//!
//! One range of one module is on the link at a time. It is sized to the link, so that a block waits
//! behind it only briefly.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, MODULE_PART_BYTES};
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Consistency, Error, Height, ProgramHash, Query, Time};
use leasehold_runtime::{CompileError, Program};

use super::compilation::{Compilation, CompilationGuard, CompilationJob, ModuleKey};
use crate::engine::ledger::download_monitor::{DownloadMark, DownloadMonitor};
use crate::engine::ledger::timers::DOWNLOAD_STALL_BLOCKS;
use crate::engine::ledger::voters::Voters;
use crate::engine::state::code_key::CodeKey;

/// A new route or a refusal repeats a read at once, so this only covers a dropped request. A copy
/// of a read that is merely slow would slow the link further.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A range is halved if it takes this much longer than the fastest one, and doubled if it is within half of that.
const TARGET_DELAY: Duration = Duration::from_millis(300);
const MIN_RANGE_BYTES: usize = 1024;
const INITIAL_RANGE_BYTES: usize = 2 * 1024;
const MAX_CACHED_MODULES: usize = 64;
/// They are a block apart, which also paces a match that no executor can run.
const MAX_ATTEMPTS: u8 = 5;

pub(super) enum ModuleState {
    /// It is being read, or waits for its next attempt.
    Loading {
        failure_count: u8,
    },
    Compiling {
        failure_count: u8,
        _guard: CompilationGuard,
    },
    Ready(Box<Program>),
    /// The module is at fault, so no executor can run it.
    Invalid(Error),
    /// This host is at fault.
    Unavailable(String),
}

pub(in crate::engine) struct Module {
    key: ModuleKey,
    state: RefCell<ModuleState>,
}

impl Module {
    pub(super) fn get_hash(&self) -> ProgramHash {
        self.key.1.hash
    }

    #[inline]
    pub(super) fn borrow_state(&self) -> RefMut<'_, ModuleState> {
        self.state.borrow_mut()
    }
}

/// Whether an executor can run a set of programs, from the best case to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::engine) enum Readiness {
    Ready,
    Compiling,
    Unavailable,
}

/// The modules of a replica that are not known to be ready.
#[derive(Default)]
pub(in crate::engine) struct PendingModules(Vec<Weak<Module>>);

impl PendingModules {
    pub fn add_module(&mut self, module: &Rc<Module>) {
        if !matches!(*module.borrow_state(), ModuleState::Ready(_))
            && !self.0.iter().any(|other| other.as_ptr() == Rc::as_ptr(module))
        {
            self.0.push(Rc::downgrade(module));
        }
    }

    /// An invalid module counts as ready, or any owner could keep a group from being protected.
    pub fn poll_readiness(&mut self) -> Readiness {
        let mut worst = Readiness::Ready;
        self.0.retain(|module| {
            let Some(module) = module.upgrade() else { return false };
            worst = worst.max(match *module.borrow_state() {
                ModuleState::Ready(_) | ModuleState::Invalid(_) => return false,
                ModuleState::Loading { .. } | ModuleState::Compiling { .. } => Readiness::Compiling,
                ModuleState::Unavailable(_) => Readiness::Unavailable,
            });
            true
        });
        worst
    }
}

struct Read {
    module: Weak<Module>,
    bytes: Vec<u8>,
    start: DownloadMark,
}

impl Read {
    fn new(module: &Rc<Module>, monitor: &DownloadMonitor) -> Self {
        Self { module: Rc::downgrade(module), bytes: Vec::new(), start: monitor.get_mark() }
    }
}

/// A read that is on the link.
struct Request {
    id: RequestId,
    length: usize,
    send_time: Time,
}

/// Adapts the length of the ranges to one route.
struct RangeSizer {
    byte_count: usize,
    min_delay: Duration,
}

impl Default for RangeSizer {
    fn default() -> Self {
        Self { byte_count: INITIAL_RANGE_BYTES, min_delay: Duration::MAX }
    }
}

impl RangeSizer {
    fn record_delay(&mut self, delay: Duration) {
        self.min_delay = self.min_delay.min(delay);
        let byte_count = match delay - self.min_delay {
            excess if excess > TARGET_DELAY => self.byte_count / 2,
            excess if excess < TARGET_DELAY / 2 => self.byte_count * 2,
            _ => self.byte_count,
        };
        self.byte_count = byte_count.clamp(MIN_RANGE_BYTES, MODULE_PART_BYTES);
    }
}

#[derive(Default)]
pub(in crate::engine) struct Modules {
    table: BTreeMap<ModuleKey, Weak<Module>>,
    /// Keeps compiled modules for their next match, the least recently started first.
    cache: VecDeque<Rc<Module>>,
    /// Incomplete modules, which take turns. `request` is for the first.
    reads: VecDeque<Read>,
    /// The reads that continue after the next block.
    retries: Vec<Read>,
    request: Option<Request>,
    sizer: RangeSizer,
    monitor: DownloadMonitor,
    request_at: Time,
    jobs: VecDeque<CompilationJob>,
}

impl Modules {
    pub fn acquire_module(&mut self, key: ModuleKey) -> Rc<Module> {
        if let Some(module) = self.find_module(key) {
            self.cache_module(&module);
            return module;
        }
        let state = RefCell::new(ModuleState::Loading { failure_count: 0 });
        let module = Rc::new(Module { key, state });
        self.table.insert(key, Rc::downgrade(&module));
        self.reads.push_back(Read::new(&module, &self.monitor));
        module
    }

    pub fn acquire_programs(
        &mut self,
        owner: leasehold_protocol::PrincipalId,
        programs: [Option<CodeKey>; 2],
    ) -> [Option<Rc<Module>>; 2] {
        programs.map(|code| Some(self.acquire_module((owner, code?))))
    }

    fn find_module(&self, key: ModuleKey) -> Option<Rc<Module>> {
        self.table.get(&key)?.upgrade()
    }

    fn cache_module(&mut self, module: &Rc<Module>) {
        if matches!(*module.borrow_state(), ModuleState::Ready(_)) {
            self.cache.retain(|other| !Rc::ptr_eq(other, module));
            self.cache.push_back(module.clone());
            self.cache.drain(..self.cache.len().saturating_sub(MAX_CACHED_MODULES));
        }
    }

    pub fn count_modules(&self) -> usize {
        self.table.values().filter(|module| module.strong_count() > 0).count()
    }

    pub(super) fn get_deadline(&self) -> Time {
        if self.reads.is_empty() { Time::MAX } else { self.request_at }
    }

    pub(super) fn complete_block(&mut self) {
        self.table.retain(|_, module| module.strong_count() > 0);
        self.reads.extend(self.retries.drain(..));
        self.monitor.record_block();
        self.fail_stalled_reads();
    }

    /// Their matches then move to another executor.
    fn fail_stalled_reads(&mut self) {
        let is_stalled =
            |read: &Read| self.monitor.count_stalled_blocks(read.start) >= DOWNLOAD_STALL_BLOCKS;
        if self.reads.front().is_some_and(is_stalled) {
            (self.request, self.request_at) = (None, Time::ZERO);
        }
        for module in
            self.reads.iter().filter(|it| is_stalled(it)).flat_map(|it| it.module.upgrade())
        {
            let reason = "the module does not arrive from the ledger";
            tracing::warn!(program = %module.get_hash(), reason, "this host cannot run a program");
            *module.borrow_state() = ModuleState::Unavailable(reason.to_owned());
        }
        self.reads.retain(|read| !is_stalled(read));
    }

    /// Requests the next part, or repeats the request. `height` is that of the feed.
    pub fn continue_read(&mut self, voters: &mut Voters, height: Height, now: Time) {
        while now >= self.request_at
            && let Some(read) = self.reads.front()
        {
            let Some((owner, CodeKey { hash, .. })) =
                read.module.upgrade().map(|module| module.key)
            else {
                (_, self.request) = (self.reads.pop_front(), None);
                continue;
            };
            let (id, offset) = (voters.allocate_request_id(), read.bytes.len());
            let length = self.sizer.byte_count.min(MODULE_PART_BYTES - offset % MODULE_PART_BYTES);
            if self.request.replace(Request { id, length, send_time: now }).is_some() {
                self.monitor.record_failure();
            }
            let (offset, length) = (offset as u32, length as u32);
            let (consistency, query) =
                (Consistency::MinHeight(height), Query::ModulePart { owner, hash, offset, length });
            voters.send_to_leader(LedgerRequest::Query { id, consistency, query });
            self.request_at = now + READ_TIMEOUT;
        }
    }

    /// Repeats the request, because the route to the ledger has changed.
    pub fn restart_read(&mut self, voters: &mut Voters, now: Time) {
        let timeout = voters.transfers.uplink.get_round_trip() + BLOCK_TIME;
        let is_timeout = self.request.take().is_some_and(|it| now >= it.send_time + timeout);
        self.monitor.reset_connection(is_timeout);
        if is_timeout && self.monitor.has_repeated_failures() {
            voters.transfers.start_small_packets(now);
            voters.continue_transfers(now);
        }
        (self.request_at, self.sizer) = (Time::ZERO, RangeSizer::default());
    }

    pub fn handle_part(&mut self, id: RequestId, part: &[u8], now: Time) {
        let Some((request, mut read)) = self.take_answered(id) else { return };
        if part.len() == self.sizer.byte_count {
            self.sizer.record_delay(now - request.send_time);
        }
        self.monitor.record_answer(part.len());
        read.bytes.extend_from_slice(part);
        if part.len() == request.length {
            self.reads.push_back(read);
        } else if let Some(module) = read.module.upgrade()
            && let state = &mut *module.borrow_state()
            && let ModuleState::Loading { failure_count } = *state
        {
            let (job, _guard) = CompilationJob::new(module.key, read.bytes);
            *state = ModuleState::Compiling { failure_count, _guard };
            self.jobs.push_back(job);
        }
    }

    /// A program is removed only after its matches have ended, which the feed may not show yet.
    pub fn handle_refusal(&mut self, id: RequestId) {
        if let Some((_, read)) = self.take_answered(id) {
            self.retries.push(read);
        }
    }

    fn take_answered(&mut self, id: RequestId) -> Option<(Request, Read)> {
        let request = self.request.take_if(|awaited| awaited.id == id)?;
        self.request_at = Time::ZERO;
        Some((request, self.reads.pop_front()?))
    }

    pub fn poll_job(&mut self) -> Option<CompilationJob> {
        std::iter::from_fn(|| self.jobs.pop_front()).find(|job| !job.is_cancelled())
    }

    pub fn finish_job(&mut self, Compilation { key, result }: Compilation) {
        let Some(module) = self.find_module(key) else { return };
        let ModuleState::Compiling { failure_count, .. } = *module.borrow_state() else { return };
        *module.borrow_state() = match result {
            Ok(program) => ModuleState::Ready(Box::new(program)),
            Err(CompileError::Program(error)) => ModuleState::Invalid(error),
            Err(CompileError::Host(reason)) => {
                tracing::warn!(program = %key.1.hash, reason, "this host cannot run a program");
                // The host may lack only the memory of the unused modules.
                self.cache.clear();
                if failure_count + 1 == MAX_ATTEMPTS {
                    ModuleState::Unavailable(reason)
                } else {
                    self.retries.push(Read::new(&module, &self.monitor));
                    ModuleState::Loading { failure_count: failure_count + 1 }
                }
            }
        };
        self.cache_module(&module);
    }
}
