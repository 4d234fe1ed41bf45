//! Runs the ticks that are due.

use std::time::Duration;

use leasehold_machine::{Applied, DelegationMachine, Transition, Writer};
use leasehold_protocol::limits::MAX_RESULT_BYTES;
use leasehold_protocol::prefetch::prefetch_memory;
use leasehold_protocol::{Ending, Error, HOST_FAILURE_PREFIX, LogEntry, Time};
use leasehold_runtime::Cause;

use super::modules::ModuleState;
use super::timer_queue::TimerQueue;
use super::{ProgramFaults, Programs};
use crate::engine::Counters;
use crate::engine::clients::channels::Channels;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations, Incarnation};
use crate::engine::state::prefetch::{
    MAX_CALL_PREFETCH_BYTES, prefetch_buffer, prefetch_written_pages,
};
use crate::engine::state::schedule::Urgency;

/// The work of one call to `run_ticks`, for which clients wait. It grows with the lateness of the
/// ticks, so that a full core reads and answers more requests with each system call.
const MIN_SLICE: Duration = Duration::from_micros(200);
const MAX_SLICE: Duration = Duration::from_micros(600);
const LATENESS_PER_SLICE: u32 = 16;
/// What a timer counts toward a slice besides its call, and what each subscriber does.
pub(super) const TIMER_COST: Duration = Duration::from_nanos(250);
const SUBSCRIBER_COST: Duration = Duration::from_nanos(250);
const PREFETCHED_TIMERS: usize = TimerQueue::<Incarnation>::LOOKAHEAD;
/// For a match whose program is being compiled, or whose standby is behind.
pub(super) const POLL_PERIOD: Duration = Duration::from_millis(20);
/// All matches of an executor can be suspended at once, for seconds.
pub(super) const SUSPENDED_POLL_PERIOD: Duration = Duration::from_millis(100);
/// The failed ticks in a row that end a match. Failed calls never do, since players cause those.
const MAX_FAILED_TICKS: u8 = 10;
/// Separates a match's reports of failed ticks, each of which costs a log line and a checkpoint.
const REPORT_PERIOD: Duration = Duration::from_secs(5);

pub(in crate::engine) struct TickContext<'a> {
    pub now: Time,
    pub delegations: &'a mut Delegations,
    pub channels: &'a mut Channels,
    pub transition: &'a mut Transition,
    pub counters: &'a mut Counters,
}

impl Programs {
    /// Runs a slice of one owner's ticks. The executor must not be suspended.
    pub fn run_ticks(&mut self, context: &mut TickContext<'_>) {
        self.shares.update_rates(context.now);
        let Some(share) = self.shares.find_due(context.now) else { return };
        let lateness = context.now - self.shares.table[share].get_tick_deadline();
        let slice = (lateness / LATENESS_PER_SLICE).clamp(MIN_SLICE, MAX_SLICE);
        let (mut work, mut timer_count) = (Duration::ZERO, 0);
        while work < slice
            && self.shares.table[share].get_tick_deadline() <= context.now
            && let Some(incarnation) = self.shares.table[share].timers.pop()
        {
            work += TIMER_COST;
            if timer_count % PREFETCHED_TIMERS == 0 {
                self.prefetch_batch(share, context.delegations);
            }
            timer_count += 1;
            self.prefetch_next(share, context);
            if let Some(index) = context.delegations.find_incarnation(incarnation)
                && let Some(due) = self.run_timer(context, index, &mut work)
            {
                self.shares.table[share].timers.push(due, incarnation);
            }
        }
        self.run_presence_handlers(context, share, slice.saturating_sub(work));
        self.run_upgrades(context, share, slice.saturating_sub(work));
        context.channels.close_slow_consumers(context.delegations);
    }

    /// Takes the cache and TLB misses of the next matches together, so that they overlap.
    fn prefetch_batch(&self, share: usize, delegations: &Delegations) {
        let entries = self.shares.table[share].timers.iterate_next().take(PREFETCHED_TIMERS);
        entries.clone().for_each(|entry| self.prefetch_match(entry.index));
        let delegations = entries.filter_map(|entry| delegations.get(entry.index));
        delegations.clone().for_each(prefetch_memory);
        delegations.for_each(|delegation| prefetch_written_pages(&delegation.machine));
    }

    /// Loads the next match's tables during this one's call. The values of the match after that
    /// load a line per write, since the core would stall on all their prefetches at once.
    fn prefetch_next(&self, share: usize, context: &mut TickContext<'_>) {
        let entries = self.shares.table[share].timers.iterate_next();
        let mut machines = entries.map(|it| Some(&context.delegations.get(it.index)?.machine));
        if let Some(machine) = machines.next().flatten() {
            prefetch_buffer(machine.get_records().get_buffers().0, MAX_CALL_PREFETCH_BYTES);
            prefetch_memory(machine.get_version_buffer());
        }
        let values = machines.next().flatten().map(|it| it.get_records().get_buffers().1);
        let values = values.filter(|values| values.len() <= MAX_CALL_PREFETCH_BYTES);
        context.transition.prefetch_during_writes(values.unwrap_or(&[]));
    }

    /// Returns when the match is due next, if it is.
    fn run_timer(
        &mut self,
        context: &mut TickContext<'_>,
        index: DelegationIndex,
        work: &mut Duration,
    ) -> Option<Time> {
        let now = context.now;
        if context.delegations[index].is_suspended {
            return Some(now + SUSPENDED_POLL_PERIOD);
        }
        let state = (self.matches[index].as_ref())
            .filter(|_| context.delegations[index].machine.get_ending().is_none())?;
        if state.awaits_upgrade() {
            return Some(now + POLL_PERIOD);
        }
        match &*state.module.borrow_state() {
            ModuleState::Ready(_) => {}
            ModuleState::Loading { .. } | ModuleState::Compiling { .. } => {
                return Some(now + POLL_PERIOD);
            }
            ModuleState::Invalid(error) => {
                let faults = self.faults.borrow_counts(state.module.get_hash(), now);
                fail_match(context.delegations, index, error, faults);
                return None;
            }
            ModuleState::Unavailable(reason) => {
                move_match(context.delegations, index, reason, now);
                return None;
            }
        }
        // The ticks that pass meanwhile are missed, as on a busy executor.
        if context.channels.is_congested(&context.delegations[index]) {
            return Some(now + POLL_PERIOD);
        }
        if state.has_pending_presence {
            let due = context.delegations[index].timer?.get_deadline();
            let (share, start) = (state.share, self.host.start_call());
            let result = self.run_presence_handler(context, index);
            *work += self.charge_call(share, start, now);
            return Some(if result.is_ok() { due } else { now + POLL_PERIOD });
        }
        let Delegation { machine, timer, .. } = &mut context.delegations[index];
        let (timer, last_tick) = (timer.as_mut()?, machine.get_last_tick());
        // A standby may have received a tick's entry without the timer's position after it.
        let tick = timer.poll_tick(now).filter(|&(number, _)| number > last_tick);
        let (period, next_due) = (timer.period, timer.get_deadline());
        let Some((number, missed_count)) = tick else { return Some(next_due) };
        if missed_count > 0 {
            context.counters.missed_ticks += missed_count;
            self.faults.borrow_counts(state.module.get_hash(), now).missed_ticks += missed_count;
        }

        let elapsed_periods = u32::try_from(number - last_tick).unwrap_or(u32::MAX);
        let cause = Cause::Tick { number, elapsed_periods, period };
        let (share, start) = (state.share, self.host.start_call());
        let result = self
            .run_call((index, &context.delegations[index]), cause, context.counters, now)
            .and_then(|()| self.apply_output(context, index, Writer::Timer, number));
        context.channels.replicate_timer(&context.delegations[index], now);
        *work += self.charge_call(share, start, now)
            + SUBSCRIBER_COST * context.delegations[index].subscribers.len() as u32;
        match result {
            Ok(()) => {
                context.counters.applied_ticks += 1;
                self.matches[index].as_mut()?.fault_count = 0;
                context.delegations[index].program_error = None;
            }
            Err(error) => self.handle_failed_tick(context, index, &error),
        }
        Some(next_due)
    }

    #[cold]
    fn handle_failed_tick(
        &mut self,
        &mut TickContext { now, ref mut delegations, ref mut counters, .. }: &mut TickContext<'_>,
        index: DelegationIndex,
        error: &Error,
    ) {
        let state = self.matches[index].as_mut().expect("the tick has just run");
        let machine = &delegations[index].machine;
        let faults = self.faults.borrow_counts(state.module.get_hash(), now);
        counters.failed_ticks += 1;
        faults.failed_ticks += 1;
        state.fault_count = match error {
            Error::ProgramRejected(_) => 0,
            _ => state.fault_count + u8::from(is_program_fault(error, machine)),
        };
        if state.fault_count == MAX_FAILED_TICKS {
            fail_match(delegations, index, error, faults);
        } else if now >= state.report_at {
            state.report_at = now + REPORT_PERIOD;
            let (sequence, line) = (machine.get_sequence() + 1, format!("a tick failed: {error}"));
            self.shares.table[state.share].log_line(state.number, sequence, &line, counters, now);
            delegations.set_program_error(index, &error.to_string(), now);
        }
    }

    /// Applies the transaction of the last call, which no client has made.
    #[inline(always)]
    pub(super) fn apply_output(
        &self,
        TickContext { now, delegations, channels, transition, counters }: &mut TickContext<'_>,
        index: DelegationIndex,
        source: Writer,
        number: u64,
    ) -> Result<(), Error> {
        let mut writer = delegations.borrow_for_writing(index);
        let Applied { entry, write_count } =
            writer.apply_transaction(transition, source, &self.get_submission(number), *now)?;
        channels.annotate_entry(writer.delegation, None, *now);
        channels.replicate_entry(writer.delegation, LogEntry::Transaction(entry));
        channels.publish_update(writer.delegation, LogEntry::Transaction(entry), *now);
        self.publish_messages(channels, writer.delegation, matches!(source, Writer::Timer));
        counters.applied_transactions += 1;
        counters.applied_updates += write_count as u64;
        Ok(())
    }
}

/// The ledger starts a successor on another executor, or leaves the match resumable.
pub(super) fn move_match(
    delegations: &mut Delegations,
    index: DelegationIndex,
    reason: &str,
    now: Time,
) {
    delegations.set_program_error(index, &format!("{HOST_FAILURE_PREFIX}{reason}"), now);
    delegations.schedule.raise_urgency(index, Urgency::Moved);
}

/// Hands the records back as the last successful transaction left them, for the owner to resume.
fn fail_match(
    delegations: &mut Delegations,
    index: DelegationIndex,
    error: &Error,
    faults: &mut ProgramFaults,
) {
    faults.failed_matches += 1;
    tracing::warn!(delegation = %delegations[index].assignment.number, %error, "a program has failed");
    let mut message = error.to_string();
    message.truncate(message.floor_char_boundary(MAX_RESULT_BYTES));
    delegations.end_delegation(index, Ending::ProgramFailed(message), Urgency::Final);
}

/// Whether a tick would have failed with `error` on any executor, and at any load of the ledger.
fn is_program_fault(error: &Error, machine: &DelegationMachine) -> bool {
    match error {
        // Released keys count toward the limits until the ledger has unlocked them.
        Error::TooLarge { .. } => !machine.has_pending_releases(),
        Error::ProgramTrapped(_)
        | Error::Invalid(_)
        | Error::Unauthorized(_)
        | Error::OperationFailed { .. } => true,
        _ => false,
    }
}
