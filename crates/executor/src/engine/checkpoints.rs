//! Demand, credits, and the commits that spend them.

use std::collections::BinaryHeap;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_VALIDITY_BLOCKS};
use leasehold_protocol::wire::{ExecutorResponse, LedgerRequest, RequestId};
use leasehold_protocol::{
    Body, Commit, Credit, DelegationNumber, DeltaEncoder, Ending, Error, Height, Time, Transaction,
    TransactionId,
};

use super::Engine;
use super::delegation::{Delegation, DelegationIndex, PendingState};
use super::packer::{Packer, count_milliwrites, count_minimum_writes};
use super::schedule::{Candidate, Urgency};
use super::upload::UploadMonitor;
use super::voters::Voters;

/// A commit stays valid for this many blocks after the one that it is meant for.
const VALIDITY_BLOCKS: u64 = 3;
/// The record bytes that one call encodes, which take about 0.1 ms.
const SLICE_BYTES: usize = 48 * 1024;
/// What a checkpoint counts toward a slice, besides its record bytes.
const CHECKPOINT_BYTES: usize = 512;
/// A plan ends after this many encoded checkpoints did not fit.
const MAX_OVERSIZED_CHECKPOINTS: u32 = 8;
/// Covers scheduling delays between the planned start and the leader's receipt.
const START_MARGIN: Duration = Duration::from_millis(10);
/// A missed deadline can leave part of a block unused, and an early start only adds itself to
/// the commit lag. So the margin grows by a step with each miss, and halves in about 90 blocks.
const MARGIN_STEP: Duration = Duration::from_millis(20);
const MARGIN_DECAY_BLOCKS: u32 = 128;
/// Separates reports of urgent work, each of which scans the schedule.
const DEMAND_PERIOD: Duration = Duration::from_millis(40);

/// The spending of one credit or of one renewal.
struct Plan {
    target_height: Height,
    is_renewal: bool,
    /// The writes that no sealed commit has used.
    write_count: u32,
    start_at: Time,
    /// Both are set when the first slice runs.
    candidates: Option<BinaryHeap<Candidate>>,
    started_at: Time,
    spent_write_count: u32,
    oversized_count: u32,
    packer: Packer,
}

impl Plan {
    fn new(target_height: Height, write_count: u32, start_at: Time) -> Self {
        Self {
            target_height,
            is_renewal: false,
            write_count,
            start_at,
            candidates: None,
            started_at: start_at,
            spent_write_count: 0,
            oversized_count: 0,
            packer: Packer::default(),
        }
    }
}

/// A commit that the feed has not resolved.
pub(super) struct SentCommit {
    id: TransactionId,
    request_id: RequestId,
    encoding: Bytes,
    /// Read before the first transmission.
    send_time: Time,
    target_height: Height,
    valid_until_height: Height,
    reference_height: Height,
    intake_limit: u64,
    is_renewal: bool,
    is_draining: bool,
    is_refused: bool,
    checkpoints: Vec<(DelegationNumber, DelegationIndex, PendingState)>,
}

#[derive(Default)]
pub(super) struct Checkpointer {
    plan: Option<Plan>,
    sent_commits: Vec<SentCommit>,
    encoder: DeltaEncoder,
    buffer: Vec<u8>,
    /// The elapsed time per write of recent plans, transactions in between included.
    time_per_write: Option<Duration>,
    /// Is added to `START_MARGIN`.
    extra_margin: Duration,
    /// Since the last credit, a commit missed its block.
    has_missed_deadline: bool,
    is_demand_stale: bool,
    next_demand_at: Time,
    /// That of the last report.
    min_write_count: u32,
    commit_count: u64,
    upload: UploadMonitor,
}

impl Checkpointer {
    pub fn get_deadline(&self) -> Time {
        let demand_at = if self.is_demand_stale { self.next_demand_at } else { Time::MAX };
        self.plan.as_ref().map_or(Time::MAX, |plan| plan.start_at).min(demand_at)
    }

    pub fn has_plan(&self) -> bool {
        self.plan.is_some()
    }

    /// Returns how long before its deadline the next plan should end.
    fn update_margin(&mut self) -> Duration {
        if std::mem::take(&mut self.has_missed_deadline) {
            self.extra_margin = (self.extra_margin + MARGIN_STEP).min(BLOCK_TIME / 2);
        }
        self.extra_margin -= self.extra_margin / MARGIN_DECAY_BLOCKS;
        START_MARGIN + self.extra_margin
    }

    pub fn request_demand_report(&mut self) {
        self.is_demand_stale = true;
    }

    /// The commit stays in flight, because another copy of it may still be included.
    pub fn handle_refusal(&mut self, id: RequestId, error: &Error) {
        if let Some(commit) = self.sent_commits.iter_mut().find(|commit| commit.request_id == id) {
            tracing::debug!(%error, "a voter refused a commit");
            commit.is_refused = true;
            commit.checkpoints.iter().for_each(|(number, ..)| self.upload.record_answer(*number));
        }
    }

    /// Returns the greatest `reference_height` among the commits that are not late at `height`.
    pub fn get_pending_reference(&self, height: Height) -> Option<Height> {
        let timely = self.sent_commits.iter().filter(|commit| commit.target_height > height);
        timely.map(|commit| commit.reference_height).max()
    }
}

impl Engine {
    pub(super) fn run_checkpointer(&mut self, now: Time) {
        if self.checkpointer.is_demand_stale && now >= self.checkpointer.next_demand_at {
            self.report_demand(now);
        }
        if let Some(mut plan) = self.checkpointer.plan.take_if(|plan| now >= plan.start_at) {
            // A late plan continues until the next credit: its commits go into the next block.
            if self.run_slice(&mut plan, now) {
                self.checkpointer.plan = Some(plan);
            } else {
                self.finish_plan(plan, now);
            }
        }
    }

    /// Returns whether any checkpoint is due.
    pub(super) fn report_demand(&mut self, now: Time) -> bool {
        self.checkpointer.is_demand_stale = false;
        self.checkpointer.next_demand_at = now + DEMAND_PERIOD;
        if self.lease.is_none() {
            return false;
        }
        let budget = &self.parameters.budget;
        let mut demand = self.schedule.compute_demand(now, |milliwrites| {
            count_minimum_writes(budget, milliwrites).min(budget.get_max_transaction_writes())
        });
        demand.height = self.feed.height;
        demand.limit_writes(self.count_uplink_writes(demand.min_write_count));
        self.checkpointer.min_write_count = demand.min_write_count;
        let has_demand = demand.min_write_count > 0;
        self.voters.send_to_leader(LedgerRequest::Demand(demand));
        has_demand
    }

    /// Returns the credit that the link can carry. More would be lost to the other executors.
    fn count_uplink_writes(&self, min_write_count: u32) -> u32 {
        let max_write_bytes = self.parameters.budget.max_write_bytes as usize;
        match self.voters.uplink.get_block_bytes() {
            None => u32::MAX,
            Some(0) => 0,
            Some(byte_count) => min_write_count.max(byte_count.div_ceil(max_write_bytes) as u32),
        }
    }

    pub(super) fn accept_credit(&mut self, credit: Credit, now: Time) {
        if self.lease.is_none() || credit.height <= self.feed.height {
            return;
        }
        if let Some(plan) = self.checkpointer.plan.take() {
            self.finish_plan(plan, now);
        }
        let mut commits = self.checkpointer.sent_commits.iter();
        let has_renewal = commits.any(|c| c.is_renewal && c.reference_height + 1 == credit.height);
        let write_count = credit.write_count.saturating_sub(has_renewal.into());
        let write_count =
            write_count.min(self.count_uplink_writes(self.checkpointer.min_write_count));
        let deadline = now + Duration::from_micros(credit.deadline_in_us.into())
            - self.voters.get_leader_round_trip();
        let margin = self.checkpointer.update_margin();
        let start_at = match self.checkpointer.time_per_write {
            Some(time_per_write) => deadline - margin - time_per_write * write_count * 3 / 2,
            None => now,
        };
        if write_count > 0 {
            let plan = Plan::new(credit.height, write_count, start_at);
            self.checkpointer.plan = Some(plan);
        }
    }

    /// Sends the commit of one write that needs no credit, with the due checkpoints that fit.
    pub(super) fn send_renewal(&mut self, now: Time) {
        // It may be too late for the next block, so it counts as pending for one more.
        let mut plan = Plan { is_renewal: true, ..Plan::new(self.feed.height + 2, 1, now) };
        self.run_slice(&mut plan, now);
        if plan.packer.is_empty() && self.checkpointer.upload.is_stalled() {
            return tracing::warn!(
                "not renewing the lease, because checkpoints do not reach the ledger"
            );
        }
        self.seal_commit(&mut plan, now);
    }

    fn finish_plan(&mut self, mut plan: Plan, now: Time) {
        if !plan.packer.is_empty() {
            self.seal_commit(&mut plan, now);
        }
        if plan.spent_write_count > 0 {
            // A missed block costs more than an early snapshot, so the estimate falls slowly.
            let sample = (now - plan.started_at) / plan.spent_write_count;
            let estimate = self.checkpointer.time_per_write.get_or_insert(sample);
            *estimate = sample.max((*estimate * 7 + sample) / 8);
            // If commits are late, so is the report after the next block. The leader would then
            // grant the work of this plan a second time, ahead of other executors' older work.
            self.checkpointer.is_demand_stale |= self.checkpointer.extra_margin > MARGIN_STEP;
        }
    }

    /// Encodes the next checkpoints of `plan`. Returns whether it has more.
    fn run_slice(&mut self, plan: &mut Plan, now: Time) -> bool {
        let budget = self.parameters.budget;
        let mut candidates = plan.candidates.take().unwrap_or_else(|| {
            plan.started_at = now;
            self.schedule.iterate_candidates(now).collect()
        });
        let mut work_bytes = 0;
        while work_bytes < SLICE_BYTES {
            if plan.write_count == 0 || plan.oversized_count >= MAX_OVERSIZED_CHECKPOINTS {
                return false;
            }
            let Some(candidate) = candidates.pop() else { return false };
            (candidates.peek().and_then(|next| self.delegations.get(next.get_index())))
                .inspect(|delegation| delegation.prefetch_checkpoint_pages());
            let free_milliwrites = plan.packer.get_free_milliwrites(&budget, plan.write_count);
            if candidate.milliwrites <= free_milliwrites {
                work_bytes += self.pack_checkpoint(plan, candidate.get_index(), now);
            } else {
                candidates.retain(|other| other.milliwrites <= free_milliwrites);
            }
        }
        plan.candidates = Some(candidates);
        true
    }

    /// Snapshots a delegation into the plan's commit, if it fits. Returns the work in bytes.
    fn pack_checkpoint(&mut self, plan: &mut Plan, index: DelegationIndex, now: Time) -> usize {
        let Some(urgency) = self.schedule.get_due_urgency(index, now) else { return 0 };
        let budget = self.parameters.budget;
        let Checkpointer { encoder, buffer, upload, .. } = &mut self.checkpointer;
        let delegation = &self.delegations[index];
        if !upload.permits_checkpoint(delegation.assignment.number) {
            return 0;
        }
        let work_bytes = CHECKPOINT_BYTES + delegation.get_value_bytes();
        let (mut checkpoint, state) = delegation.encode_checkpoint(encoder, buffer);
        if self.schedule.is_ending(index) {
            checkpoint.ending.get_or_insert(Ending::Moved);
        }
        let bytes = checkpoint.get_encoded_length() as u32;
        self.schedule.set_cost(index, count_milliwrites(&budget, bytes, 1));
        if !plan.is_renewal && plan.packer.is_oversized_with(&budget, bytes) {
            self.seal_commit(plan, now);
        }
        if plan.packer.count_writes_with(&budget, bytes) > plan.write_count {
            plan.oversized_count += 1;
            return work_bytes;
        }
        let delegation = &mut self.delegations[index];
        delegation.ending.clone_from(&checkpoint.ending);
        delegation.is_dirty = false;
        self.schedule.start_checkpoint(index, urgency);
        plan.packer.push_checkpoint(checkpoint, bytes, (index, state));
        if plan.packer.is_full(&budget) {
            self.seal_commit(plan, now);
        }
        work_bytes
    }

    fn seal_commit(&mut self, plan: &mut Plan, now: Time) {
        let Some(lease) = &self.lease else { return };
        let upload_time = match plan.is_renewal {
            true => Duration::ZERO,
            false => self.voters.uplink.estimate_upload_time(plan.packer.get_byte_count()),
        };
        let Packer { checkpoints, states, .. } = std::mem::take(&mut plan.packer);
        let pending = (checkpoints.iter().zip(states))
            .map(|(checkpoint, (index, state))| (checkpoint.delegation, index, state))
            .collect();
        let (reference_height, is_draining) = (self.feed.height, self.is_draining);
        // A plan can outlast its block, and a commit that has expired would never be resolved.
        let target_height = plan.target_height.max(reference_height + 1);
        let upload_blocks = upload_time.div_duration_f64(BLOCK_TIME) as u64;
        let valid_until_height = (target_height + VALIDITY_BLOCKS + upload_blocks)
            .min((reference_height + MAX_VALIDITY_BLOCKS).max(target_height));
        let intake_limit = self.voters.loader.get_intake_limit();
        self.checkpointer.commit_count += 1;
        let commit =
            Commit { lease: lease.id, reference_height, is_draining, intake_limit, checkpoints };
        let transaction = Transaction {
            chain_id: self.config.chain_id,
            signer: self.config.key.get_public_key(),
            valid_until_height,
            nonce: self.checkpointer.commit_count,
            body: Body::Commit(commit),
        }
        .sign(&self.config.key);
        let write_count = self.parameters.budget.count_writes(transaction.get_footprint());
        plan.write_count = plan.write_count.saturating_sub(write_count);
        plan.spent_write_count += write_count;
        self.counters.commit_writes += u64::from(write_count);
        self.counters.commit_bytes += transaction.encoding.len() as u64;
        let commit = SentCommit {
            id: transaction.id,
            request_id: self.voters.allocate_request_id(),
            encoding: transaction.encoding,
            send_time: now,
            target_height,
            valid_until_height,
            reference_height,
            intake_limit,
            is_renewal: plan.is_renewal,
            is_draining,
            is_refused: false,
            checkpoints: pending,
        };
        commit.send_copy(&mut self.voters, now);
        self.checkpointer.sent_commits.push(commit);
    }

    /// Sends the refused commits again, or all of them to a new leader.
    pub(super) fn resend_commits(&mut self, is_new_leader: bool, now: Time) {
        for commit in &mut self.checkpointer.sent_commits {
            if std::mem::take(&mut commit.is_refused) || is_new_leader {
                commit.send_copy(&mut self.voters, now);
            }
        }
    }

    /// Handles a commit's inclusion at `height`. Returns the number of its checkpoints.
    pub(super) fn confirm_commit(
        &mut self,
        id: TransactionId,
        height: Height,
        expiry_height: Height,
        failures: &[(DelegationNumber, Error)],
    ) -> usize {
        let commits = &mut self.checkpointer.sent_commits;
        let Some(position) = commits.iter().position(|commit| commit.id == id) else { return 0 };
        let commit = commits.remove(position);
        self.checkpointer.has_missed_deadline |= height > commit.target_height;
        if let Some(lease) = &mut self.lease {
            lease.extend_fence(commit.send_time, height, expiry_height);
            lease.reference_height = lease.reference_height.max(commit.reference_height);
            lease.is_drain_committed |= commit.is_draining;
        }
        self.voters.loader.confirm_intake_limit(commit.intake_limit);
        let checkpoint_count = commit.checkpoints.len();
        (commit.checkpoints.iter().filter_map(|(_, index, _)| self.delegations.get(*index)))
            .for_each(Delegation::prefetch_committed_pages);
        for (number, index, state) in commit.checkpoints {
            self.checkpointer.upload.record_answer(number);
            if !self.is_active(number, index) {
                continue;
            }
            let failure = failures.iter().find(|failure| failure.0 == number);
            self.schedule.finish_checkpoint(index, failure.is_none());
            if let Some((_, error)) = failure {
                tracing::error!(%number, %error, "the ledger refused a checkpoint");
                self.counters.failed_checkpoints += 1;
            } else {
                self.counters.committed_checkpoints += 1;
                self.delegations[index].commit_state(state, height);
                self.announce_watermark(index);
            }
        }
        checkpoint_count
    }

    fn announce_watermark(&mut self, index: DelegationIndex) {
        let delegation = &self.delegations[index];
        for &address in &delegation.channels {
            let watermark = delegation.get_watermark(self.get_channel(address).slot_index);
            let committed = ExecutorResponse::Committed { channel: address.channel, watermark };
            self.connections.send_watermark(address.connection, &committed);
        }
        self.disconnect_slow_consumers(index);
    }

    /// Releases the checkpoints of the commits that no later block can include.
    pub(super) fn release_expired_commits(&mut self, now: Time) {
        let height = self.feed.height;
        let expired: Vec<_> = (self.checkpointer.sent_commits)
            .extract_if(.., |commit| commit.valid_until_height <= height)
            .collect();
        self.counters.expired_commits += expired.len() as u64;
        for commit in expired {
            let is_link_slow = self.voters.uplink.cancel_commit(commit.request_id, now);
            for (number, index, _) in commit.checkpoints {
                if self.is_active(number, index) {
                    self.schedule.finish_checkpoint(index, false);
                    let upload = &mut self.checkpointer.upload;
                    match is_link_slow {
                        true => upload.record_answer(number),
                        false => upload.record_loss(number, commit.reference_height, height),
                    }
                }
            }
        }
        self.checkpointer.upload.complete_block(height);
    }

    /// A revert can end a delegation while its checkpoint is in flight, and free its index.
    fn is_active(&self, number: DelegationNumber, index: DelegationIndex) -> bool {
        self.delegations.get(index).is_some_and(|entry| entry.assignment.number == number)
    }

    /// Stops applying to a delegation, and schedules its final checkpoint.
    pub(super) fn end_delegation(
        &mut self,
        index: DelegationIndex,
        ending: Ending,
        urgency: Urgency,
    ) {
        let current = &mut self.delegations[index].ending;
        // A client has been told of a finish, and a timeout is terminal. Only a move yields.
        if matches!(current, None | Some(Ending::Moved)) {
            *current = Some(ending);
        }
        self.schedule.raise_urgency(index, urgency);
        self.checkpointer.request_demand_report();
    }

    /// The delegation keeps applying until its snapshot.
    pub(super) fn request_move(&mut self, index: DelegationIndex) {
        self.schedule.raise_urgency(index, Urgency::Moved);
        self.checkpointer.request_demand_report();
    }
}

impl SentCommit {
    fn send_copy(&self, voters: &mut Voters, now: Time) {
        voters.send_commit(self.request_id, self.encoding.clone(), self.is_renewal, now);
    }
}
