//! What the handles send as messages, and tell the checks of messages and of presence.

use leasehold_client_core::{ConnectionState, Error, HandleId};
use leasehold_protocol::{Access, Recipients, SlotIndex};
use rand::Rng;

use super::find_latest_delegation;
use crate::checker::{PresenceSample, Receiver, SentMessage};
use crate::cluster::{ProcessIndex, parse_executor_name};
use crate::context::Context;
use crate::workload::Workload;

/// A token that expires this soon may end between two samples, also if it has been renewed.
const EXPIRY_MARGIN_BLOCKS: u64 = 1000;

/// The state of a client's paths to one executor.
#[derive(Clone, Copy)]
pub struct PathState {
    /// No fault but the executor's own could keep the client from holding a slot there.
    pub is_faultless: bool,
    /// Nothing delays that executor's decisions about presence, or their delivery.
    pub is_prompt: bool,
}

impl Workload {
    pub(super) fn send_message(&mut self, context: &mut Context, id: HandleId) {
        let Some(started) = self.core.get_started(id) else { return };
        let handle = self.handles.get_mut(&id).expect("the handle is open");
        let recipients = Recipients {
            slots: context.rng.random_range(0..8),
            has_observers: context.rng.random(),
        };
        let scope = handle.token.as_ref().map(|token| token.access.get_scope());
        let is_allowed = scope.is_none_or(|scope| scope.is_some_and(|scope| scope.may_send));
        let (origin, writer) = (started.assignment.origin, handle.slot);
        let sent = SentMessage { origin, writer, recipients, is_allowed };
        let (message, payload) = context.checker.messages.add_message(sent);
        match self.core.send_message(id, recipients, &payload) {
            Ok(()) => handle.messages.push_back(message),
            Err(_) => context.checker.messages.check_refusal(message),
        }
    }

    pub(in crate::workload) fn complete_message(
        &mut self,
        context: &mut Context,
        id: HandleId,
        result: Result<(), Error>,
    ) {
        // The results of a handle's lost messages may follow its `Closed`.
        let Some(handle) = self.handles.get_mut(&id) else { return };
        let message = handle.messages.pop_front().expect("messages: one has two results");
        let counter = match result {
            Ok(()) => "client.message_sent",
            Err(Error::Interrupted(_)) => "client.message_lost",
            Err(_) => {
                context.checker.messages.check_refusal(message);
                "client.message_refused"
            }
        };
        context.increment_counter(counter);
    }

    /// Returns the name of a counter.
    pub(super) fn check_message(
        &self,
        context: &mut Context,
        id: HandleId,
        (writer, payload): (Option<SlotIndex>, &[u8]),
    ) -> &'static str {
        let handle = &self.handles[&id];
        let assignment = self.core.get_started(id).expect("a message follows `Started`").assignment;
        let receiver = Receiver {
            handle: (self.process, id),
            origin: assignment.origin,
            delegation: assignment.number,
            slot: handle.slot,
            sequence: handle.state.as_ref().map(|state| state.sequence),
        };
        context.checker.check_message(&receiver, writer, payload)
    }

    /// Follows an action that may disconnect `slot` of the handle's match at once.
    pub(super) fn record_departure(
        &self,
        context: &mut Context,
        id: HandleId,
        slot: Option<SlotIndex>,
    ) {
        let latest = find_latest_delegation(context, &self.handles[&id].target);
        if let Some((info, slot)) = latest.zip(slot) {
            context.checker.presence.record_cause(info.assignment.origin, slot, context.now);
        }
    }

    pub fn iterate_presence_samples(
        &self,
        context: &Context,
        is_running: bool,
        get_path_state: impl Fn(ProcessIndex) -> PathState,
    ) -> impl Iterator<Item = PresenceSample> {
        self.handles.iter().filter_map(move |(&id, handle)| {
            let latest = find_latest_delegation(context, &handle.target)?;
            let path = get_path_state(parse_executor_name(&latest.executor));
            let assignment = self.core.get_started(id).map(|started| started.assignment);
            let state = self.core.get_connection_state(id);
            let min_height = context.checker.get_height() + EXPIRY_MARGIN_BLOCKS;
            let is_attached = is_running
                && handle.has_opened
                && !handle.is_detached
                && handle.token.as_ref().is_none_or(|token| token.valid_until_height > min_height);
            let is_served = is_attached
                && path.is_prompt
                && state == ConnectionState::Connected
                && assignment == Some(latest.assignment)
                && latest.end.is_none()
                && latest.revoke_height.is_none();
            let access = handle.token.as_ref().map(|token| &token.access);
            let is_observer = matches!(access, Some(Access::Observer { .. }));
            Some(PresenceSample {
                handle: (self.process, id),
                origin: latest.assignment.origin,
                slot: handle.slot,
                is_player: matches!(access, Some(Access::Writer { .. })),
                view: (!is_observer).then(|| self.core.get_connected_slots(id)),
                is_faultless: is_attached
                    && path.is_faultless
                    && state != ConnectionState::Disconnected,
                is_audible: is_running,
                service: is_served.then_some((latest.assignment.number, latest.assignment.lease)),
            })
        })
    }
}
