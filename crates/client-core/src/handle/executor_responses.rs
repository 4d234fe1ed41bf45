//! How a handle reacts to its executor's messages.

use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::wire::{CloseReason, ExecutorResponse, Opened, Snapshot, StandbyAddress};
use leasehold_protocol::{self as protocol, KeyPreamble};

use super::channel::{Channel, OpenChannel};
use super::outcomes::Recovery;
use super::reads::Reader;
use super::slot::EpochRelation;
use super::{Admission, Handle, Phase, Startup};
use crate::backoff::add_jitter;
use crate::context::Context;
use crate::environment::Environment;
use crate::{Event, State};

/// The delay after a transaction that the executor refused for now.
const PAUSE_TIME: Duration = Duration::from_millis(100);
/// The delay after an `Open` that the executor refused for now.
const REOPEN_DELAY: Duration = Duration::from_millis(250);

impl Handle {
    #[inline]
    pub fn handle_response(&mut self, context: &mut Context, response: ExecutorResponse<'_>) {
        match response {
            ExecutorResponse::Applied { number, sequence, .. } => {
                let backlog_count = self.outcomes.pipeline.get_unapplied_count();
                self.outcomes.report_applied(&mut context.environment, number, sequence, true);
                if let Some(channel) = self.phase.get_open_channel() {
                    let applied_count =
                        backlog_count - self.outcomes.pipeline.get_unapplied_count();
                    channel.backlog.record_applied(
                        context.environment.now,
                        applied_count,
                        backlog_count,
                    );
                }
                if !self.outcomes.pipeline.releases.is_empty() {
                    self.remove_released_keys();
                }
                if self.outcomes.pipeline.has_unsent() {
                    self.send_transactions(context);
                }
                if self.reads.has_unsent() {
                    self.send_reads(context);
                }
            }
            ExecutorResponse::Committed { watermark, .. } => {
                context.ledger.nodes.raise_height(context.environment.now, watermark.height);
                self.outcomes.report_committed(&mut context.environment, watermark);
            }
            ExecutorResponse::Update { channel, update } => {
                self.handle_update(context, &update);
                // The application has seen this transaction, so a replay must include it even if
                // the acknowledgement is lost. Only a program has replies, and it cannot replay.
                if self.options.replays && self.is_own_update(&update) {
                    let (number, sequence) =
                        (self.outcomes.pipeline.get_slot_count() + 1, update.sequence);
                    let applied =
                        ExecutorResponse::Applied { channel, number, sequence, run_length: 1 };
                    self.handle_response(context, applied);
                }
            }
            ExecutorResponse::Presence { presence, .. } => self.report_presence(context, presence),
            ExecutorResponse::Message { writer, payload, .. } => {
                self.handle_message(context, writer, payload);
            }
            ExecutorResponse::MessageAnswered { error, .. } => {
                self.complete_message(context, error.map_or(Ok(()), |error| Err((*error).into())));
            }
            ExecutorResponse::Replied { number, value, .. } => {
                self.outcomes.report_reply(&mut context.environment, number, value);
            }
            ExecutorResponse::Rejected { number, error, .. } => {
                self.handle_rejected(context, number, *error);
            }
            ExecutorResponse::Opened { opened, .. } => self.handle_opened(context, *opened),
            ExecutorResponse::Snapshot { snapshot, .. } => self.handle_snapshot(context, *snapshot),
            ExecutorResponse::Closed { reason, .. } => self.handle_closed(context, *reason),
            ExecutorResponse::Standby { standby, .. } => {
                self.set_standby(context, standby.map(|address| *address))
            }
            ExecutorResponse::TokenRenewed { error, .. } => {
                self.complete_renewal(context, error.map(|error| *error));
            }
            ExecutorResponse::SlotsReset { generations, .. } => {
                self.raise_slot_generations(&generations);
            }
            ExecutorResponse::SwitchPlanned { .. } => {
                if let Some(standby) = self.known_group.get_standby_address() {
                    let (id, is_dedicated) =
                        (self.outcomes.handle, self.options.has_dedicated_connection);
                    context.executors.prepare_link(
                        &mut context.environment,
                        standby,
                        id,
                        is_dedicated,
                    );
                }
            }
            ExecutorResponse::Heartbeat { .. }
            | ExecutorResponse::Disconnect(_)
            | ExecutorResponse::Replicated(_)
            | ExecutorResponse::PingRequest
            | ExecutorResponse::EchoRequest(_)
            | ExecutorResponse::Promoted { .. } => {}
        }
    }

    /// Leaves the channel, and opens another at once. In-flight transactions stay in flight until
    /// a slot count decides them.
    pub fn reopen_channel(&mut self, context: &mut Context) {
        self.leave_channel(context, Channel::Closed { reopen_at: context.environment.now });
        // A standby announces a failover, so its thousands of players need not ask the ledger.
        if self.known_group.get_standby().is_some() {
            self.requests.delay_polls(context.environment.now);
        }
    }

    pub(super) fn set_standby(&mut self, context: &mut Context, standby: Option<StandbyAddress>) {
        let Phase::Active { assignment, .. } = self.phase else { return };
        let now = context.environment.now;
        let standby =
            standby.map(|address| context.executors.insert_standby(now, assignment.lease, address));
        if self.known_group.set_standby(standby) {
            let event = Event::Standby(self.get_standby().map(str::to_owned));
            self.outcomes.emit_event(&mut context.environment, event);
        }
    }

    pub(super) fn leave_channel(&mut self, context: &mut Context, next: Channel) {
        self.answer_renewal(context, Ok(()));
        if let Phase::Active { channel, .. } = &mut self.phase {
            channel.replace_with(context, next);
            self.requests.poll_at = context.environment.now;
            context.environment.ready.push(self.outcomes.handle);
        }
    }

    fn handle_opened(&mut self, context: &mut Context, opened: Opened) {
        self.raise_slot_generations(&opened.slot_generations);
        let Opened { missed_updates, snapshot, watermark, writer, standby, presence, .. } = opened;
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        let Channel::Opening(address) = *channel else { return };
        let (environment, outcomes) = (&mut context.environment, &mut self.outcomes);
        environment.ready.push(outcomes.handle);
        let writer = writer.filter(|_| self.admission.get_close_reason().is_none());
        match writer.map(|grant| (self.slot.accept_grant(&grant), grant)) {
            Some((EpochRelation::First, grant)) => outcomes.pipeline.start_epoch(grant.count),
            Some((EpochRelation::Continued, grant)) => {
                outcomes.infer_applied(environment, grant.count, grant.last_sequence);
                outcomes.pipeline.rewind();
            }
            Some((EpochRelation::Interrupted, _)) => {
                self.admission.start_closing(protocol::Error::Displaced.into());
            }
            None => {}
        }
        *channel = Channel::Open(OpenChannel::new(environment.now, address, &outcomes.pipeline));
        if let Admission::Closing { last_sequence, .. } = &mut self.admission {
            *last_sequence = Some(snapshot.sequence);
            return self.leave_channel(context, Channel::Finished);
        }
        context.ledger.nodes.raise_height(environment.now, watermark.height);
        outcomes.report_committed(environment, watermark);
        self.send_renewal(context);
        let environment = &mut context.environment;
        let state = self.accept_snapshot(snapshot);
        let channel = self.phase.get_open_channel().expect("the channel has just opened");
        if !self.outcomes.complete_recovery(environment, &state) {
            return channel.stop_sending(context);
        }
        let addition_count = state.key_table.get_addition_count();
        channel.announce_replay(context, &self.outcomes.pipeline, addition_count);
        self.report_failover(&mut context.environment);
        self.report_missed_updates(&mut context.environment, &missed_updates);
        self.outcomes.report_skipped_updates(&mut context.environment, &state);
        self.outcomes.subscriber = self.options.is_subscribed.then(|| state.get_position());
        self.outcomes.emit_event(&mut context.environment, Event::Opened(Arc::new(state)));
        self.outcomes.emit_deferred_events(&mut context.environment);
        self.set_standby(context, standby);
        self.report_presence(context, presence);
        self.reads.repeat_all();
        self.send_transactions(context);
        self.send_reads(context);
    }

    pub(super) fn report_failover(&mut self, environment: &mut Environment) {
        let previous = std::mem::replace(&mut self.opened, self.started.clone());
        if let (Some(previous), Some(current)) = (previous, &self.opened)
            && previous.assignment.number == current.assignment.number
            && previous.assignment.lease != current.assignment.lease
        {
            let (previous_executor, executor) =
                (previous.executor.clone(), current.executor.clone());
            self.outcomes
                .emit_event(environment, Event::FailedOver { previous_executor, executor });
        }
    }

    fn handle_rejected(&mut self, context: &mut Context, slot_number: u64, error: protocol::Error) {
        use protocol::Error::*;
        let Some(channel) = self.phase.get_open_channel() else { return };
        if channel.consume_stale_rejection() {
            return;
        }
        let pipeline = &mut self.outcomes.pipeline;
        let in_flight_count = pipeline.get_in_flight_count();
        if in_flight_count == 0
            || slot_number != pipeline.get_slot_count() + 1
            || matches!(error, OutOfOrder { .. })
        {
            // The slot numbers disagree. Opening again gives the slot's count.
            return self.reopen_channel(context);
        }
        channel.expect_stale_rejections(in_flight_count - 1);
        pipeline.shrink_window();
        pipeline.rewind();
        let is_replay = pipeline.get_replay_range().is_some();
        let pause = match error {
            Overloaded { retry_after_ms, .. }
                if is_replay || self.options.request.retries_overloaded =>
            {
                Duration::from_millis(retry_after_ms.into())
            }
            Suspended | Ending(_) | StaleDelegation(_) | LeaseEnded(_) | Unavailable(_) => {
                PAUSE_TIME
            }
            _ if is_replay => {
                self.outcomes.recovery = Recovery::RollbackToCheckpoint;
                channel.stop_sending(context);
                return context.environment.ready.push(self.outcomes.handle);
            }
            error => {
                self.outcomes.reject_first(&mut context.environment, &error.into());
                return self.send_transactions(context);
            }
        };
        channel.pause_until(add_jitter(&mut context.environment, pause));
        context.environment.ready.push(self.outcomes.handle);
    }

    fn handle_snapshot(&mut self, context: &mut Context, snapshot: Snapshot) {
        let Some(reader) = self.reads.complete_one() else { return };
        self.outcomes.observe_sequence(snapshot.sequence);
        let state = Arc::new(self.accept_snapshot(snapshot));
        match reader {
            Reader::Resume { call_id } => self.complete_resume(context, call_id, state),
            Reader::Application { .. } => {
                self.outcomes.emit_event(&mut context.environment, Event::Snapshot(state))
            }
        }
    }

    fn handle_closed(&mut self, context: &mut Context, reason: CloseReason) {
        use protocol::Error::*;
        let Phase::Active { channel, .. } = &mut self.phase else { return };
        let Some(address) = channel.get_address() else { return };
        // The executor has closed the channel, so leaving it must send no `Close`.
        let was_open =
            matches!(std::mem::replace(channel, Channel::Opening(address)), Channel::Open(_));
        let environment = &mut context.environment;
        let error = match reason {
            CloseReason::Requested => return self.reopen_channel(context),
            CloseReason::HolderRefused { .. }
            | CloseReason::Error(Unauthorized(_) | Malformed(_))
                if self.switch_refused_token() =>
            {
                if !was_open {
                    self.slot.cancel_attempt();
                }
                return self.reopen_channel(context);
            }
            CloseReason::Ended(end) => {
                self.requests.raise_poll_height(end.height);
                self.has_all_updates = was_open;
                return self.leave_channel(context, Channel::Finished);
            }
            CloseReason::Switched { group, term, lease } => {
                context.executors.observe_promotion(group, term);
                self.reopen_channel(context);
                return self.follow_primary(context, (group, term), lease);
            }
            CloseReason::HolderRefused { error, last_sequence: sequence } => {
                self.admission.start_closing(error.into());
                if let Admission::Closing { last_sequence, .. } = &mut self.admission {
                    *last_sequence = Some(sequence);
                }
                return self.leave_channel(context, Channel::Finished);
            }
            CloseReason::SlotHeld { holder_tag } => {
                self.slot.previous_holder_tag = holder_tag;
                self.slot.cancel_attempt();
                return self.reopen_channel(context);
            }
            CloseReason::Error(error) => error,
        };
        // A primary that is replaced discards its answers, although the standby may have the claim.
        let may_be_claimed = matches!(error, StaleDelegation(_) | LeaseEnded(_) | Suspended);
        if !was_open && !may_be_claimed {
            self.slot.cancel_attempt();
        }
        let next = match error {
            // The channel that this one replaces may still count toward the limit on observers.
            TooLarge { .. }
                if !was_open
                    && matches!(self.startup, Startup::Complete(_))
                    && self.admission.get_close_reason().is_none() =>
            {
                Channel::Closed { reopen_at: add_jitter(environment, REOPEN_DELAY) }
            }
            Displaced | Unauthorized(_) | Malformed(_) | Invalid(_) | TooLarge { .. } => {
                if was_open {
                    // Answers are in order, so the executor ignored whatever it did not answer.
                    self.outcomes.pipeline.rewind();
                }
                // A displaced handle opens once more, as an observer, to learn the last sequence.
                let can_observe = error == Displaced && self.admission.get_close_reason().is_none();
                self.admission.start_closing(error.into());
                if can_observe {
                    Channel::Closed { reopen_at: environment.now }
                } else {
                    Channel::Finished
                }
            }
            // The owner's token was signed at an outdated height. The next open has a new one.
            Expired { height, .. } => {
                context.ledger.nodes.raise_height(environment.now, height);
                Channel::Closed { reopen_at: add_jitter(environment, PAUSE_TIME) }
            }
            Overloaded { retry_after_ms, .. } => {
                let delay = REOPEN_DELAY.max(Duration::from_millis(retry_after_ms.into()));
                Channel::Closed { reopen_at: add_jitter(environment, delay) }
            }
            _ => Channel::Closed { reopen_at: add_jitter(environment, REOPEN_DELAY) },
        };
        self.leave_channel(context, next);
    }

    #[cold]
    fn remove_released_keys(&mut self) {
        let Startup::Complete(table) = &mut self.startup else { return };
        let releases = std::mem::take(&mut self.outcomes.pipeline.releases);
        let (mut rest, original_keys) = (&releases[..], table.get_original_keys().clone());
        while KeyPreamble::is_present(rest) {
            let preamble;
            (preamble, rest) = KeyPreamble::split(rest).unwrap_or_default();
            for &id in &preamble.releases {
                if let Some(key) = preamble.find_key(&original_keys, id)
                    && let Some(index) = table.find_key(key)
                    && let Ok((remainder, _)) = table.change_keys(&[index], &[])
                {
                    *table = Arc::new(remainder);
                }
            }
        }
    }

    pub(super) fn accept_snapshot(&mut self, snapshot: Snapshot) -> State {
        self.startup = Startup::Complete(Arc::new(snapshot.keys.clone()));
        self.outcomes.pipeline.releases.clear();
        let is_committed = self.outcomes.is_committed(snapshot.sequence);
        State::from_snapshot(self.outcomes.delegation, snapshot, is_committed)
    }
}
