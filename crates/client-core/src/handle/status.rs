//! Tells the application where a handle runs, and whether it and the other slots are connected.

use std::sync::Arc;

use leasehold_protocol::Error::Unavailable;
use leasehold_protocol::{Assignment, Continuation, LeaseId, Presence, iterate_slots};

use super::channel::Channel;
use super::lifecycle::get_continuation;
use super::{Handle, Phase, Startup};
use crate::context::Context;
use crate::executors::Condition;
use crate::ledger::describe_cause;
use crate::{ConnectionState, Error, Event, Started};

/// What a handle's next events depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// It is open, and has not stalled.
    Channel,
    /// The delegation is active on this lease, as far as the handle knows.
    UnreachedLease(LeaseId),
    Ledger,
}

impl Handle {
    pub fn get_source(&self, context: &Context) -> Source {
        match &self.phase {
            _ if self.recoverable.is_some() => Source::Ledger,
            Phase::Active { channel: Channel::Finished, .. } => Source::Ledger,
            Phase::Active { channel: channel @ Channel::Open(_), .. }
                if channel.get_condition(&context.executors) != Some(Condition::Stalled) =>
            {
                Source::Channel
            }
            Phase::Active { assignment, .. } => Source::UnreachedLease(assignment.lease),
            _ => Source::Ledger,
        }
    }

    pub(super) fn report_start(
        &mut self,
        context: &mut Context,
        assignment: Assignment,
        executor: String,
    ) {
        if self.started.as_ref().is_none_or(|started| started.assignment != assignment) {
            let started = Arc::new(Started { assignment, executor });
            self.started = Some(started.clone());
            self.outcomes.emit_event(&mut context.environment, Event::Started(started));
        }
    }

    pub(super) fn report_connection_state(&mut self, context: &mut Context) {
        let is_leaving = self.admission.get_close_reason().is_some();
        let state = match &self.phase {
            _ if matches!(self.startup, Startup::Pending { .. }) => return,
            Phase::Closed(_) => return,
            _ if is_leaving => ConnectionState::Disconnected,
            _ if self.recoverable.is_some() => ConnectionState::Recovering,
            Phase::Active { channel: channel @ Channel::Open(_), .. } => {
                match channel.get_condition(&context.executors) {
                    Some(Condition::Healthy) => ConnectionState::Connected,
                    Some(Condition::Suspended) => ConnectionState::Suspended,
                    Some(Condition::Stalled) | None => ConnectionState::Reconnecting,
                }
            }
            // The ledger's answer will say whether the delegation continues.
            Phase::Active { channel: Channel::Finished, .. } => return,
            Phase::Active { .. } => ConnectionState::Reconnecting,
            Phase::Ended(info) if get_continuation(info) == Some(&Continuation::Resumable) => {
                let is_waiting = self.credential.get_owner_key().is_some()
                    && !self.will_resume()
                    && !info.is_reserved;
                if is_waiting {
                    ConnectionState::Disconnected
                } else {
                    ConnectionState::Reconnecting
                }
            }
            _ => return,
        };
        // The caller that awaits an acknowledgement may be the one that has to resume the delegation.
        if state == ConnectionState::Disconnected && (is_leaving || self.outcomes.is_recovering()) {
            self.outcomes.emit_deferred_events(&mut context.environment);
        }
        self.set_connection_state(context, state);
    }

    pub(super) fn set_connection_state(&mut self, context: &mut Context, state: ConnectionState) {
        if std::mem::replace(&mut self.connection_state, state) != state {
            self.outcomes.emit_event(&mut context.environment, Event::Connection(state));
        }
    }

    pub(super) fn report_presence(&mut self, context: &mut Context, presence: Presence) {
        let own_bit = self.options.slot.map_or(0, |slot| 1u64.unbounded_shl(slot.into()));
        let slots = presence.update_view(self.connected_slots) & !own_bit;
        for slot in iterate_slots(std::mem::replace(&mut self.connected_slots, slots) ^ slots) {
            let event = Event::Presence { slot, is_connected: slots >> slot & 1 == 1 };
            self.outcomes.emit_event(&mut context.environment, event);
        }
    }

    pub(super) fn describe_open_timeout(&self, context: &Context) -> Error {
        let failure = match &self.phase {
            Phase::Active { assignment, .. } => {
                context.executors.get_last_failure(assignment.lease)
            }
            Phase::Relayed(link) => link.last_failure.as_deref(),
            _ => None,
        };
        let server =
            if matches!(self.phase, Phase::Relayed(_)) { "a relay" } else { "its executor" };
        let cause = describe_cause(failure.or(context.ledger.nodes.get_last_failure()));
        let (number, timeout_ms) =
            (self.outcomes.delegation, self.options.get_open_timeout().as_millis() as u64);
        let message =
            format!("delegation {number} did not open on {server} within {timeout_ms} ms{cause}");
        match self.startup {
            // It becomes `Incomplete`, which tells the SDK that this call has paid the fees.
            Startup::Pending { is_creator: Some(true), .. } => Error::Refused(Unavailable(message)),
            _ => Error::Timeout(message),
        }
    }
}
