//! The checks of P1 on the events of a handle.

use std::ops::RangeInclusive;

use leasehold_client_core::HandleId;
use leasehold_client_core::{ConnectionState, Error, Event, Rollback, State, TransactionNumber};
use leasehold_ledger_state::Viewer;
use leasehold_protocol::EndReason;

use crate::checker::{TransferId, has_snapshot};
use crate::context::Context;
use crate::workload::Workload;

use super::Handle;

impl Handle {
    fn resolve_transactions(
        &mut self,
        context: &mut Context,
        numbers: RangeInclusive<TransactionNumber>,
        is_committed: bool,
    ) -> Vec<TransferId> {
        let mut transfers = Vec::new();
        for (number, pending) in self.pending.extract_if(.., |number, _| numbers.contains(number)) {
            assert!(pending.is_applied || !is_committed, "P1: {number} commits before `Applied`");
            if let Some(transfer) = pending.transfer {
                context.checker.model.check_outcome(transfer, is_committed);
                transfers.push(transfer);
            }
        }
        transfers
    }

    /// A state that replaces a subscriber's has no update that it missed, unless it was just told so.
    fn replace_state(&mut self, state: &State, has_announced_gap: bool, is_open: bool) {
        if let Some(copy) = &self.state {
            let has_gap = copy.sequence < state.sequence
                || copy.key_table.get_addition_count() < state.key_table.get_addition_count();
            assert!(
                has_announced_gap || !has_gap,
                "subscription: the state skips from sequence {} to {} without `UpdatesDropped`",
                copy.sequence,
                state.sequence
            );
            let is_continued =
                !has_gap && (copy.delegation, copy.sequence) == (state.delegation, state.sequence);
            assert!(
                !is_continued
                    || !is_open
                    || (&copy.keys, &copy.values) == (&state.keys, &state.values),
                "subscription: the updates do not add up to the state of an open"
            );
        }
        self.state = self.is_subscribed.then(|| state.clone());
    }

    fn check_rollback(&self, context: &Context, rollback: &Rollback, lost: &[TransferId]) {
        let (name, state) = (self.get_name(), &rollback.state);
        let kept =
            context.checker.model.list_marked(name, state.get_value(name).unwrap_or_default());
        assert!(
            self.committed.iter().all(|id| kept.contains(id))
                && !lost.iter().any(|id| kept.contains(id)),
            "P1: the state after a rollback of {name} contradicts the outcomes"
        );
        context.checker.check_rollback_state(rollback);
    }
}

impl Workload {
    pub(in crate::workload) fn check_resumed(
        &self,
        context: &mut Context,
        id: HandleId,
        state: &State,
    ) {
        context.checker.check_snapshot(state);
        // Updates that followed the snapshot in its frame have been applied already.
        let get_position = |state: &State| (state.sequence, state.key_table.get_addition_count());
        if let Some(copy) = self.handles.get(&id).and_then(|handle| handle.state.as_ref()) {
            assert!(
                get_position(copy) > get_position(state)
                    || (copy.sequence, &copy.values) == (state.sequence, &state.values),
                "subscription: the updates do not add up to the state of a resume"
            );
        }
        context.increment_counter("client.resumed");
    }

    pub(in crate::workload) fn handle_event(
        &mut self,
        context: &mut Context,
        id: HandleId,
        event: Event,
        frame: &[u8],
    ) {
        context.write_trace(self.process, format_args!("{id:?} {event:?}"));
        let handle = self.handles.get_mut(&id).expect("P1: a handle has an event after `Closed`");
        // The holder of a token may get no private records.
        if let (Event::Opened(state) | Event::Snapshot(state), true) = (&event, handle.is_owner) {
            context.checker.check_snapshot(state);
        }
        let has_announced_gap = std::mem::replace(
            &mut handle.has_announced_gap,
            matches!(event, Event::UpdatesDropped),
        );
        if let Event::Connection(_) = event {
            context.checker.presence.interrupt_service((self.process, id));
        }
        let counter = match event {
            Event::Opened(state) => {
                assert!(has_snapshot(frame, &state), "snapshots: the SDK alters one on an open");
                if handle.is_writer {
                    context.checker.record_writer(self.process, id, state.delegation);
                }
                handle.replace_state(&state, has_announced_gap, true);
                handle.has_opened = true;
                "client.opened"
            }
            Event::Applied { first, count, delegation, is_sequence_exact, .. } => {
                for number in first..first + u64::from(count) {
                    let pending = handle.pending.get_mut(&number);
                    let pending = pending.expect("P1: `Applied` follows a transaction's outcome");
                    context.checker.check_applied(delegation, pending.send_time);
                    if let Some(token) = &handle.token {
                        context.checker.seats.check_applied(&token.access, pending.send_time);
                    }
                    pending.is_applied = true;
                }
                if is_sequence_exact { "client.applied" } else { "client.applied_without_ack" }
            }
            Event::Committed { through, .. } => {
                let transfers = handle.resolve_transactions(context, 0..=through, true);
                handle.committed.extend(transfers);
                "client.committed"
            }
            Event::Rejected { number, error } => {
                let pending = handle.pending.get(&number).expect("P1: a second outcome");
                // The ledger withholds the kept state from a token that has become invalid.
                let is_rolled_back = matches!(*error, Error::CheckpointExpired { .. })
                    && handle.token.as_ref().is_some_and(|token| {
                        let viewer = context.checker.get_state().find_viewer(Some(token));
                        matches!(viewer, Viewer::Anonymous)
                    });
                assert!(
                    !pending.is_applied || is_rolled_back,
                    "P1: applied transaction {number} is rejected"
                );
                handle.resolve_transactions(context, number..=number, false);
                "client.rejected"
            }
            Event::RolledBack { first, last, rollback } => {
                let lost = handle.resolve_transactions(context, first..=last, false);
                handle.check_rollback(context, &rollback, &lost);
                handle.replace_state(&rollback.state, has_announced_gap, false);
                if rollback.state.delegation == rollback.delegation {
                    "client.rolled_back"
                } else {
                    "client.replay_failed"
                }
            }
            Event::Replayed { .. } => "client.replayed",
            Event::Ended(delegation) => {
                handle.final_sequence = Some(delegation.committed_sequence);
                let reason = delegation.end.as_ref().map(|end| end.reason);
                self.has_finished_last_match |=
                    handle.is_last_match && reason == Some(EndReason::Finished);
                return;
            }
            Event::Closed(reason) => {
                let numbers: Vec<_> = handle.pending.keys().collect();
                assert!(numbers.is_empty(), "P1: transactions {numbers:?} never get an outcome");
                self.record_departure(context, id, self.handles[&id].slot);
                if self.handles.remove(&id).is_some_and(|handle| !handle.has_opened) {
                    self.core.disown_handle(id);
                }
                self.core.release_handle(id);
                context.checker.revokes.remove_writer(self.process, id);
                match *reason {
                    Error::Conflict(_) => "client.resume_conflict",
                    Error::Refused(leasehold_protocol::Error::Displaced) => "client.displaced",
                    _ => "client.closed",
                }
            }
            Event::Update(update) => {
                let state = handle.state.as_mut().expect("an update follows `Opened`");
                state.apply_update(&update).expect("subscription: an update is missing or fails");
                "client.update"
            }
            Event::Snapshot(snapshot) if let Some(sequence) = handle.final_sequence => {
                assert_eq!(snapshot.sequence, sequence, "subscription: a final state is not final");
                handle.replace_state(&snapshot, has_announced_gap, false);
                "client.snapshot"
            }
            Event::Snapshot(snapshot) => {
                assert!(
                    handle.state.as_ref().is_none_or(|state| {
                        (state.sequence, &state.values) == (snapshot.sequence, &snapshot.values)
                    }),
                    "subscription: the updates do not add up to a snapshot"
                );
                "client.snapshot"
            }
            Event::Connection(ConnectionState::Disconnected) => {
                return context.checker.revokes.remove_writer(self.process, id);
            }
            Event::Connection(ConnectionState::Recovering) => "client.recovering",
            Event::Connection(_) => "client.connection_state",
            Event::Presence { slot, is_connected } => {
                let started = self.core.get_started(id).expect("presence follows `Started`");
                let subject = ((self.process, id), started.assignment.origin);
                context.checker.presence.check_event(subject, slot, is_connected);
                if is_connected { "client.slot_connected" } else { "client.slot_disconnected" }
            }
            Event::Message { writer, payload } => {
                self.check_message(context, id, (writer, &payload))
            }
            Event::FailedOver { .. } => "client.failed_over",
            Event::Standby(_) => "client.standby_changed",
            Event::UpdatesDropped => "client.updates_dropped",
            Event::Started(_) => return handle.final_sequence = None,
            Event::Replied { .. } => return,
        };
        context.increment_counter(counter);
    }
}
