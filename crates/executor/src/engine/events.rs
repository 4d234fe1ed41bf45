//! Routes the ledger's input to the engine's parts: responses, and the events of the lease's feed.

use leasehold_protocol::wire::{CloseReason, LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, Continuation, DelegationNumber, Error, Height, LeaseEvent, NodeIndex, NodeRole, Time,
    TransactionId,
};
use rand::RngCore;

use super::checkpoints::checkpointer::{Checkpointer, CommitContext};
use super::ledger::feed::{Feed, FeedItem};
use super::ledger::timers::{POSTDATED_BLOCKS, REVOKE_RETRY_BLOCKS};
use super::requests::reads::retry_deferred_reads;
use super::standby::{Role, Standby};
use super::state::timer::LedgerClock;
use super::{Engine, LedgerAction};

/// The work of one call to `process_feed`, in bytes of granted records.
const SLICE_BYTES: usize = 192 * 1024;
/// What an event and a committed checkpoint count toward a slice.
const EVENT_BYTES: usize = 512;
const CHECKPOINT_BYTES: usize = 2048;

/// Returns a published height, if `response` names one and is not part of the feed.
fn find_ledger_height(response: &LedgerResponse) -> Option<Height> {
    match response {
        LedgerResponse::Status { status, .. } => Some(status.height),
        LedgerResponse::Answer { height, .. }
        | LedgerResponse::Refused { error: Error::Expired { height, .. }, .. } => Some(*height),
        _ => None,
    }
}

impl Engine {
    pub fn poll_ledger_action(&mut self) -> Option<LedgerAction> {
        self.voters.poll_action()
    }

    /// Whether the driver should send its requests to the voters in packets that every path carries.
    pub fn needs_small_packets(&self, now: Time) -> bool {
        self.voters.transfers.needs_small_packets(now)
    }

    /// Whether a request for the leader would be sent now. Otherwise it waits for the next route.
    pub fn has_ledger_route(&self) -> bool {
        self.voters.find_route().is_some()
    }

    /// `nonce` is that of the voter's `Hello`.
    pub fn handle_ledger_connected(&mut self, node: NodeIndex, nonce: [u8; 16], now: Time) {
        self.echoes.record_connection(node, nonce);
        self.identify_lease(node, now);
        if self.voters.handle_connected(node, nonce, now) {
            self.resend_requests(now);
        }
    }

    /// Follows the choice of a new route.
    fn resend_requests(&mut self, now: Time) {
        self.lease.registration.retry_now();
        self.checkpointer.commits.resend_commits(&mut self.voters, true, now);
        self.resend_revokes();
        self.programs.modules.restart_read(&mut self.voters, now);
        self.delegations.schedule.request_demand_report();
        self.checkpointer.model_reader.forget_request();
        self.update_standby(now, |standby, _| standby.request_resubmission());
    }

    fn identify_lease(&mut self, node: NodeIndex, now: Time) {
        if let Some(lease) = self.lease.get_id()
            && let Some(request) = self.echoes.identify_lease(node, lease, now)
        {
            self.voters.send_request(node, request);
        }
    }

    /// Takes anything that arrives on the sockets that send `poll_ledger_datagram`.
    pub fn handle_ledger_datagram(&mut self, datagram: &[u8], now: Time) {
        let Some((probe, was_paused)) = self.echoes.handle_datagram(datagram, &self.lease, now)
        else {
            return self.datagram_renewals.handle_answer(datagram, now);
        };
        self.datagram_renewals.record_probe(&probe, now);
        if was_paused {
            self.voters.handle_resumed_voter(probe.voter, now);
        }
    }

    /// `send_time` is that of the `LedgerAction::SendTcpProbe`.
    pub fn handle_tcp_answer(&mut self, node: NodeIndex, send_time: Time, now: Time) {
        self.voters.handle_tcp_answer(node, send_time, now);
    }

    /// Returns a UDP datagram for the address of the last connection to the voter.
    pub fn poll_ledger_datagram(&mut self) -> Option<(NodeIndex, Vec<u8>)> {
        self.echoes.poll_datagram()
    }

    /// Also reports a `Connect` that failed.
    pub fn handle_ledger_disconnected(&mut self, node: NodeIndex) {
        self.echoes.record_disconnection(node);
        self.voters.handle_disconnected(node);
    }

    pub fn handle_ledger_response(&mut self, node: NodeIndex, response: LedgerResponse, now: Time) {
        let is_feed_behind = find_ledger_height(&response)
            .is_some_and(|height| self.feed.record_ledger_height(height));
        match response {
            LedgerResponse::Status { status, .. } => {
                if self.voters.handle_status(node, &status, now) {
                    self.resend_requests(now);
                } else if status.role == NodeRole::Follower && !self.voters.has_leader() {
                    self.lease.registration.request_receipt(&mut self.voters, node);
                }
            }
            LedgerResponse::FeedBlock { id, block, leader } => {
                if self.voters.accept_block(node, id, block.height, leader, now) {
                    self.delegations.clock =
                        LedgerClock { height: block.height, arrival_time: now };
                    self.feed.push_block(block);
                }
            }
            LedgerResponse::ReportedUnreachable(numbers) => {
                numbers.into_iter().for_each(|number| self.unreachable.add_report(number));
            }
            LedgerResponse::ReportedStalled(numbers) => {
                for number in numbers {
                    if let Some(index) = self.delegations.find_index(number) {
                        self.delegations[index].presence.stall_time = now;
                    }
                }
            }
            LedgerResponse::RevokesPending(numbers) => self.prepare_hand_backs(&numbers),
            LedgerResponse::HandoverRequested(groups) => {
                self.update_standby(now, |standby, _| {
                    standby.replicas.request_promotions(&groups);
                    standby.groups.confirm_handovers(&groups, now);
                });
            }
            LedgerResponse::Received { id } => self.handle_upload_answer(node, id, None, now),
            LedgerResponse::Uploaded { id, offset, has_gap } => {
                self.handle_upload_answer(node, id, Some((offset, has_gap)), now);
            }
            LedgerResponse::GrantParts { id, parts } => {
                self.voters.transfers.loader.handle_parts(id, parts, now);
                self.voters.continue_transfers(now);
            }
            LedgerResponse::WriteCredit(credit) => {
                self.hand_backs.credit_height = self.hand_backs.credit_height.max(credit.height);
                if credit.write_count > 0
                    && let Some((checkpointer, mut context)) = self.borrow_checkpointer(now)
                {
                    checkpointer.accept_credit(&mut context, credit);
                }
            }
            LedgerResponse::Answer { id, height, answer: Answer::Parameters(parameters) } => {
                if self.lease.registration.handle_parameters(
                    id,
                    height,
                    self.utilization.get_percent(),
                    now,
                ) {
                    self.delegations.set_budget(parameters.budget);
                    self.hand_backs.ttl_blocks = parameters.lease_ttl_blocks;
                    self.delegations.schedule.max_round_s = parameters.max_checkpoint_interval_s;
                }
            }
            LedgerResponse::Answer { id, answer: Answer::Leases(leases), .. } => {
                if self.voters.is_lease_query(id) && leases.is_empty() {
                    self.abandon_lease(now);
                }
                self.update_standby(now, |standby, _| standby.record_ping_answer(id));
            }
            LedgerResponse::Answer { id, answer: Answer::Echo(_), .. } => {
                self.voters.record_answer(node, id, now);
                self.deadlines.record_echo(now);
                self.update_standby(now, |standby, _| standby.record_echo(id));
            }
            LedgerResponse::Answer { id, height, answer: Answer::Group(report) } => {
                self.handle_group_answer(id, height, report, now);
            }
            LedgerResponse::Answer { id, answer: Answer::ModulePart(part), .. } => {
                self.programs.modules.handle_part(id, &part, now);
            }
            LedgerResponse::Answer { id, answer: Answer::ModelPart(part), .. } => {
                let Checkpointer { model_reader, modeler, .. } = &mut self.checkpointer;
                if let Some((slot, encoding)) =
                    model_reader.handle_part(id, &part, &mut self.voters)
                {
                    modeler.install_model(slot, encoding, self.feed.get_height());
                }
            }
            LedgerResponse::Receipt { id, receipt } => {
                if let Some(lease) = self.lease.handle_receipt(id, &receipt, now) {
                    // The block of the registration can already hold grants.
                    self.feed = Feed::new(receipt.height - 1);
                    self.voters.start_feed(lease, self.feed.get_height(), now);
                    self.channels.connections.force_heartbeats();
                    (0..self.config.voter_count as NodeIndex)
                        .for_each(|node| self.identify_lease(node, now));
                }
            }
            LedgerResponse::Refused { id, error } => {
                self.lease.registration.handle_refusal(id, &error, now);
                self.checkpointer.commits.handle_refusal(id, &error);
                self.programs.modules.handle_refusal(id);
                self.voters.handle_refusal(node, id, &error, now);
            }
            LedgerResponse::Undecided { .. } => self.voters.forget_leader(node),
            LedgerResponse::Disconnect(error) => {
                tracing::warn!(node, %error, "a voter closed the connection");
            }
            LedgerResponse::Answer { .. }
            | LedgerResponse::WatchPart { .. }
            | LedgerResponse::BackupChunk { .. }
            | LedgerResponse::PublicAddresses(_)
            | LedgerResponse::Operated { .. } => {}
        }
        if is_feed_behind {
            self.schedule_renewal(now);
        }
    }

    fn handle_upload_answer(
        &mut self,
        node: NodeIndex,
        id: RequestId,
        upload: Option<(u32, bool)>,
        now: Time,
    ) {
        let arrival = self.voters.handle_upload_answer(node, id, upload, now);
        self.checkpointer.commits.handle_arrival(&mut self.voters, id, arrival, now);
    }

    /// Returns `None` without a lease.
    fn borrow_checkpointer(&mut self, now: Time) -> Option<(&mut Checkpointer, CommitContext<'_>)> {
        let context = CommitContext {
            now,
            lease: self.lease.get_id()?,
            height: self.feed.get_height(),
            feed_height: self.feed.get_height(),
            copy_bytes: self.feed.get_copy_bytes(),
            is_draining: self.lease.is_draining(),
            utilization_percent: self.utilization.get_percent(),
            config: &self.config,
            gates: &self.channels.gates,
            voters: &mut self.voters,
            delegations: &mut self.delegations,
            counters: &mut self.counters,
            nonce_generator: &mut self.nonce_generator,
        };
        Some((&mut self.checkpointer, context))
    }

    pub(super) fn run_checkpointer(&mut self, now: Time) {
        if let Some((checkpointer, mut context)) = self.borrow_checkpointer(now) {
            checkpointer.run_due_work(&mut context);
        }
    }

    pub(super) fn maintain_lease(&mut self, now: Time) {
        self.lease.run_registration(&mut self.voters, now);
        if let Some(is_suspended) = self.lease.poll_suspension_change(now) {
            self.counters.suspensions += u64::from(is_suspended);
            if !is_suspended {
                retry_deferred_reads(&mut self.channels.connections, &self.delegations);
            }
            self.channels.connections.force_heartbeats();
        }
        let (height, has_plan) = (self.feed.get_renewal_height(), self.checkpointer.has_plan());
        let ledger_height = self.feed.get_ledger_height();
        let is_late = self.lease.is_renewal_late(ledger_height, now);
        let is_early = (self.voters.is_stalled(now)
            || (is_late && self.voters.is_path_delayed(now)))
            && self.lease.poll_early_renewal(height);
        self.voters.set_renewal_late(is_early || is_late);
        let pending_reference = self.checkpointer.commits.get_pending_reference(ledger_height);
        if (self.lease.poll_renewal(
            height,
            pending_reference,
            has_plan,
            &self.voters.transfers.loader,
            now,
        ) || is_early)
            && let Some((checkpointer, mut context)) = self.borrow_checkpointer(now)
        {
            context.height = height;
            checkpointer.send_renewal(&mut context, ledger_height);
        }
        let LedgerClock { height, arrival_time } = self.delegations.clock;
        if self.voters.is_stalled(now)
            && height == self.feed.get_height()
            && self.lease.poll_postdated_renewal(height, now - arrival_time)
            && let Some((_, mut context)) = self.borrow_checkpointer(now)
        {
            context.height = height + POSTDATED_BLOCKS;
            context.send_untracked_renewal();
        }
        self.datagram_renewals.raise_height(self.feed.get_renewal_height(), now);
        if self.datagram_renewals.poll_request(is_late, now) {
            self.send_datagram_renewal(now);
        }
    }

    fn send_datagram_renewal(&mut self, now: Time) {
        let max_height = self.feed.get_max_renewal_height(self.hand_backs.ttl_blocks);
        let mut renewals = std::mem::take(&mut self.datagram_renewals);
        if let Some((_, mut context)) = self.borrow_checkpointer(now) {
            let target = (context.nonce_generator.next_u64(), context.config.voter_count);
            let (node, datagram) =
                renewals.create_request(target, max_height, |it| context.sign_renewal(it), now);
            self.echoes.push_datagram(node, datagram);
        }
        self.datagram_renewals = renewals;
    }

    fn schedule_renewal(&mut self, now: Time) {
        let Self { lease, feed, checkpointer, voters, .. } = self;
        let pending_reference =
            checkpointer.commits.get_pending_reference(feed.get_ledger_height());
        lease.schedule_renewal(
            feed.get_renewal_height(),
            pending_reference,
            &voters.transfers.loader,
            now,
        );
        self.maintain_lease(now);
    }

    pub(super) fn process_feed(&mut self, now: Time) {
        let mut work_bytes = 0;
        while work_bytes < SLICE_BYTES
            && !self.is_feed_blocked(now)
            && let Some(item) = self.feed.poll_item()
        {
            match item {
                FeedItem::Event(height, event) => {
                    work_bytes += EVENT_BYTES + self.apply_event(height, event, now);
                }
                FeedItem::EndOfBlock(height) => self.complete_block(height, now),
            }
        }
    }

    /// Returns the work in bytes.
    fn apply_event(&mut self, height: Height, event: LeaseEvent, now: Time) -> usize {
        match event {
            LeaseEvent::Granted(notice) => self.start_load(height, notice),
            LeaseEvent::Committed { id, expiry_height, failures } => {
                return self.confirm_commit(id, height, expiry_height, &failures);
            }
            LeaseEvent::OwnerKeys { owner, keys, write_prefixes } => {
                self.delegations.write_prefixes.insert(owner, write_prefixes);
                let height = self.feed.get_height();
                self.channels.set_owner_keys(&mut self.delegations, owner, keys, height);
            }
            LeaseEvent::TermsChanged { number, terms } => {
                self.voters.transfers.loader.set_terms(number, &terms);
                if let Some(index) = self.delegations.find_index(number) {
                    let has_upgrade = self.delegations[index].terms.upgrade != terms.upgrade;
                    let reset_slots = (terms.slot_generations)
                        .find_raised_slots(&self.delegations[index].terms.slot_generations);
                    self.delegations.set_terms(index, terms);
                    // The row of a recovery runs no program.
                    if has_upgrade && self.delegations[index].offer.is_none() {
                        self.programs.follow_upgrade(&mut self.delegations, index, now);
                        self.channels.replicate_programs(&self.delegations[index]);
                    }
                    let height = self.feed.get_height();
                    self.channels.recheck_tokens(&mut self.delegations, index, height);
                    if reset_slots != 0 {
                        self.replicate_slot_generations(index);
                        self.channels.disconnect_vacant_slots(
                            (index, &mut self.delegations[index]),
                            reset_slots,
                        );
                        self.channels.announce_slot_reset(&mut self.delegations, index);
                    }
                }
            }
            LeaseEvent::KeysAdded { number, additions } => {
                self.start_addition(height, number, additions);
            }
            LeaseEvent::Revoked(number) => {
                self.automatic_revokes.remove_revoke(number);
                self.start_revocation(number, height);
            }
            LeaseEvent::RevokedAutomatically { number, height } => {
                self.automatic_revokes.insert_revoke(number, height, now);
                self.start_revocation(number, height);
            }
            LeaseEvent::RevokeWithdrawn(number) => self.complete_withdrawal(height, number),
            LeaseEvent::Ended { number, end } => {
                let is_served = self.delegations.find_index(number).is_some();
                self.counters.reverted_delegations += u64::from(is_served && end.is_reverted);
                self.recoveries.remove_offer(number);
                self.finish_recording(number, now);
                match end.continuation {
                    Continuation::Recoverable => {
                        self.recoveries.record_revert(number);
                        self.retain_delegation(number, &CloseReason::Ended(end), now)
                    }
                    _ => drop(self.remove_delegation(number, &CloseReason::Ended(end))),
                }
            }
            LeaseEvent::RecoveryOffered(offer) => self.answer_offer(height, offer, now),
            LeaseEvent::RecoveryClosed(number) => self.remove_offered(number),
            LeaseEvent::Allowances(allowances) => {
                self.programs.set_owner_count(allowances.owners.len());
                self.delegations.capacity.set_allowances(&allowances);
            }
            LeaseEvent::GroupChanged(info) => self.change_group(info, now),
            LeaseEvent::Promoted { group, members } => {
                if group.standby.is_none() && !members.is_empty() {
                    self.lease.handle_promotion(height, now);
                }
                self.take_over_group(height, group, members, now)
            }
            LeaseEvent::GroupMoveRequested { group, target } => {
                self.standby.groups.plan_move(group, *target, Role::Primary)
            }
            LeaseEvent::StandbyMoveRequested { group, target } => {
                self.standby.groups.plan_move(group, *target, Role::Standby)
            }
            LeaseEvent::GroupEnded(group) => self.end_group(group, now),
            LeaseEvent::ModelStored { .. } | LeaseEvent::ModelAnnounced { .. }
                if self.config.training_bytes.is_none() => {}
            LeaseEvent::ModelAnnounced { slot, byte_count } => {
                self.checkpointer.model_reader.start_read(slot, byte_count, height);
            }
            LeaseEvent::ModelStored { slot, encoding } => {
                let work_bytes = encoding.len();
                self.checkpointer.model_reader.cancel_read();
                self.checkpointer.modeler.install_model(slot, encoding, height);
                return work_bytes;
            }
            LeaseEvent::MovesRequested { load_permille, max_count } => {
                self.delegations.shed_load(
                    load_permille,
                    max_count as usize,
                    self.feed.get_block_move_bytes(),
                );
            }
            LeaseEvent::LeaseExpired => self.abandon_lease(now),
            LeaseEvent::ReportedUnreachable(number) => self.unreachable.add_report(number),
        }
        0
    }

    fn complete_block(&mut self, height: Height, now: Time) {
        self.lease.complete_block();
        self.datagram_renewals.complete_block(height);
        self.deadlines.record_block(now);
        self.relayed_transactions.retain(|entry| height < entry.0 + REVOKE_RETRY_BLOCKS);
        // While renewals are lost too, the lease's expiry decides.
        let round_trip_blocks = self.voters.transfers.uplink.count_round_trip_blocks();
        if !self.lease.is_renewal_overdue(height.saturating_sub(round_trip_blocks))
            && !self.voters.is_before_route(height)
        {
            self.checkpointer.commits.count_stalls(
                &self.voters.transfers.uplink,
                &self.delegations,
                height,
                now,
            );
        }
        self.counters.expired_commits += self.checkpointer.commits.release_expired(
            &mut self.voters,
            &mut self.delegations,
            height,
        );
        self.delegations.end_overdue_delegations(height);
        self.delegations.commit_excess_growth(now);
        self.channels.complete_block(&mut self.delegations, height);
        self.update_standby(now, Standby::complete_block);
        self.programs.complete_block(now);
        self.voters.transfers.loader.complete_block();
        self.discard_unoffered();
        self.limit_replica_recordings();
        self.voters.continue_transfers(now);
        if self.lease.is_draining() && !self.feed.has_pending_blocks() {
            self.request_moves();
        }
        // While the feed catches up, a renewal would name a height that is already old.
        if !self.feed.has_pending_blocks()
            && let Some((checkpointer, mut context)) = self.borrow_checkpointer(now)
        {
            checkpointer.commits.resend_commits(context.voters, false, now);
            checkpointer.maintain_model(&mut context);
            checkpointer.report_demand(&mut context);
            self.voters.set_renewal_overdue(self.lease.is_renewal_overdue(height));
            self.schedule_renewal(now);
            self.revoke_lost_members(height, now);
            self.check_writers(now);
            self.checkpointer.update_uploads(&mut self.voters, &mut self.delegations, now);
            self.plan_handovers(height, now);
            self.end_stalled_delegations(now);
            self.end_stalled_loads(height, now);
            self.send_declines(height);
        }
    }

    pub(super) fn add_loaded_delegations(&mut self, now: Time) {
        if self.voters.transfers.loader.resume_at.take_if(|time| *time <= now).is_some() {
            self.voters.continue_transfers(now);
        }
        if !self.voters.transfers.loader.has_completed_loads() {
            return;
        }
        let mut work_bytes = 0;
        while work_bytes < SLICE_BYTES
            && let Some(loaded) = self.voters.transfers.loader.poll_loaded()
        {
            work_bytes += EVENT_BYTES + self.finish_load(loaded, now);
        }
        self.voters.continue_transfers(now);
        match self.voters.transfers.loader.count_loads() {
            0 => self.channels.connections.retry_deferred_opens(),
            _ => self.channels.connections.retry_opens_periodically(now),
        }
    }

    /// Handles a commit's inclusion at `height`. Returns the work in bytes.
    fn confirm_commit(
        &mut self,
        id: TransactionId,
        height: Height,
        expiry_height: Height,
        failures: &[(DelegationNumber, Error)],
    ) -> usize {
        if let Some(renewal) = self.datagram_renewals.take_included(id) {
            self.lease.confirm_renewal(&renewal, height, expiry_height);
        }
        let Some(commit) = self.checkpointer.commits.take_included(&mut self.voters, id, height)
        else {
            return 0;
        };
        self.lease.confirm_renewal(&commit.renewal, height, expiry_height);
        self.voters.transfers.loader.confirm_intake_limit(commit.intake_limit);
        let (checkpoint_count, is_late) = (commit.checkpoints.len(), height > commit.target_height);
        tracing::debug!(target: "timeline", step = "notify", height = height.0, checkpoint_count, is_late);
        let work_bytes = checkpoint_count * CHECKPOINT_BYTES;
        self.delegations
            .prefetch_committed(commit.checkpoints.iter().map(|sent| sent.incarnation.index));
        for sent in commit.checkpoints {
            let Some(index) = self.delegations.find_incarnation(sent.incarnation) else { continue };
            if let Some((number, error)) = failures.iter().find(|entry| entry.0 == sent.number) {
                tracing::error!(%number, %error, "the ledger refused a checkpoint");
                self.counters.failed_checkpoints += 1;
                self.checkpointer.commits.refusals.record_refusal(sent.number);
                self.delegations.schedule.finish_checkpoint(index, false);
            } else {
                self.counters.committed_checkpoints += 1;
                self.checkpointer.commits.refusals.clear_refusals(sent.number);
                if let Some(entry) = self.delegations.commit_checkpoint(index, sent.state, height) {
                    self.channels.replicate_entry(&self.delegations[index], entry);
                }
                self.channels.announce_watermark(&mut self.delegations, index);
            }
        }
        work_bytes
    }

    /// Freezes the state of a lease that has ended on the ledger, and registers another.
    pub(super) fn abandon_lease(&mut self, now: Time) {
        let Some(lease) = self.lease.get_id() else { return };
        let delegation_count = self.delegations.len();
        tracing::warn!(%lease, delegation_count, "the lease has ended");
        self.counters.lost_leases += 1;
        self.counters.reverted_delegations += delegation_count as u64;
        for index in self.delegations.list_indexes() {
            let number = self.delegations[index].assignment.number;
            self.retain_delegation(number, &CloseReason::Error(Error::LeaseEnded(lease)), now);
        }
        self.retain_replicas();
        self.leave_groups(now);
        self.lease.abandon_lease(self.recoveries.count_retained() > 0);
        self.echoes.forget_lease();
        self.datagram_renewals = Default::default();
        self.delegations.capacity.clear_owners();
        self.channels.forget_lease();
        self.checkpointer = Checkpointer::default();
        self.feed = Feed::new(self.feed.get_height());
        self.voters.stop_feed();
    }
}
