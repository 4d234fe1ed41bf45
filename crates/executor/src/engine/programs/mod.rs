//! Runs the programs of delegations, which are called *matches* here.
//!
//! A call or a tick only produces a transaction, which then takes the path of any other. So the
//! log, checkpoints and standbys know nothing of programs but their timers, their upgrades,
//! their view of presence and their last error.

mod calls;
mod compilation;
mod faults;
mod host;
mod modules;
mod presence;
mod shares;
mod timer_queue;
mod timers;
mod upgrades;

use std::rc::Rc;
use std::time::Duration;

use leasehold_machine::Submission;
use leasehold_protocol::prefetch::prefetch_memory;
use leasehold_protocol::{DelegationNumber, Error, Time};
use leasehold_runtime::{Call, Cause, MAX_UNTIMED_FUEL, Output, derive_call_seed};

pub use self::compilation::{Compilation, CompilationJob};
use self::faults::FaultCounts;
pub use self::faults::ProgramFaults;
pub(super) use self::host::ProgramHost;
use self::modules::ModuleState;
pub(super) use self::modules::{Module, Modules, PendingModules, Readiness};
use self::shares::{Bucket, Shares};
pub(super) use self::timers::TickContext;
use self::upgrades::PendingUpgrade;
use super::Counters;
use super::clients::channels::Channels;
use super::clients::messages::Message;
use super::state::delegation::Delegation;
use super::state::delegations::{DelegationIndex, Incarnation};

/// While ticks are later than this, or wait to be written, checkpoints get one slice per period.
/// That period grows with the lateness, so checkpoints take what the ticks leave of a full core.
const MIN_CHECKPOINT_PERIOD: Duration = Duration::from_millis(4);
const LATENESS_PER_CHECKPOINT_PERIOD: u32 = 10;
const MAX_CHECKPOINT_PERIOD: Duration = Duration::from_millis(10);

struct Match {
    incarnation: Incarnation,
    number: DelegationNumber,
    /// The program that wrote the applied state.
    module: Rc<Module>,
    upgrade: Option<Box<PendingUpgrade>>,
    /// The program's view of presence may differ from the executor's.
    has_pending_presence: bool,
    share: usize,
    public_seed: Option<u64>,
    fuel_limit: u32,
    /// Limits its calls.
    bucket: Bucket,
    /// Until then, its calls are expected to be slow.
    slow_until: Time,
    /// The consecutive ticks that failed by the program's fault.
    fault_count: u8,
    /// Until then, no other failed tick is reported.
    report_at: Time,
}

pub(super) struct Programs {
    host: ProgramHost,
    pub modules: Modules,
    pub faults: FaultCounts,
    shares: Shares,
    /// By `DelegationIndex`.
    matches: Vec<Option<Match>>,
    /// Counts the matches whose calls have a time limit.
    time_limited_count: usize,
    output: Output,
    /// When checkpoints last got a slice of time.
    checkpoint_time: Time,
}

impl Programs {
    pub fn new(host: ProgramHost) -> Self {
        Self {
            host,
            modules: Modules::default(),
            faults: FaultCounts::default(),
            shares: Shares::default(),
            matches: Vec::new(),
            time_limited_count: 0,
            output: Output::default(),
            checkpoint_time: Time::ZERO,
        }
    }

    /// Does nothing for a delegation without a program.
    pub fn add_match(&mut self, incarnation: Incarnation, delegation: &Delegation) {
        let (Delegation { assignment, owner, terms, .. }, index) = (delegation, incarnation.index);
        let owner = *owner;
        let Some(program) = terms.program else { return };
        let share = self.shares.find_or_insert(owner);
        self.shares.table[share].match_count += 1;
        self.time_limited_count += usize::from(program.fuel_limit > MAX_UNTIMED_FUEL);
        self.matches.resize_with(self.matches.len().max(index + 1), || None);
        let (module, upgrade) = self.acquire_initial_modules(delegation);
        if upgrade.is_some() {
            self.shares.table[share].upgrades.push(Time::ZERO, incarnation);
        }
        self.matches[index] = Some(Match {
            incarnation,
            number: assignment.number,
            module,
            upgrade,
            has_pending_presence: false,
            share,
            public_seed: program.random_seed,
            fuel_limit: program.fuel_limit,
            bucket: Bucket::default(),
            slow_until: Time::ZERO,
            fault_count: 0,
            report_at: Time::ZERO,
        });
        // Also without a timer, this entry ends a match whose module does not compile.
        self.shares.table[share].timers.push(Time::ZERO, incarnation);
    }

    pub fn remove_match(&mut self, index: DelegationIndex) {
        let Some(removed) = self.matches.get_mut(index).and_then(Option::take) else { return };
        self.time_limited_count -= usize::from(removed.fuel_limit > MAX_UNTIMED_FUEL);
        let share = &mut self.shares.table[removed.share];
        share.match_count -= 1;
        if share.timers.len() > 2 * share.match_count {
            share.timers.retain(|incarnation| {
                self.matches[incarnation.index]
                    .as_ref()
                    .is_some_and(|it| it.incarnation == incarnation)
            });
        }
    }

    #[inline]
    pub fn has_time_limited_match(&self) -> bool {
        self.time_limited_count > 0
    }

    pub fn complete_block(&mut self, now: Time) {
        self.modules.complete_block();
        self.faults.remove_expired(now);
    }

    #[inline]
    pub fn prefetch_match(&self, index: DelegationIndex) {
        self.matches.get(index).into_iter().for_each(prefetch_memory);
    }

    pub fn set_owner_count(&mut self, owner_count: usize) {
        self.shares.owner_count = owner_count;
    }

    /// Ticks precede checkpoints, because a missed tick is lost, and a checkpoint is only later.
    pub fn admit_checkpoint_slice(&mut self, has_waiting_ticks: bool, now: Time) -> bool {
        let lateness = now - self.shares.get_deadline();
        let period = (lateness / LATENESS_PER_CHECKPOINT_PERIOD)
            .clamp(MIN_CHECKPOINT_PERIOD, MAX_CHECKPOINT_PERIOD);
        let is_behind = lateness > MIN_CHECKPOINT_PERIOD || has_waiting_ticks;
        let is_admitted = !is_behind || now >= self.checkpoint_time + period;
        if is_admitted {
            self.checkpoint_time = now;
        }
        is_admitted
    }

    /// No tick runs while the executor `is_suspended`.
    pub fn get_deadline(&self, is_suspended: bool) -> Time {
        let ticks_at = if is_suspended { Time::MAX } else { self.shares.get_deadline() };
        self.modules.get_deadline().min(ticks_at)
    }

    /// Runs the match's program, which leaves its transaction in `self.output`.
    pub fn run_call(
        &mut self,
        (index, delegation): (DelegationIndex, &Delegation),
        cause: Cause<'_>,
        counters: &mut Counters,
        now: Time,
    ) -> Result<(), Error> {
        self.output.fuel = 0;
        let state = self.matches[index].as_ref().expect("the caller found the match");
        let mut module_state = state.select_module(cause).map(|module| module.borrow_state());
        let Some(ModuleState::Ready(program)) = module_state.as_deref_mut() else {
            return Err(create_compiling_error());
        };
        let (machine, output) = (&delegation.machine, &mut self.output);
        let (sequence, keys, records) =
            (machine.get_sequence() + 1, machine.get_keys(), machine.get_records());
        let random_seed = match state.public_seed {
            Some(seed) => derive_call_seed(seed, sequence),
            None => self.host.draw_seed(),
        };
        let call = Call {
            cause,
            sequence,
            random_seed,
            fuel_limit: state.fuel_limit.into(),
            connected_slots: match cause {
                Cause::Presence { slot, .. } => machine.get_connected_slots() ^ 1 << slot,
                _ => machine.get_connected_slots(),
            },
            keys,
            records,
        };
        let result = program.run_call(&call, output);
        let share = &mut self.shares.table[state.share];
        counters.program_calls += 1;
        counters.program_fuel += output.fuel;
        if matches!(result, Err(Error::ProgramTrapped(_))) {
            counters.program_traps += 1;
            self.faults
                .borrow_counts(state.select_module(cause).unwrap_or(&state.module).get_hash(), now)
                .traps += 1;
        }
        let failure =
            result.as_ref().err().filter(|error| !matches!(error, Error::ProgramRejected(_)));
        for line in output.log_lines.drain(..).chain(failure.map(Error::to_string)) {
            share.log_line(state.number, sequence, &line, counters, now);
        }
        result
    }

    /// Charges `share` for the last call and for applying its transaction, and returns that time.
    fn charge_call(&mut self, share: usize, start: Time, now: Time) -> Duration {
        let cost = self.host.measure_call(start, self.output.fuel);
        self.shares.table[share].charge_time(cost, now);
        self.shares.record_call(share, cost, now, self.host.get_call_end(cost, now));
        cost
    }

    /// Sends the messages of the last call, which has succeeded. Returns the work in bytes.
    #[inline]
    pub fn publish_messages(
        &self,
        channels: &mut Channels,
        delegation: &Delegation,
        is_from_tick: bool,
    ) -> usize {
        let publish = |(recipients, payload): &(_, Vec<u8>)| {
            let message =
                Message { writer: None, recipients: *recipients, payload, optional_time: None };
            channels.publish_message(delegation, message, is_from_tick)
        };
        self.output.messages.iter().map(publish).sum()
    }

    /// Returns the transaction of the last call.
    pub fn get_submission(&self, number: u64) -> Submission<'_> {
        Submission {
            number,
            operations: &self.output.operations,
            result: self.output.result.as_deref(),
        }
    }
}

fn create_compiling_error() -> Error {
    Error::Unavailable("the executor is compiling the program".to_owned())
}
