//! The timers of programs, and the causes for which a match may end.

use std::collections::BTreeMap;

use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::Viewer;
use leasehold_protocol::{
    AbandonCause, Continuation, DelegationInfo, EndReason, Height, Outcome, WatchFilter,
};

use super::Checker;
use crate::program::{TIMER_KEY_PREFIX, TimerRecord, get_module_id, get_timer_key};

/// By the key of each timer's record, its committed value, and the height of its last tick.
#[derive(Default)]
pub struct TimerHistory(BTreeMap<String, (TimerRecord, Height)>);

impl TimerHistory {
    pub(super) fn check_block(&mut self, block: &BlockRecord) {
        let changes = block
            .effects
            .to_watch_block(&WatchFilter::Prefix(TIMER_KEY_PREFIX.into()), Viewer::Unrestricted);
        for (key, value) in changes.keys.into_iter().zip(changes.records.values.iter()) {
            let Some(record) = value.map(TimerRecord::decode) else { continue };
            assert!(
                record.period_sum == record.last_tick,
                "timers: a tick of {key} is repeated or lost without notice: {record:?}"
            );
            assert!(
                record.misfit_count == 0,
                "programs: {key} has had a migration or a change of presence twice, or a call without one: {record:?}"
            );
            let old = self.0.get(&key).filter(|(old, _)| old.last_tick == record.last_tick);
            self.0.insert(key, (record, old.map_or(block.height, |&(_, height)| height)));
        }
    }

    pub fn find_timer(&self, match_name: &str) -> Option<(TimerRecord, Height)> {
        self.0.get(&get_timer_key(match_name)).copied()
    }
}

impl Checker {
    /// The ledger must name the program whose migration the committed records have.
    pub(super) fn check_programs(&self, counters: &mut crate::context::Counters) {
        for &number in self.list_active_delegations() {
            let info = self.find_delegation(number).expect("the delegation is active");
            let Some(hash) = info.terms.get_committed_program() else { continue };
            let (record, _) = self.timers.find_timer(&info.name).expect("a match has a timer");
            assert!(
                record.module_id == get_module_id(hash),
                "upgrades: delegation {number} has {:?}, but its records have {record:?}",
                info.terms
            );
            let counter = match (info.terms.upgrade.previous, &info.upgrade_error) {
                (Some(_), _) if info.assignment.start_height == self.get_height() => {
                    "upgrade.inherited"
                }
                (None, Some(_)) => "upgrade.failed",
                (None, None) if info.terms.upgrade.number > 0 => "upgrade.committed",
                _ => continue,
            };
            *counters.entry(counter).or_default() += 1;
        }
    }

    /// No shortage on a host or on the ledger may end a match.
    pub(super) fn check_end_cause(&self, info: &DelegationInfo) {
        let Some(end) = &info.end else { return };
        let is_faulty = || self.timers.find_timer(&info.name).is_some_and(|it| it.0.first_trap > 0);
        let is_justified = match (end.reason, &end.continuation) {
            (EndReason::ProgramFailed, _) => is_faulty(),
            (_, Continuation::Terminal(Outcome::Abandoned(cause))) => {
                matches!(cause, AbandonCause::Closed | AbandonCause::KeysChanged(_))
            }
            _ => true,
        };
        assert!(is_justified, "life cycle: healthy match {} ends with {end:?}", info.name);
    }
}
