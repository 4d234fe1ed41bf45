//! Routes the input that concerns standbys to the engine's parts: that of streams, and the feed's
//! events about groups.

use std::time::Duration;

use leasehold_protocol::wire::{CloseReason, RequestId};
use leasehold_protocol::{Error, GroupId, GroupInfo, GroupReport, Height, PromotedMember, Time};

use super::standby::{Replica, Standby, StandbyContext, Succession};
use super::{ConnectionId, Engine, StreamAction, StreamId};

/// A large executor has many independent writers, and a small one may have a single writer that
/// waits for each acknowledgement.
const BATCH_INTERVAL_PER_MEMBER: Duration = Duration::from_nanos(150);
/// An acknowledgement waits for up to three intervals.
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(133);
/// Covers the opens of a group that was taken over.
const DEFERRAL_PER_MEMBER: Duration = Duration::from_micros(60);
/// The deferred transfers should end before the next block's switch.
const MAX_DEFERRAL: Duration = Duration::from_millis(150);

impl Engine {
    /// Returns how long after one wakeup an idle driver should let input accumulate. A replicated
    /// transaction costs six socket calls, so a loop that woke for each would be busy at a fraction
    /// of its capacity, and the ledger would refuse it new delegations.
    pub fn get_batch_interval(&self) -> Duration {
        let member_count =
            self.standby.groups.count_members(true) + self.standby.replicas.count_members();
        (BATCH_INTERVAL_PER_MEMBER * member_count as u32).min(MAX_BATCH_INTERVAL)
    }

    /// Whether a call may outlast the timeouts of the streams. The driver then sends an empty payload
    /// every 100 ms of it, on each stream and on each of `iterate_replica_connections`.
    #[inline]
    pub fn may_run_long_call(&self) -> bool {
        self.programs.has_time_limited_match()
    }

    /// Yields the connections on which primaries send their streams here.
    pub fn iterate_replica_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.standby.replicas.iterate_connections().filter(|&id| self.is_stream(id))
    }

    pub fn poll_stream_action(&mut self) -> Option<StreamAction> {
        self.standby.groups.poll_action()
    }

    /// Follows the exchange of `Hello`s.
    pub fn handle_stream_connected(&mut self, id: StreamId, now: Time) {
        self.update_standby(now, |standby, _| standby.groups.handle_connected(id));
    }

    /// Appends the next payload of a connected stream to `payload`, or nothing if there is none.
    /// Clients wait for it, so a driver asks after each batch of input and of tasks.
    pub fn take_stream_output(&mut self, id: StreamId, now: Time, payload: &mut Vec<u8>) {
        self.standby.groups.take_output(&mut self.channels, id, now, payload);
    }

    pub fn handle_stream_payload(&mut self, id: StreamId, payload: &[u8], now: Time) {
        let lost_group = self.update_standby(now, |standby, context| {
            standby.groups.handle_payload(context, id, payload)
        });
        match lost_group.flatten() {
            Some((group, Succession::Promotion)) => self.hand_over_group(group, now),
            Some((group, Succession::Switch)) => self.become_standby(group, now),
            None => {}
        }
    }

    /// Also reports a `Connect` that failed.
    pub fn handle_stream_closed(&mut self, id: StreamId, now: Time) {
        self.update_standby(now, |standby, context| {
            standby.groups.handle_closed(context.channels, id)
        });
    }

    /// Returns `None` without a lease.
    pub(super) fn borrow_standby(
        &mut self,
        now: Time,
    ) -> Option<(&mut Standby, StandbyContext<'_>)> {
        let context = StandbyContext {
            now,
            lease: self.lease.get_id()?,
            height: self.feed.get_height(),
            handover_height: self.lease.get_handover_height(),
            is_draining: self.lease.is_draining(),
            config: &self.config,
            voters: &mut self.voters,
            channels: &mut self.channels,
            delegations: &mut self.delegations,
            programs: &mut self.programs,
            counters: &mut self.counters,
        };
        Some((&mut self.standby, context))
    }

    /// Runs `update`, and sends the ledger the changes and commits that it made due.
    pub(super) fn update_standby<T>(
        &mut self,
        now: Time,
        update: impl FnOnce(&mut Standby, &mut StandbyContext<'_>) -> T,
    ) -> Option<T> {
        let (standby, mut context) = self.borrow_standby(now)?;
        let result = update(standby, &mut context);
        standby.request_changes(&mut context);
        self.checkpointer.commits.send_released(&mut self.voters, &self.channels.gates, now);
        Some(result)
    }

    /// Handles the requests of a turn that address this executor as a standby.
    pub(super) fn accept_streams(&mut self, now: Time) {
        while let Some((group, report_key)) = self.channels.silence_reports.pop() {
            self.standby.replicas.record_client_report(group, report_key, now);
        }
        while let Some((connection, open)) = self.channels.stream_requests.pop() {
            match self.borrow_standby(now) {
                Some((standby, mut context)) => {
                    standby.replicas.handle_open(&mut context, connection, open)
                }
                None => {
                    let error = Error::Unavailable("the executor has no lease".to_owned());
                    self.disconnect_client(connection, error);
                }
            }
        }
    }

    /// Handles a payload of a connection that has sent `OpenStream`.
    pub(super) fn replicate_payload(&mut self, id: ConnectionId, payload: &[u8], now: Time) {
        if !self.is_disconnecting(id)
            && let Some((standby, mut context)) = self.borrow_standby(now)
        {
            standby.replicas.handle_payload(&mut context, id, payload);
        }
    }

    pub(super) fn handle_group_answer(
        &mut self,
        id: RequestId,
        height: Height,
        report: Option<GroupReport>,
        now: Time,
    ) {
        self.update_standby(now, |Standby { groups, replicas, .. }, context| {
            groups.handle_answer(context, id, report.as_ref());
            replicas.handle_answer(context, groups, (id, height), report.as_ref());
        });
    }

    pub(super) fn change_group(&mut self, info: GroupInfo, now: Time) {
        let is_primary = self.lease.get_id() == Some(info.primary);
        if self.lease.get_id() == info.standby {
            self.become_standby(info.id, now);
        } else if !is_primary {
            self.hand_over_group(info.id, now);
            self.recoveries.confirm_handover(info.id);
        }
        self.update_standby(now, |standby, context| {
            standby.replicas.handle_change(context, info);
            let was_lost =
                is_primary && standby.groups.lost.record_detachment(info.id, context.height);
            match is_primary {
                true if info.epoch == info.term || was_lost => {
                    standby.groups.insert_group(context.channels, info)
                }
                true => standby.groups.handle_change(context, info),
                false => {}
            }
        });
    }

    /// Ends this executor's term after a switch, and keeps the members as the group's replica. Does
    /// nothing unless it leads the group.
    fn become_standby(&mut self, id: GroupId, now: Time) {
        let Some((standby, mut context)) = self.borrow_standby(now) else { return };
        let Some((primary, info)) = standby.groups.end_term(&mut context, id) else { return };
        tracing::info!(group = %id, primary = primary.executor, "the group has switched");
        let reason = CloseReason::Switched { group: id, term: info.term, lease: info.primary };
        let mut replica = Replica::new();
        for number in self.list_group_members(id) {
            if let Some((member, kept)) = self.demote_delegation(number, &reason, now) {
                replica.insert_member(member, kept).expect("the stream had the same index");
            }
        }
        self.update_standby(now, |standby, context| {
            let round_trip_periods = standby.groups.retire_group(context, id);
            standby.replicas.keep_replica(context, info, (primary, round_trip_periods), replica);
        });
    }

    /// Returns whether the feed must wait for the old primary of a group that has switched.
    pub(super) fn is_feed_blocked(&mut self, now: Time) -> bool {
        let Some(group) = self.feed.peek_switch() else { return false };
        self.update_standby(now, |standby, context| standby.replicas.request_marker(context, group))
            == Some(true)
    }

    pub(super) fn end_group(&mut self, id: GroupId, now: Time) {
        self.update_standby(now, |standby, context| {
            standby.groups.remove_group(context, id, false);
            standby.replicas.end_recordings(context, id);
            standby.replicas.discard_replica(context, id);
        });
    }

    /// Drops a group in which another executor was promoted, with all outputs that it holds.
    fn hand_over_group(&mut self, id: GroupId, now: Time) {
        let members = self.list_group_members(id);
        if !members.is_empty() {
            tracing::warn!(group = %id, member_count = members.len(), "the standby has taken over");
        }
        // A member may have reverted before that, in a block that the feed has yet to deliver.
        for number in members {
            self.retain_delegation(
                number,
                &CloseReason::Error(Error::StaleDelegation(number)),
                now,
            );
        }
        self.update_standby(now, |standby, context| standby.groups.remove_group(context, id, true));
    }

    /// Drops all groups and replicas. The delegations must have been removed.
    pub(super) fn leave_groups(&mut self, now: Time) {
        self.standby.groups.list_ids().into_iter().for_each(|id| self.hand_over_group(id, now));
        self.update_standby(now, |standby, context| standby.replicas.discard_all(context));
        self.standby.groups.lost = Default::default();
    }

    /// Serves the members of a group in which the block at `height` promoted this executor.
    pub(super) fn take_over_group(
        &mut self,
        height: Height,
        info: GroupInfo,
        members: Vec<PromotedMember>,
        now: Time,
    ) {
        let Some((standby, mut context)) = self.borrow_standby(now) else { return };
        let inherited = standby.replicas.take_promoted(&mut context, info);
        if inherited.is_none() && info.standby.is_some() {
            standby.groups.lost.record_switch(info.id);
        } else {
            standby.groups.insert_group(context.channels, info);
        }
        let Some((replica, old_primary)) = inherited else {
            if !members.is_empty() {
                tracing::error!(group = %info.id, member_count = members.len(), "promoted without a replica");
            }
            for PromotedMember { notice, is_revoked, .. } in members {
                context.voters.transfers.loader.skip_grant(&notice);
                standby.groups.lost.insert_member(info.id, notice.number, height);
                if is_revoked {
                    standby.groups.lost.record_revoke(notice.number);
                }
            }
            return;
        };
        if info.standby.is_some() {
            context.counters.switches += 1;
            let (predecessor, indexes) =
                ((old_primary, replica.has_marker), replica.get_member_indexes());
            standby.groups.continue_term(&mut context, info, predecessor, indexes);
        } else {
            standby.groups.avoid_candidate(old_primary.id, now);
            if !members.is_empty() {
                tracing::warn!(group = %info.id, member_count = members.len(), "taking over a group");
                context.counters.promotions += 1;
            }
        }
        let (lease, mut states) = (context.lease, replica.into_members());
        self.defer_transfers(members.len(), now);
        for member in &members {
            self.start_promoted((lease, height), member, states.remove(&member.notice.number), now);
        }
        // The others have ended, and the primary may have failed before it reported that.
        for mut ended in states.into_values() {
            self.channels.ended_recorders.extend(ended.take_recorder());
            self.recoveries.retain_member(Some((info.id, info.term)), ended);
        }
        self.update_standby(now, |standby, context| {
            standby.groups.remove_unadopted(context, info.id)
        });
    }

    /// Follows each block.
    pub(super) fn revoke_lost_members(&mut self, height: Height, now: Time) {
        if self.standby.groups.lost.is_revoke_overdue(height) {
            tracing::error!("cannot revoke a delegation without a replica; giving up the lease");
            return self.abandon_lease(now);
        }
        let numbers = self.standby.groups.lost.list_due_revokes();
        self.revoke_unserved(&numbers, height);
    }

    /// The clients of `member_count` delegations are paused until they have opened them here. Loading
    /// the committed states, and copying to a new standby, would each take as long as those opens.
    fn defer_transfers(&mut self, member_count: usize, now: Time) {
        let time = now + (DEFERRAL_PER_MEMBER * member_count as u32).min(MAX_DEFERRAL);
        (self.voters.transfers.loader.resume_at, self.standby.groups.copy_at) = (Some(time), time);
    }

    /// A drain moves the delegations that no switch will take away.
    pub(super) fn request_moves(&mut self) {
        if self.lease.is_drained() {
            self.standby.groups.confirm_drain();
        }
        if self.is_drain_expedited {
            return self.delegations.request_moves(u64::MAX, |_| true);
        }
        let switching = self.standby.groups.list_switching_gates(self.feed.get_height());
        let is_switching = |gate: Option<_>| gate.is_some_and(|gate| switching.contains(&gate));
        self.delegations
            .request_moves(self.feed.get_move_bytes(), |it| !is_switching(it.get_gate()));
    }
}
