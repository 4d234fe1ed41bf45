//! Promise P9 for one spectator: it gets every update in order, or is told what it missed.

use std::time::Duration;

use leasehold_client_core::{Error, Event, State};
use leasehold_protocol::{DelegationNumber, Time};

use crate::backend::Backend;

#[derive(Default)]
pub struct Checker {
    /// That of its token.
    pub delay: Duration,
    copy: Option<State>,
    /// The last event that concerns the state was `UpdatesDropped`.
    is_told_of_gap: bool,
    pub ended: Option<DelegationNumber>,
    rolled_back: Option<DelegationNumber>,
    /// When the newest transaction that it has seen was applied.
    pub newest_time: Time,
    /// Its events other than updates and commits, for the message of a failure.
    log: Vec<String>,
    is_checking: bool,
    pub close_reason: Option<Error>,
    pub update_count: usize,
    pub message_count: usize,
    pub gap_count: usize,
    pub rollback_count: usize,
}

impl Drop for Checker {
    fn drop(&mut self) {
        if std::thread::panicking() && self.is_checking {
            println!("{}", self.log.join("\n"));
        }
    }
}

impl Checker {
    pub fn check_event(&mut self, backend: &Backend, event: Event) {
        assert!(self.close_reason.is_none(), "{event:?} follows Closed");
        let position = self.copy.as_ref().map(State::get_position);
        let description = match &event {
            Event::Update(_) | Event::Committed { .. } | Event::Message { .. } => None,
            Event::Opened(state) => Some(format!("Opened {:?}", state.get_position())),
            Event::Ended(info) => Some(format!("Ended {} {:?}", info.assignment.number, info.end)),
            event => Some(format!("{event:?}").chars().take(80).collect()),
        };
        self.log.extend(description.map(|text| format!("{position:?}: {text}")));
        self.is_checking = true;
        match event {
            Event::Update(update) => {
                let copy = self.copy.as_mut().expect("an update precedes the first state");
                assert_eq!(update.sequence, copy.sequence + 1, "an update is out of order");
                assert!(Some(copy.delegation) > self.ended, "an update follows the end");
                copy.apply_update(&update).unwrap();
                self.update_count += 1;
                self.check_copy(backend);
            }
            Event::Message { .. } => self.message_count += 1,
            Event::UpdatesDropped => {
                (self.is_told_of_gap, self.gap_count) = (true, self.gap_count + 1)
            }
            Event::Opened(state) => {
                self.check_continuation(backend, state.delegation, state.sequence.0);
                self.copy = Some(State::clone(&state));
                self.check_copy(backend);
            }
            Event::RolledBack { rollback, .. } => {
                assert!(self.delay.is_zero(), "a delayed spectator sees a rollback");
                let info = &backend.find_delegation(rollback.delegation).unwrap().info;
                let end = info.end.as_ref().expect("the delegation is active");
                assert!(end.is_reverted && rollback.state.sequence == info.committed_sequence);
                assert!(self.rolled_back.replace(rollback.delegation) < Some(rollback.delegation));
                let has_gap = self.copy.as_ref().unwrap().sequence < rollback.state.sequence;
                assert!(!has_gap || self.is_told_of_gap, "a rollback skips updates silently");
                (self.copy, self.rollback_count) =
                    (Some(rollback.state.clone()), self.rollback_count + 1);
                self.check_copy(backend);
            }
            Event::Ended(info) => {
                let number = Some(info.assignment.number);
                assert!(std::mem::replace(&mut self.ended, number) < number, "an end is repeated");
            }
            Event::Closed(reason) => {
                if let Error::Ended(info) = &*reason {
                    self.check_continuation(
                        backend,
                        info.assignment.number,
                        info.committed_sequence.0,
                    );
                }
                self.close_reason = Some(*reason);
            }
            _ => {}
        }
        self.is_checking = false;
    }

    /// The state at `sequence` of delegation `number` is about to replace the copy.
    fn check_continuation(&self, backend: &Backend, number: DelegationNumber, sequence: u64) {
        let Some(copy) = &self.copy else { return };
        assert!(copy.delegation <= number && copy.sequence.0 <= sequence, "the state goes back");
        let value = backend.find_delegation(number).unwrap().get_value(copy.sequence);
        assert!(value.as_deref() == copy.get_value("secret"), "a rollback is not reported");
        assert!(copy.sequence.0 == sequence || self.is_told_of_gap, "updates are skipped silently");
    }

    fn check_copy(&mut self, backend: &Backend) {
        let copy = self.copy.as_ref().unwrap();
        let delegation = backend.find_delegation(copy.delegation).unwrap();
        let value = delegation.get_value(copy.sequence);
        assert!(value.as_deref() == copy.get_value("secret"), "the copy has a wrong value");
        self.newest_time = self.newest_time.max(delegation.history[copy.sequence.0 as usize]);
        assert!(self.newest_time + self.delay <= backend.now, "the copy is younger than the delay");
        self.is_told_of_gap = false;
    }
}
