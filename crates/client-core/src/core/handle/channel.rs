//! A handle's channel to its executor.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, Open, Opened, SlotClaim, Snapshot, Watermark,
};
use leasehold_protocol::{Assignment, Error, KeyList, Sequence};

use super::{Channel, Credential, Doubt, Handle, Phase, Recovery};
use crate::core::Context;
use crate::{Committed, Event, State, Update};

const PAUSE_TIME: Duration = Duration::from_millis(100);
/// The delay after an `Open` that failed. The first after a lost channel has none.
const REOPEN_DELAY: Duration = Duration::from_millis(300);
/// A channel starts on its backlog with this window. Thousands of handles resume together, and
/// their whole backlogs would delay every other handle of the connection and of the executor.
const INITIAL_WINDOW_BYTES: usize = 512;
/// The window doubles at this interval, so that it soon covers any round trip.
const WINDOW_DOUBLING_TIME: Duration = Duration::from_millis(200);

impl Handle {
    pub(super) fn open_channel(&mut self, context: &mut Context, assignment: Assignment) {
        let (now, network) = (context.ledger.now, &mut context.ledger.network);
        let is_dedicated = self.options.has_dedicated_connection;
        let Some((connection, id)) =
            context.executors.bind_channel(now, network, assignment.lease, self.id, is_dedicated)
        else {
            return;
        };
        self.channel = Some(Channel { connection, id, is_open: false, stale_rejection_count: 0 });
        self.attempt += 1;
        // A displaced handle opens once more, as an observer, to bound its doubt.
        let slot = self.options.slot.filter(|_| self.close_reason.is_none());
        let (holder_id, attempt, rank) = (self.holder_id, self.attempt, self.rank);
        let open = Box::new(Open {
            channel: id,
            assignment,
            token: match &self.credential {
                Credential::Owner(key) => {
                    let height = context.ledger.height.max(assignment.start_height);
                    let chain_id = context.ledger.network.chain_id;
                    context.owner_tokens.get_token(key, chain_id, assignment.lease, height)
                }
                Credential::Token(token) => token.clone(),
            },
            writer: slot.map(|slot| SlotClaim { slot, holder_id, attempt, rank }),
            is_subscribed: self.options.is_subscribed,
        });
        let request = if rank.is_none() && now < self.vacancy_deadline {
            ExecutorRequest::OpenIfVacant(open)
        } else {
            ExecutorRequest::Open(open)
        };
        context.ledger.network.send(connection, &request);
    }

    /// Leaves the channel permanently, so that the slot's next holder needs no new epoch. The
    /// ledger's slot count then no longer decides a transaction that is in flight.
    pub fn release_channel(&mut self, context: &mut Context) {
        if let Some(Channel { connection, id, is_open: true, .. }) = self.channel {
            self.channel = None;
            self.poll_at = context.ledger.now;
            context.executors.release_channel(&mut context.ledger.network, (connection, id));
        }
        self.detach_channel(context);
    }

    /// Leaves the channel. In-flight transactions stay in flight until a slot count decides them.
    pub fn detach_channel(&mut self, context: &mut Context) {
        let Some(channel) = self.channel.take() else { return };
        let now = context.ledger.now;
        let address = (channel.connection, channel.id);
        context.executors.unbind_channel(&mut context.ledger.network, address, channel.is_open);
        (self.is_paused, self.deferred_read_count) = (false, 0);
        self.poll_at = now;
        self.retry_at = if channel.is_open { now } else { now + REOPEN_DELAY };
        context.ready.push(self.id);
    }

    #[inline]
    pub(super) fn send_transactions(&mut self, context: &mut Context) {
        let Some(Channel { connection, id: channel, is_open: true, .. }) = self.channel else {
            return;
        };
        if self.is_paused {
            return;
        }
        let network = &mut context.ledger.network;
        while let Some((number, entry)) = self.pipeline.take_unsent() {
            let operations = entry.operations;
            let request = match entry.result {
                None => ExecutorRequest::Apply { channel, number, operations },
                Some(result) => ExecutorRequest::Finish { channel, number, operations, result },
            };
            network.send(connection, &request);
            let link = &mut context.executors.links[connection];
            link.unanswered_ticks.get_or_insert(0);
            link.coalescer.unwritten_channel = Some(channel);
        }
        if self.is_checkpoint_requested && !self.pipeline.has_unsent() {
            self.is_checkpoint_requested = false;
            network.send(connection, &ExecutorRequest::Checkpoint { channel });
        }
    }

    /// Ends a pause or widens the window, if either is due. Returns whether one remains to do.
    pub(super) fn advance_channel(&mut self, context: &mut Context) -> bool {
        if !self.pipeline.has_unsent() {
            self.pipeline.window_bytes = usize::MAX;
        }
        let is_limited = self.is_paused || self.pipeline.window_bytes != usize::MAX;
        if is_limited && context.ledger.now >= self.retry_at {
            if !std::mem::take(&mut self.is_paused) {
                self.pipeline.window_bytes = self.pipeline.window_bytes.saturating_mul(2);
            }
            self.retry_at = context.ledger.now + WINDOW_DOUBLING_TIME;
            self.send_transactions(context);
        }
        is_limited
    }

    pub(super) fn send_reads(&mut self, context: &mut Context, read_count: u32) {
        if let Some(Channel { connection, id: channel, is_open: true, .. }) = self.channel {
            for _ in 0..read_count {
                context.ledger.network.send(connection, &ExecutorRequest::Read { channel });
                context.executors.links[connection].unanswered_ticks.get_or_insert(0);
            }
        }
    }

    pub fn handle_opened(&mut self, context: &mut Context, opened: Opened) {
        let Opened { keys, snapshot, watermark, writer } = opened;
        let keys = keys.get_keys().clone();
        let Some(channel) = &mut self.channel else { return };
        channel.is_open = true;
        context.ready.push(self.id);
        if self.close_reason.is_some() {
            self.doubt = Doubt::Until(snapshot.sequence);
            return self.detach_channel(context);
        }
        match (writer, self.epoch) {
            (None, _) => {}
            (Some(grant), None) => {
                (self.epoch, self.rank) = (Some(grant.epoch), Some(grant.rank));
                self.pipeline.start_epoch(grant.count);
            }
            (Some(grant), Some(epoch)) if grant.epoch == epoch => {
                self.infer_applied(context, grant.count, grant.last_sequence);
                self.pipeline.rewind();
            }
            (Some(_), Some(_)) => {
                self.close_reason = Some(Error::Displaced.into());
                return self.detach_channel(context);
            }
        }
        if self.keys.is_none() {
            self.committed_sequence = watermark.sequence;
        }
        self.keys = Some(keys.clone());
        self.handle_watermark(context, watermark);
        let state = self.to_state(keys, snapshot);
        self.complete_recovery(context, &state);
        self.seen_sequence = state.sequence;
        self.emit_event(context, Event::Opened(Arc::new(state)));
        self.pipeline.window_bytes = INITIAL_WINDOW_BYTES;
        self.retry_at = context.ledger.now + WINDOW_DOUBLING_TIME;
        self.send_transactions(context);
        self.send_reads(context, self.pending_read_count);
    }

    #[inline]
    pub fn handle_applied(&mut self, context: &mut Context, slot_count: u64, sequence: Sequence) {
        self.report_applied(context, slot_count, sequence, true);
        if self.pipeline.has_unsent() {
            self.send_transactions(context);
        }
        if self.deferred_read_count > 0 && self.pipeline.get_replay_range().is_none() {
            let read_count = std::mem::take(&mut self.deferred_read_count);
            self.send_reads(context, read_count);
        }
    }

    /// Reports the in-flight transactions up to `slot_count`, whose acknowledgements were lost.
    /// None has a sequence above `max_sequence`.
    pub(super) fn infer_applied(
        &mut self,
        context: &mut Context,
        slot_count: u64,
        max_sequence: Sequence,
    ) {
        let count = slot_count.saturating_sub(self.pipeline.get_slot_count());
        let is_exact = self.seen_sequence + count == max_sequence;
        self.report_applied(context, slot_count, max_sequence, is_exact);
    }

    #[inline]
    fn report_applied(
        &mut self,
        context: &mut Context,
        slot_count: u64,
        sequence: Sequence,
        is_sequence_exact: bool,
    ) {
        let count = slot_count.saturating_sub(self.pipeline.get_slot_count());
        let mut remaining = count.min(self.pipeline.get_in_flight_count().into()) as u32;
        while remaining > 0 {
            let numbers = self.pipeline.mark_applied(remaining);
            let count = (numbers.end - numbers.start) as u32;
            remaining -= count;
            self.seen_sequence = self.seen_sequence.max(sequence);
            let (first, delegation) = (numbers.start, self.number);
            let last_sequence = sequence.saturating_sub(remaining.into());
            self.emit_event(
                context,
                Event::Applied { first, count, delegation, last_sequence, is_sequence_exact },
            );
        }
    }

    pub fn handle_watermark(&mut self, context: &mut Context, watermark: Watermark) {
        let Watermark { sequence, height, count } = watermark;
        context.ledger.height = context.ledger.height.max(height);
        if self.pipeline.mark_committed(count) || sequence > self.committed_sequence {
            self.committed_sequence = self.committed_sequence.max(sequence);
            let checkpoint = Committed { delegation: self.number, sequence, height };
            let through = self.pipeline.get_last_committed();
            self.emit_event(context, Event::Committed { through, checkpoint });
        }
    }

    pub fn handle_rejected(&mut self, context: &mut Context, slot_number: u64, error: Error) {
        let Some(channel) = &mut self.channel else { return };
        if channel.stale_rejection_count > 0 {
            channel.stale_rejection_count -= 1;
            return;
        }
        let in_flight_count = self.pipeline.get_in_flight_count();
        if in_flight_count == 0
            || slot_number != self.pipeline.get_slot_count() + 1
            || matches!(error, Error::OutOfOrder { .. })
        {
            // The slot numbers disagree. Opening again gives the slot's count.
            return self.detach_channel(context);
        }
        // The executor expects this slot number again, so it rejects the rest of the pipeline.
        channel.stale_rejection_count = in_flight_count - 1;
        self.pipeline.shrink_window();
        self.pipeline.rewind();
        let is_replay = self.pipeline.get_replay_range().is_some();
        match error {
            Error::Overloaded { retry_after_ms, .. }
                if is_replay || self.options.request.retries_overloaded =>
            {
                self.pause_sending(context, Duration::from_millis(retry_after_ms.into()));
            }
            Error::Suspended
            | Error::Ending(_)
            | Error::StaleDelegation(_)
            | Error::LeaseEnded(_)
            | Error::Unavailable(_) => self.pause_sending(context, PAUSE_TIME),
            _ if is_replay => {
                self.recovery = Recovery::RollbackToSnapshot;
                self.detach_channel(context);
            }
            error => {
                self.reject_first(context, error.into());
                self.send_transactions(context);
            }
        }
    }

    /// Rejects the first unapplied transaction. Returns false if there is none.
    pub(super) fn reject_first(&mut self, context: &mut Context, error: crate::Error) -> bool {
        let Some(entry) = self.pipeline.remove_first_unapplied() else { return false };
        let number = entry.number;
        self.is_finishing &= entry.result.is_none();
        self.emit_event(context, Event::Rejected { number, error: Box::new(error) });
        true
    }

    fn pause_sending(&mut self, context: &mut Context, duration: Duration) {
        (self.is_paused, self.retry_at) = (true, context.ledger.now + duration);
        context.ready.push(self.id);
    }

    pub fn handle_update(&mut self, context: &mut Context, sequence: Sequence, operations: &[u8]) {
        self.seen_sequence = self.seen_sequence.max(sequence);
        let operations = Bytes::copy_from_slice(operations);
        self.emit_event(context, Event::Update(Update { sequence, operations }));
    }

    pub fn handle_snapshot(&mut self, context: &mut Context, snapshot: Snapshot) {
        let Some(keys) = self.keys.clone().filter(|_| self.pending_read_count > 0) else { return };
        if self.pipeline.get_replay_range().is_some() {
            // The replay is incomplete, so this state lacks acknowledged transactions.
            self.deferred_read_count += 1;
            return;
        }
        self.pending_read_count -= 1;
        self.is_resume_requested &= self.pending_read_count > 0;
        self.seen_sequence = self.seen_sequence.max(snapshot.sequence);
        self.emit_event(context, Event::Snapshot(Arc::new(self.to_state(keys, snapshot))));
    }

    pub fn handle_closed(&mut self, context: &mut Context, reason: CloseReason) {
        let Some(channel) = &mut self.channel else { return };
        let was_open = std::mem::take(&mut channel.is_open);
        self.detach_channel(context);
        let error = match reason {
            CloseReason::Requested => return,
            CloseReason::Ended(end) => {
                self.poll_height = self.poll_height.max(Some(end.height));
                self.retry_at = leasehold_protocol::Time::MAX;
                return;
            }
            CloseReason::Error(error) => error,
        };
        // The executor has no record of a refused open.
        self.attempt -= u32::from(!was_open);
        if let Error::Expired { height, .. } = error {
            // The owner's token was signed at an outdated height. The next open has a new one.
            context.ledger.height = context.ledger.height.max(height);
        }
        let is_permanent = matches!(
            error,
            Error::Displaced
                | Error::Unauthorized(_)
                | Error::Malformed(_)
                | Error::Invalid(_)
                | Error::TooLarge { .. }
        );
        if is_permanent && matches!(self.phase, Phase::Active(_)) {
            if was_open {
                // Answers are in order, so the executor ignored whatever it did not answer.
                self.pipeline.rewind();
            }
            let can_observe = error == Error::Displaced && self.close_reason.is_none();
            self.retry_at =
                if can_observe { context.ledger.now } else { leasehold_protocol::Time::MAX };
            self.close_reason.get_or_insert(error.into());
        }
    }

    fn to_state(&self, keys: KeyList, snapshot: Snapshot) -> State {
        let Snapshot { sequence, records, versions } = snapshot;
        let is_committed = sequence <= self.committed_sequence;
        State { delegation: self.number, sequence, is_committed, keys, values: records, versions }
    }
}
