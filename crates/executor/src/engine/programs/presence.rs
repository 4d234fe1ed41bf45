//! Tells a program of each difference between its view of presence and the executor's.
//!
//! The view is in the machine, so a standby or a successor continues it. A pending change precedes
//! the match's next input and tick.

use std::time::Duration;

use leasehold_machine::Writer;
use leasehold_protocol::{Error, Time};
use leasehold_runtime::Cause;

use super::modules::ModuleState;
use super::timers::{SUSPENDED_POLL_PERIOD, TIMER_COST};
use super::{Programs, TickContext};
use crate::engine::clients::channels::Channels;
use crate::engine::state::delegations::DelegationIndex;

impl Programs {
    /// Takes the delegations whose presence has changed.
    #[inline]
    pub fn follow_presence(&mut self, channels: &mut Channels, now: Time) {
        while let Some(index) = channels.presence.changed.pop() {
            self.queue_presence(index, now);
        }
    }

    pub(super) fn queue_presence(&mut self, index: DelegationIndex, now: Time) {
        if let Some(Some(state)) = self.matches.get_mut(index)
            && !std::mem::replace(&mut state.has_pending_presence, true)
        {
            self.shares.table[state.share].presence_changes.push(now, state.incarnation);
        }
    }

    #[inline]
    pub fn has_pending_presence(&self, index: DelegationIndex) -> bool {
        self.matches[index].as_ref().is_some_and(|state| state.has_pending_presence)
    }

    /// Runs the due handlers of `share` within `slice`, and at least one.
    #[inline]
    pub(super) fn run_presence_handlers(
        &mut self,
        context: &mut TickContext<'_>,
        share: usize,
        slice: Duration,
    ) {
        let (now, mut work) = (context.now, Duration::ZERO);
        while let queue = &mut self.shares.table[share]
            && queue.get_queue_deadline(&queue.presence_changes) <= now
            && work <= slice
            && let Some(incarnation) = queue.presence_changes.pop()
        {
            work += TIMER_COST;
            let index = context.delegations.find_incarnation(incarnation);
            let Some(index) = index.filter(|&index| self.has_pending_presence(index)) else {
                continue;
            };
            let start = self.host.start_call();
            let mut due = now + SUSPENDED_POLL_PERIOD;
            if !context.channels.is_congested(&context.delegations[index])
                && self.run_presence_handler(context, index).is_ok()
            {
                (due, work) = (now, work + self.charge_call(share, start, now));
            }
            if self.has_pending_presence(index) {
                self.shares.table[share].presence_changes.push(due, incarnation);
            }
        }
    }

    /// Handles at most one change. An error means that it must wait. The caller charges its time.
    #[cold]
    pub fn run_presence_handler(
        &mut self,
        context: &mut TickContext<'_>,
        index: DelegationIndex,
    ) -> Result<(), Error> {
        self.output.fuel = 0;
        let delegation = &mut context.delegations[index];
        let state = self.matches[index].as_mut().expect("only a match has pending presence");
        if delegation.machine.get_ending().is_some() {
            state.has_pending_presence = delegation.is_suspended;
            return Err(Error::Ending(state.number));
        }
        let observes_presence = match &*state.module.borrow_state() {
            ModuleState::Ready(program) if !state.awaits_upgrade() => program.observes_presence(),
            _ => return Err(super::create_compiling_error()),
        };
        let view = delegation.machine.get_connected_slots();
        let change = delegation.presence.find_change(view).filter(|_| observes_presence);
        if let Some((slot, is_connected)) = change {
            self.handle_change(context, index, (slot, is_connected));
        }
        let delegation = &mut context.delegations[index];
        let view = delegation.machine.get_connected_slots();
        let pending = if observes_presence { view } else { 0 };
        delegation.presence.departed &= pending & !change.map_or(0, |(slot, _)| 1 << slot);
        self.matches[index].as_mut().expect("it was found above").has_pending_presence =
            observes_presence && delegation.presence.find_change(view).is_some();
        Ok(())
    }

    fn handle_change(
        &mut self,
        context: &mut TickContext<'_>,
        index: DelegationIndex,
        (slot, is_connected): (u8, bool),
    ) {
        let (cause, now) = (Cause::Presence { slot, is_connected }, context.now);
        let result =
            self.run_call((index, &context.delegations[index]), cause, context.counters, now);
        let has_transaction = !self.output.operations.is_empty() || self.output.result.is_some();
        if result.is_ok() && has_transaction {
            let writer = Writer::Presence { slot, is_connected };
            let Err(error) = self.apply_output(context, index, writer, 0) else { return };
            let state = self.matches[index].as_ref().expect("its handler has just run");
            let sequence = context.delegations[index].machine.get_sequence() + 1;
            let line = format!("the presence handler for slot {slot} failed: {error}");
            self.shares.table[state.share].log_line(
                state.number,
                sequence,
                &line,
                context.counters,
                now,
            );
        }
        let entry = context.delegations[index].machine.set_presence(slot, is_connected);
        context.channels.replicate_entry(&context.delegations[index], entry);
        context.delegations.schedule.mark_changed(index, 0, now);
        if result.is_ok() && !has_transaction {
            self.publish_messages(context.channels, &context.delegations[index], false);
        }
    }
}
