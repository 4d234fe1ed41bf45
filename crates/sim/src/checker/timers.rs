//! The timers of programs, and the causes for which a match may end.

use std::collections::BTreeMap;

use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::Viewer;
use leasehold_protocol::{
    AbandonCause, Continuation, DelegationInfo, EndReason, Height, Outcome, WatchFilter,
};

use super::Checker;
use crate::program::{TIMER_KEY_PREFIX, TimerRecord, get_timer_key};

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
            if self.0.get(&key).is_none_or(|(old, _)| old.last_tick != record.last_tick) {
                self.0.insert(key, (record, block.height));
            }
        }
    }

    pub fn find_timer(&self, match_name: &str) -> Option<(TimerRecord, Height)> {
        self.0.get(&get_timer_key(match_name)).copied()
    }
}

impl Checker {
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
