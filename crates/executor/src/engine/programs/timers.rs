//! Runs the ticks that are due.
//!
//! Tick `n + 1` is due exactly one period after tick `n` was due, so lateness does not accumulate.
//! A tick that is a whole period late is skipped, and its number with it.

use std::cmp::Reverse;
use std::time::Duration;

use leasehold_machine::{Applied, DelegationMachine, Transition, Writer};
use leasehold_protocol::prefetch::prefetch_memory;
use leasehold_protocol::{Error, LogEntry, Time};
use leasehold_runtime::Cause;

use super::{Programs, abandon_match};
use crate::engine::Counters;
use crate::engine::clients::channels::Channels;
use crate::engine::requests::lookahead::{MAX_CALL_PREFETCH_BYTES, prefetch_records};
use crate::engine::state::delegations::{DelegationIndex, Delegations, Incarnation};

/// The work of one call to `run_ticks`, for which clients wait.
const SLICE: Duration = Duration::from_micros(200);
/// What a timer counts toward a slice besides its call, and what writing to each subscriber does.
const TIMER_COST: Duration = Duration::from_nanos(250);
const SUBSCRIBER_COST: Duration = Duration::from_micros(4);
const COMPILATION_POLL_PERIOD: Duration = Duration::from_millis(20);
/// The failed ticks in a row that end a match. Failed calls never do, since players cause those.
const MAX_FAILED_TICKS: u8 = 10;

pub(super) struct Timer {
    period: Duration,
    /// When the machine's last tick was due. `None` until the timer starts.
    last_due: Option<Time>,
    /// The last tick that was run or skipped. Earlier than the machine's until the first runs.
    last_number: u64,
    failure_count: u8,
}

impl Timer {
    pub fn new(period: Duration, last_due: Option<Time>) -> Self {
        Self { period, last_due, last_number: 0, failure_count: 0 }
    }
}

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
        let mut work = Duration::ZERO;
        while work < SLICE
            && self.shares.table[share].get_deadline() <= context.now
            && let Some(Reverse((_, incarnation))) = self.shares.table[share].timers.pop()
        {
            work += TIMER_COST;
            self.prefetch_next(share, context.delegations);
            if let Some(index) = context.delegations.find_incarnation(incarnation)
                && let Some(due) = self.run_timer(context, index, &mut work)
            {
                self.shares.table[share].timers.push(Reverse((due, incarnation)));
            }
        }
        context.channels.close_slow_consumers(context.delegations);
    }

    /// Loads the records of the next match, and the rows of the two that can follow it.
    fn prefetch_next(&self, share: usize, delegations: &Delegations) {
        let entries = self.shares.table[share].timers.iter().take(3);
        for (position, &Reverse((_, Incarnation { index, .. }))) in entries.enumerate() {
            match delegations.get(index) {
                Some(delegation) if position == 0 => {
                    prefetch_records(delegation.machine.get_records(), MAX_CALL_PREFETCH_BYTES);
                    prefetch_memory(delegation.machine.get_version_buffer());
                }
                Some(delegation) => {
                    prefetch_memory(delegation);
                    prefetch_memory(&self.matches[index]);
                }
                None => {}
            }
        }
    }

    /// Returns when the match is due next, if it is.
    fn run_timer(
        &mut self,
        context: &mut TickContext<'_>,
        index: DelegationIndex,
        work: &mut Duration,
    ) -> Option<Time> {
        let (now, machine) = (context.now, &context.delegations[index].machine);
        let state = self.matches[index].as_mut().filter(|_| machine.get_ending().is_none())?;
        match self.modules.get_program(state.module) {
            None => return Some(now + COMPILATION_POLL_PERIOD),
            Some(Err(error)) => {
                abandon_match(context.delegations, index, error);
                return None;
            }
            Some(Ok(_)) => {}
        }
        let timer = state.timer.as_mut()?;
        let (period, last_tick) = (timer.period, machine.get_last_tick());
        // Matches start in batches, so their phases are spread over the period.
        let last_due = *timer.last_due.get_or_insert_with(|| {
            let fraction = state.number.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
            now - period * fraction as u32 / (1 << 16)
        });
        let period_count = (now - last_due).as_nanos() as u64 / period.as_nanos() as u64;
        if period_count == 0 {
            return Some(last_due + period);
        }
        let (number, due) = (
            timer.last_number.max(last_tick) + period_count,
            last_due + period * period_count as u32,
        );
        (timer.last_number, timer.last_due) = (number, Some(due));
        context.counters.missed_ticks += period_count - 1;

        let elapsed_periods = u32::try_from(number - last_tick).unwrap_or(u32::MAX);
        let cause = Cause::Tick { number, elapsed_periods, period };
        let (share, start) = (state.share, self.host.start_call());
        let result = self
            .run_call((index, &context.delegations[index]), cause, context.counters, now)
            .and_then(|()| self.apply_tick(context, index, number));
        *work += self.charge_call(share, start, now)
            + SUBSCRIBER_COST * context.delegations[index].subscribers.len() as u32;
        let timer = self.matches[index].as_mut()?.timer.as_mut()?;
        match result {
            Ok(()) | Err(Error::ProgramRejected(_)) => timer.failure_count = 0,
            Err(error) if !is_program_fault(&error, &context.delegations[index].machine) => {}
            Err(error) if timer.failure_count + 1 == MAX_FAILED_TICKS => {
                abandon_match(context.delegations, index, &error);
            }
            Err(_) => timer.failure_count += 1,
        }
        Some(due + period)
    }

    fn apply_tick(
        &self,
        TickContext { now, delegations, channels, transition, counters }: &mut TickContext<'_>,
        index: DelegationIndex,
        number: u64,
    ) -> Result<(), Error> {
        let mut writer = delegations.borrow_for_writing(index);
        let Applied { entry, write_count } = writer.apply_transaction(
            transition,
            Writer::Timer,
            &self.get_submission(number),
            *now,
        )?;
        channels.replicate_entry(writer.delegation, LogEntry::Transaction(entry));
        channels.publish_update(writer.delegation, &entry);
        counters.applied_ticks += 1;
        counters.applied_transactions += 1;
        counters.applied_updates += write_count as u64;
        Ok(())
    }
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
