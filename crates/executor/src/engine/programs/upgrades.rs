//! Switches a match to the new program of its terms.
//!
//! The migration is one transaction of the log, so the machine alone knows whether it has run, also
//! on a promoted standby. A failure changes nothing, and only the next checkpoint reports it.

use std::rc::Rc;
use std::time::Duration;

use leasehold_machine::Writer;
use leasehold_protocol::limits::MAX_PROGRAM_ERROR_BYTES;
use leasehold_protocol::{HOST_FAILURE_PREFIX, Time, UpgradeResult};
use leasehold_runtime::Cause;

use super::modules::ModuleState;
use super::timers::{POLL_PERIOD, TIMER_COST};
use super::{Match, Module, Programs, TickContext};
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations};

/// Bounds the wait for a standby, which may be compiling another owner's programs.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(20);
/// Ticks precede upgrades, because a missed tick is lost. A full core still runs one per this period.
const MAX_UPGRADE_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct PendingUpgrade {
    number: u32,
    module: Rc<Module>,
    /// Until then it waits for the standby. `None` if the previous program runs nothing before it:
    /// see [`Programs::acquire_initial_modules`].
    standby_deadline: Option<Time>,
}

impl Match {
    #[inline]
    pub(super) fn awaits_upgrade(&self) -> bool {
        self.upgrade.as_ref().is_some_and(|upgrade| upgrade.standby_deadline.is_none())
    }

    /// Returns the module that handles `cause`, unless that must wait.
    #[inline]
    pub(super) fn select_module(&self, cause: Cause<'_>) -> Option<&Rc<Module>> {
        match cause {
            Cause::Upgrade => self.upgrade.as_ref().map(|upgrade| &upgrade.module),
            _ => Some(&self.module).filter(|_| !self.awaits_upgrade()),
        }
    }
}

impl Programs {
    /// A pending upgrade precedes every call and tick. A match that has only changed its executor does
    /// not wait for a compilation.
    pub(super) fn acquire_initial_modules(
        &mut self,
        delegation: &Delegation,
    ) -> (Rc<Module>, Option<Box<PendingUpgrade>>) {
        let (module, mut upgrade) = self.acquire_modules(delegation, None);
        if let Some(upgrade) = &mut upgrade
            && !delegation.terms.upgrade.stops_previous
            && !matches!(*upgrade.module.borrow_state(), ModuleState::Ready(_))
        {
            upgrade.standby_deadline = Some(Time::ZERO);
        }
        (module, upgrade)
    }

    /// Returns the program of the delegation's applied state, and the upgrade that it still needs.
    fn acquire_modules(
        &mut self,
        delegation: &Delegation,
        standby_deadline: Option<Time>,
    ) -> (Rc<Module>, Option<Box<PendingUpgrade>>) {
        let number = delegation.terms.upgrade.number;
        let has_run = delegation.machine.get_last_upgrade().is_some_and(|(last, _)| last == number);
        let [program, previous] = delegation.list_programs();
        let programs = [program, previous.filter(|_| !has_run)];
        let [module, previous] = self.modules.acquire_programs(delegation.owner, programs);
        let module = module.expect("a match has a program");
        match previous {
            Some(previous) => {
                (previous, Some(Box::new(PendingUpgrade { number, module, standby_deadline })))
            }
            None => (module, None),
        }
    }

    /// Follows a change of `Terms::upgrade`: a new replacement, or the end of the last one.
    pub fn follow_upgrade(
        &mut self,
        delegations: &mut Delegations,
        index: DelegationIndex,
        now: Time,
    ) {
        delegations[index].failed_upgrade = None;
        let modules = self.acquire_modules(&delegations[index], Some(now + STANDBY_TIMEOUT));
        let state = self.matches[index].as_mut().expect("only a match has an upgrade");
        (state.module, state.upgrade) = modules;
        if state.upgrade.is_some() {
            self.shares.table[state.share].upgrades.push(now, state.incarnation);
        }
    }

    /// Runs the due upgrades of `share` within `slice`, which the owner's ticks have left.
    #[inline]
    pub(super) fn run_upgrades(
        &mut self,
        context: &mut TickContext<'_>,
        share: usize,
        slice: Duration,
    ) {
        let (now, mut work) = (context.now, Duration::ZERO);
        while let queue = &mut self.shares.table[share]
            && queue.get_queue_deadline(&queue.upgrades) <= now
            && (work < slice || now >= queue.forced_upgrade_at)
            && let Some(incarnation) = queue.upgrades.pop()
        {
            queue.forced_upgrade_at = now + MAX_UPGRADE_INTERVAL;
            work += TIMER_COST;
            if let Some(index) = context.delegations.find_incarnation(incarnation)
                && !self.try_upgrade(context, index, &mut work)
            {
                self.shares.table[share].upgrades.push(now + POLL_PERIOD, incarnation);
            }
        }
    }

    /// Returns false if the upgrade must wait.
    #[cold]
    fn try_upgrade(
        &mut self,
        context: &mut TickContext<'_>,
        index: DelegationIndex,
        work: &mut Duration,
    ) -> bool {
        let (now, delegation) = (context.now, &context.delegations[index]);
        let state = self.matches[index].as_ref().expect("only a match has an upgrade");
        let Some(upgrade) = &state.upgrade else { return true };
        if delegation.machine.get_ending().is_some() || context.channels.is_congested(delegation) {
            return false;
        }
        let gate = delegation.get_gate().map(|gate| &context.channels.gates[gate.into()]);
        let awaits_standby = upgrade.standby_deadline.is_some_and(|deadline| now < deadline)
            && gate.is_some_and(|gate| gate.is_compiling());
        let module_error = match &*upgrade.module.borrow_state() {
            ModuleState::Ready(_) if !awaits_standby => None,
            ModuleState::Ready(_) | ModuleState::Loading { .. } | ModuleState::Compiling { .. } => {
                return false;
            }
            ModuleState::Invalid(error) => Some(error.to_string()),
            ModuleState::Unavailable(reason) => Some(format!("{HOST_FAILURE_PREFIX}{reason}")),
        };
        let (number, share) = (upgrade.number, state.share);
        let error = module_error.or_else(|| {
            let start = self.host.start_call();
            let result = self
                .run_call(
                    (index, &context.delegations[index]),
                    Cause::Upgrade,
                    context.counters,
                    now,
                )
                .and_then(|()| self.apply_output(context, index, Writer::Upgrade, number.into()));
            *work += self.charge_call(share, start, now);
            result.err().map(|error| error.to_string())
        });
        let state = self.matches[index].as_mut().expect("it was found above");
        let upgrade = state.upgrade.take().expect("it was found above");
        let delegation = &mut context.delegations[index];
        match error {
            None => {
                (state.module, state.fault_count, delegation.program_error) =
                    (upgrade.module, 0, None)
            }
            Some(mut message) => {
                message.truncate(message.floor_char_boundary(MAX_PROGRAM_ERROR_BYTES));
                delegation.failed_upgrade =
                    Some(Box::new(UpgradeResult { number, error: Some(message) }));
            }
        }
        // The previous program may have had no view of presence.
        self.queue_presence(index, now);
        // The owner waits for this checkpoint, and has paid a ledger transaction for it.
        context.delegations.schedule.request_unlock(index, now);
        true
    }
}
