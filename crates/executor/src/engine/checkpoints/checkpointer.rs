//! Reports demand, and spends credits and renewals on commits.

use std::collections::BinaryHeap;
use std::time::Duration;

use leasehold_protocol::limits::{
    BLOCK_TIME, MAX_CHECKPOINT_COPY_BYTES, MAX_COMMIT_VALIDITY_BLOCKS, MAX_LEASE_TTL_BLOCKS,
    MAX_UPLOAD_STALL_BLOCKS,
};
use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{
    Body, Budget, Checkpoint, Commit, Height, LeaseId, PerSize, SignedTransaction, SizeClass, Time,
    Transaction, WriteCredit,
};
use rand::RngCore;
use rand::rngs::StdRng;

use super::commits::{Commits, SentCheckpoint, SentCommit, find_priority};
use super::modeler::{Modeler, PUBLICATION_VALIDITY_BLOCKS};
use super::pacer::Pacer;
use super::packer::{CheckpointSize, Packer, count_copy_milliwrites, count_minimum_writes};
use crate::engine::clients::gate::{Gate, Gates};
use crate::engine::ledger::lease::Renewal;
use crate::engine::ledger::model_reader::ModelReader;
use crate::engine::ledger::uplink::{PACKET_BYTES, UploadClass, UploadPriority};
use crate::engine::ledger::voters::Voters;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::Delegations;
use crate::engine::state::schedule::{Candidate, rank_candidates};
use crate::engine::{Counters, EngineConfig};

/// A commit stays valid for this many blocks after the one that it is meant for.
const VALIDITY_BLOCKS: u64 = 3;
/// A commit with several checkpoints expires long before one that cannot pass gets the others revoked.
const MAX_SHARED_VALIDITY_BLOCKS: u64 = MAX_UPLOAD_STALL_BLOCKS / 5;
/// The record bytes that one call encodes, which take about 0.1 ms, or 0.4 ms with a model. With
/// shorter slices, the event loop's own work takes much of the time before the deadline.
const SLICE_BYTES: usize = 48 * 1024;
/// What a checkpoint counts toward a slice, besides its record bytes.
const CHECKPOINT_BYTES: usize = 512;
/// A step ends after this many encoded checkpoints did not fit.
const MAX_OVERSIZED_CHECKPOINTS: u32 = 8;
/// Covers scheduling delays between the planned start and the leader's receipt.
const START_MARGIN: Duration = Duration::from_millis(10);
/// A missed deadline can leave part of a block unused, and an early start only adds itself to
/// the commit lag. So the margin grows by a step with each miss, and halves in about 22 blocks.
const MARGIN_STEP: Duration = Duration::from_millis(20);
const MARGIN_DECAY_BLOCKS: u32 = 32;
/// A smaller plan says little about the estimates, because its last write is partly empty.
const MIN_CALIBRATION_WRITES: u32 = 16;
/// Bounds the harm when the estimates of one plan were too high by chance.
const MAX_OVERESTIMATE_PERCENT: u32 = 25;
const MAX_PUBLICATION_TIME: Duration = Duration::from_secs(3);
/// Covers the time between a silent delegation's last periodic checkpoint and its final one.
const URGENCY_HOLD_TIME: Duration = Duration::from_secs(2);
/// Separates reports of urgent work, each of which scans the schedule.
const DEMAND_PERIOD: Duration = Duration::from_millis(40);

/// What the checkpointer borrows from the engine for one call.
pub(in crate::engine) struct CommitContext<'a> {
    pub now: Time,
    pub lease: LeaseId,
    /// The last block that the executor has processed.
    pub height: Height,
    /// That of the last `FeedBlock`.
    pub copy_bytes: u64,
    /// The last processed block. A renewal's `height` can be later.
    pub feed_height: Height,
    pub is_draining: bool,
    pub utilization_percent: u8,
    pub config: &'a EngineConfig,
    pub gates: &'a Gates,
    pub voters: &'a mut Voters,
    pub delegations: &'a mut Delegations,
    pub counters: &'a mut Counters,
    pub nonce_generator: &'a mut StdRng,
}

impl CommitContext<'_> {
    /// Returns the credit for `class` that the link can carry. More would be lost to the other
    /// executors. Checkpoints with a deadline overtake the link's queue, so they always get theirs.
    fn count_uplink_writes(&self, class: SizeClass, minimum: MinimumCredit) -> u32 {
        let max_write_bytes = self.delegations.get_budget().max_write_bytes as usize;
        let write_count = match self.voters.transfers.uplink.get_block_bytes(class) {
            None => u32::MAX,
            Some(0) => 0,
            Some(bytes) => minimum.first_writes.max(bytes.div_ceil(max_write_bytes) as u32),
        };
        write_count.max(minimum.deadline_writes)
    }

    fn sign_commit(
        &mut self,
        checkpoints: Vec<Checkpoint>,
        valid_until_height: Height,
        commit_lag_ms: u32,
    ) -> SignedTransaction {
        Transaction {
            chain_id: self.config.chain_id,
            signer: self.config.key.get_public_key(),
            valid_until_height,
            nonce: self.nonce_generator.next_u64(),
            body: Body::Commit(Commit {
                lease: self.lease,
                reference_height: self.height,
                is_draining: self.is_draining,
                intake_limit: self.voters.transfers.loader.get_intake_limit(),
                commit_lag_ms,
                utilization_percent: self.utilization_percent,
                confirms_allowances: self.height <= self.feed_height
                    && !self.delegations.capacity.is_overdrawn(),
                checkpoints,
            }),
        }
        .sign(&self.config.key)
    }

    /// The caller sends it, and confirms it when the feed shows it.
    pub fn sign_renewal(&mut self, reference_height: Height) -> (SignedTransaction, Renewal) {
        self.height = reference_height;
        let transaction = self.sign_commit(Vec::new(), self.height + MAX_LEASE_TTL_BLOCKS, 0);
        (
            transaction,
            Renewal { send_time: self.now, reference_height, is_draining: self.is_draining },
        )
    }

    /// Sends a renewal once on each bypass. It moves no self-fence, and replaces no other renewal.
    pub fn send_untracked_renewal(&mut self) {
        let transaction = self.sign_renewal(self.height).0.encoding;
        self.voters.send_to_bypasses(|id| LedgerRequest::Commit {
            id,
            transaction: transaction.clone(),
            is_renewal: true,
        });
    }
}

/// What one size class needed at the last report, in writes.
#[derive(Clone, Copy, Default)]
struct MinimumCredit {
    /// For the first checkpoint in line.
    first_writes: u32,
    /// For the checkpoints of revoked and silent delegations.
    deadline_writes: u32,
}

/// Keeps checkpoints in separate commits, so that a large one neither delays a more urgent one on a
/// slow link, nor takes a small one along when it is lost again.
#[derive(Clone, Copy, PartialEq, Eq)]
struct IsolationKey {
    priority: UploadPriority,
    size: SizeClass,
    /// Its last commit was lost, and it fills a packet by itself.
    is_suspect: bool,
}

impl IsolationKey {
    /// A commit counts only once all of it has arrived, which may be after the deadline.
    fn has_own_commit(self) -> bool {
        (self.priority, self.size) == (UploadPriority::Deadline, SizeClass::Large)
    }
}

/// A plan spends its writes in these steps, each in order of urgency and age.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Small checkpoints, without the writes that were granted for large ones.
    Small,
    Large,
    /// Small checkpoints again, also those that fell due meanwhile, with whatever is left.
    Remainder,
}

/// The spending of one credit or of one renewal.
struct Plan {
    target_height: Height,
    is_renewal: bool,
    /// The writes that no sealed commit has used.
    write_count: u32,
    large_write_count: u32,
    pacer: Pacer,
    step: Step,
    /// Set by the first slice of each step.
    candidates: Option<BinaryHeap<Candidate>>,
    /// Whether the first step passed over a large checkpoint.
    has_large_candidates: bool,
    spent_write_count: u32,
    /// What the schedule had estimated for the packed checkpoints.
    estimated_milliwrites: u32,
    oversized_count: u32,
    packer: Packer,
    /// That of the last checkpoint in `packer`.
    isolation_key: Option<IsolationKey>,
    has_large_checkpoint: bool,
}

impl Plan {
    fn new(target_height: Height, write_count: u32, pacer: Pacer) -> Self {
        Self {
            target_height,
            is_renewal: false,
            write_count,
            large_write_count: 0,
            pacer,
            step: Step::Small,
            candidates: None,
            has_large_candidates: false,
            spent_write_count: 0,
            estimated_milliwrites: 0,
            oversized_count: 0,
            packer: Packer::default(),
            isolation_key: None,
            has_large_checkpoint: false,
        }
    }

    fn count_used_milliwrites(&self, budget: &Budget) -> u32 {
        (self.spent_write_count + self.write_count) * 1000
            - self.packer.get_free_milliwrites(budget, self.write_count)
    }

    fn get_step_writes(&self) -> u32 {
        let is_reserving = self.step == Step::Small && self.has_large_candidates;
        self.write_count.saturating_sub(if is_reserving { self.large_write_count } else { 0 })
    }

    /// The schedule's estimates exceed the costs by `overestimate_percent` of themselves.
    fn list_candidates(
        &mut self,
        delegations: &Delegations,
        overestimate_percent: u32,
        now: Time,
    ) -> BinaryHeap<Candidate> {
        let class = if self.step == Step::Large { SizeClass::Large } else { SizeClass::Small };
        let is_selected = |candidate: &Candidate| {
            self.has_large_candidates |= candidate.get_size_class() == SizeClass::Large;
            candidate.get_size_class() == class
        };
        let candidates = delegations.schedule.iterate_candidates(now).filter(is_selected).collect();
        let free_milliwrites =
            self.packer.get_free_milliwrites(&delegations.get_budget(), self.get_step_writes());
        rank_candidates(
            candidates,
            u64::from(free_milliwrites) * 100 / u64::from(100 - overestimate_percent),
        )
    }

    /// Returns false if the plan has ended.
    fn start_next_step(&mut self) -> bool {
        self.oversized_count = 0;
        self.step = match self.step {
            Step::Small if self.has_large_candidates => Step::Large,
            Step::Small | Step::Large => Step::Remainder,
            Step::Remainder => return false,
        };
        self.write_count > 0
    }
}

#[derive(Default)]
pub(in crate::engine) struct Checkpointer {
    pub commits: Commits,
    plan: Option<Plan>,
    pub modeler: Modeler,
    pub model_reader: ModelReader,
    /// The elapsed time per write of recent plans, with transactions but without pauses.
    time_per_write: Option<Duration>,
    /// The share of their estimate that recent plans did not need. An estimate is the last
    /// checkpoint's cost if it had been alone, and that one may have covered two blocks.
    overestimate_percent: u32,
    /// The time that was planned for the last credit, without `extra_margin`.
    lead_time: Duration,
    /// Is added to `START_MARGIN`.
    extra_margin: Duration,
    next_demand_at: Time,
    /// The sum over the backlogs of the last report.
    demand_milliwrites: u64,
    minimum_credits: PerSize<MinimumCredit>,
    /// Until then, other output should yield to the commits.
    pub urgent_until: Time,
}

impl Checkpointer {
    pub fn get_deadline(&self, delegations: &Delegations) -> Time {
        let is_stale = delegations.schedule.is_demand_stale();
        let demand_at = if is_stale { self.next_demand_at } else { Time::MAX };
        self.plan.as_ref().map_or(Time::MAX, |plan| plan.pacer.get_deadline()).min(demand_at)
    }

    pub fn has_plan(&self) -> bool {
        self.plan.is_some()
    }

    /// Follows each change of the delegations that are silent or revoked.
    pub fn update_uploads(
        &mut self,
        voters: &mut Voters,
        delegations: &mut Delegations,
        now: Time,
    ) {
        let PerSize { small, large } = self.minimum_credits;
        let has_deadline = self.commits.update_uploads(voters, delegations)
            || small.deadline_writes + large.deadline_writes > 0;
        self.commits.withdraw_mixed(voters, delegations);
        // Late transfers while blocks arrive mean loss, which would soon silence the writers too.
        let has_feed = now - delegations.clock.arrival_time < 2 * BLOCK_TIME;
        if (has_deadline && voters.transfers.uplink.is_slow())
            || (has_feed && voters.transfers.uplink.is_late(now))
        {
            self.urgent_until = now + URGENCY_HOLD_TIME;
        }
    }

    pub fn run_due_work(&mut self, context: &mut CommitContext<'_>) {
        context.delegations.schedule.measure_commit_lag(context.now);
        if context.delegations.schedule.is_demand_stale() && context.now >= self.next_demand_at {
            self.report_demand(context);
            // A running plan lists its candidates again, so that it has the urgent ones.
            self.plan.iter_mut().for_each(|plan| plan.candidates = None);
        }
        if let Some(mut plan) = self.plan.take_if(|plan| context.now >= plan.pacer.get_deadline()) {
            plan.pacer.start_slice(context.now);
            // A late plan continues until the next credit: its commits go into the next block.
            if self.run_slice(context, &mut plan) {
                self.plan = Some(plan);
            } else {
                self.finish_plan(context, plan);
            }
        }
    }

    pub fn report_demand(&mut self, context: &mut CommitContext<'_>) {
        self.next_demand_at = context.now + DEMAND_PERIOD;
        let budget = context.delegations.get_budget();
        let mut demand = context.delegations.schedule.compute_demand(context.now, |milliwrites| {
            count_minimum_writes(&budget, milliwrites).min(budget.get_max_transaction_writes())
        });
        demand.height = context.height;
        demand.lead_time_ms = self.lead_time.min(BLOCK_TIME).as_millis() as u16;
        // Credit that this executor does not use is lost to the others.
        for bucket in &mut demand.backlogs.small.periodic {
            bucket.milliwrites -= bucket.milliwrites * u64::from(self.overestimate_percent) / 100;
        }
        self.demand_milliwrites = 0;
        for class in SizeClass::ALL {
            let backlog = &mut demand.backlogs[class];
            let deadline_writes = match u32::try_from(backlog.revoked_milliwrites) {
                Ok(0) => 0,
                milliwrites => count_minimum_writes(&budget, milliwrites.unwrap_or(u32::MAX / 2)),
            };
            let minimum = MinimumCredit { first_writes: backlog.min_write_count, deadline_writes };
            self.minimum_credits[class] = minimum;
            backlog.limit_writes(context.count_uplink_writes(class, minimum));
            self.demand_milliwrites += backlog.urgent_milliwrites
                + backlog.periodic.iter().map(|bucket| bucket.milliwrites).sum::<u64>();
        }
        context.voters.send_to_leader(LedgerRequest::Demand(demand));
    }

    pub fn accept_credit(&mut self, context: &mut CommitContext<'_>, credit: WriteCredit) {
        if credit.height <= context.height {
            return;
        }
        tracing::debug!(target: "timeline", step = "credit", height = credit.height.0);
        if let Some(plan) = self.plan.take() {
            self.finish_plan(context, plan);
        }
        let [small_writes, large_writes] = [SizeClass::Small, SizeClass::Large].map(|class| {
            let minimum = self.minimum_credits[class];
            let has_demand = class == SizeClass::Small || minimum.first_writes > 0;
            if has_demand { context.count_uplink_writes(class, minimum) } else { 0 }
        });
        let write_count = credit.write_count.min(small_writes.saturating_add(large_writes));
        let deadline = context.now + Duration::from_micros(credit.deadline_in_us.into())
            - context.voters.get_leader_round_trip();
        let duration =
            self.time_per_write.map(|time_per_write| time_per_write * write_count * 3 / 2);
        let margin = self.update_margin(deadline - (context.now + duration.unwrap_or_default()));
        let milliwrites = self.demand_milliwrites.min(u64::from(write_count) * 1000) as u32;
        let execution_time = Duration::from_micros(credit.execution_time_us.into());
        let pacer = duration.map_or(Pacer::create_immediate(context.now), |duration| {
            let end_at = deadline - margin;
            let start_at = context.now.max(end_at - duration.max(execution_time));
            Pacer::new(start_at..end_at, milliwrites, execution_time)
        });
        self.lead_time = START_MARGIN + duration.unwrap_or_default();
        let plan = Plan {
            large_write_count: credit.large_write_count.min(large_writes),
            ..Plan::new(credit.height, write_count, pacer)
        };
        self.plan = (write_count > 0).then_some(plan);
    }

    /// Advances the training once per block, and publishes its result. If that transaction is
    /// lost, the present model stays until the next training.
    pub fn maintain_model(&mut self, context: &mut CommitContext<'_>) {
        if self.model_reader.is_reading() {
            return self.model_reader.continue_read(context.voters);
        }
        let &mut CommitContext { lease, height, config, .. } = context;
        let Some((slot, encoding)) = (config.training_bytes).and_then(|training_bytes| {
            self.modeler.complete_block(lease, height, training_bytes, context.delegations)
        }) else {
            return;
        };
        // A publication is one message, which renewals cannot overtake.
        if context.voters.transfers.uplink.estimate_upload_time(encoding.len(), false)
            > MAX_PUBLICATION_TIME
        {
            return;
        }
        context.counters.published_model_bytes += encoding.len() as u64;
        let transaction = Transaction {
            chain_id: config.chain_id,
            signer: config.key.get_public_key(),
            valid_until_height: height + PUBLICATION_VALIDITY_BLOCKS,
            nonce: context.nonce_generator.next_u64(),
            body: Body::PublishModel { lease, slot, encoding },
        };
        let (id, transaction) =
            (context.voters.allocate_request_id(), transaction.sign(&config.key).encoding);
        context.voters.send_to_leader(LedgerRequest::Submit { id, transaction });
    }

    /// Returns how long before its deadline the next plan should end. `slack` is the most that it can.
    fn update_margin(&mut self, slack: Duration) -> Duration {
        if self.commits.take_missed_deadline() {
            self.extra_margin = grow_margin(self.extra_margin, slack);
        }
        self.extra_margin -= self.extra_margin / MARGIN_DECAY_BLOCKS;
        START_MARGIN + self.extra_margin
    }

    /// Sends the commit without checkpoints, which needs no credit because the leader bundles it.
    pub fn send_renewal(&mut self, context: &mut CommitContext<'_>, ledger_height: Height) {
        // It may be too late for the next block, so it counts as pending for one more.
        let pacer = Pacer::create_immediate(context.now);
        let mut plan = Plan { is_renewal: true, ..Plan::new(ledger_height + 2, 1, pacer) };
        self.seal_commit(context, &mut plan);
    }

    fn finish_plan(&mut self, context: &mut CommitContext<'_>, mut plan: Plan) {
        if !plan.packer.is_empty() {
            self.seal_commit(context, &mut plan);
        }
        if plan.spent_write_count >= MIN_CALIBRATION_WRITES {
            let excess = plan.estimated_milliwrites.saturating_sub(plan.spent_write_count * 1000);
            let percent = u64::from(excess) * 100 / u64::from(plan.estimated_milliwrites.max(1));
            let percent = (percent as u32).min(MAX_OVERESTIMATE_PERCENT);
            self.overestimate_percent = self.overestimate_percent.midpoint(percent);
        }
        if plan.spent_write_count > 0 {
            tracing::debug!(
                target: "timeline",
                step = "encode",
                height = plan.target_height.0,
                duration_ms = (context.now - plan.pacer.get_start()).as_millis(),
                extra_margin_ms = self.extra_margin.as_millis(),
                writes = plan.spent_write_count,
                unused_writes = plan.write_count,
                demand_writes = self.demand_milliwrites / 1000,
                "spent a credit"
            );
            // A missed block costs more than an early snapshot, so the estimate falls slowly.
            let sample = plan.pacer.compute_time_per_write();
            let estimate = self.time_per_write.get_or_insert(sample);
            *estimate = sample.max((*estimate * 7 + sample) / 8);
            // If commits are late, so is the report after the next block. The leader would then
            // grant the work of this plan a second time, ahead of other executors' older work.
            if self.extra_margin > MARGIN_STEP {
                context.delegations.schedule.request_demand_report();
            }
        }
    }

    /// Encodes the next checkpoints of `plan`. Returns whether it has more.
    fn run_slice(&mut self, context: &mut CommitContext<'_>, plan: &mut Plan) -> bool {
        let budget = context.delegations.get_budget();
        let mut candidates = plan.candidates.take().unwrap_or_else(|| {
            plan.list_candidates(context.delegations, self.overestimate_percent, context.now)
        });
        let (mut work_bytes, max_work_bytes) = (0, SLICE_BYTES * plan.pacer.count_due_slices());
        while work_bytes < max_work_bytes {
            let write_count = plan.get_step_writes();
            let has_room = write_count > 0 && plan.oversized_count < MAX_OVERSIZED_CHECKPOINTS;
            let Some(candidate) = candidates.pop().filter(|_| has_room) else {
                return plan.start_next_step();
            };
            (candidates.peek().and_then(|next| context.delegations.get(next.get_index())))
                .inspect(|delegation| delegation.prefetch_checkpoint_pages());
            let free_milliwrites = plan.packer.get_free_milliwrites(&budget, write_count);
            if candidate.milliwrites <= free_milliwrites {
                work_bytes += self.pack_checkpoint(context, plan, candidate);
            } else {
                candidates.retain(|other| other.milliwrites <= free_milliwrites);
            }
        }
        plan.pacer.finish_slice(plan.count_used_milliwrites(&budget), !candidates.is_empty());
        plan.candidates = Some(candidates);
        true
    }

    /// Snapshots a delegation into the plan's commit, if it fits. Returns the work in bytes.
    fn pack_checkpoint(
        &mut self,
        context: &mut CommitContext<'_>,
        plan: &mut Plan,
        candidate: Candidate,
    ) -> usize {
        let index = candidate.get_index();
        let Some(urgency) = context.delegations.schedule.get_due_urgency(index, context.now) else {
            return 0;
        };
        let (budget, delegation) = (context.delegations.get_budget(), &context.delegations[index]);
        let number = delegation.machine.get_number();
        let gate = delegation.get_gate().map(|gate| &context.gates[gate.into()]);
        let barrier = gate.and_then(Gate::find_barrier);
        // No commit waits for a standby that has stalled.
        let is_blocked = barrier.is_some() && gate.is_some_and(|gate| gate.is_stalled);
        if is_blocked {
            return 0;
        }
        let Delegation { committed, machine, assignment, .. } = delegation;
        let fence = (context.delegations.schedule.is_fence_alone(index, urgency))
            .then(|| committed.encode_fence(machine, assignment))
            .flatten();
        let is_fence = fence.is_some();
        let (mut checkpoint, state) = fence.unwrap_or_else(|| {
            let (checkpoint, state) = committed
                .encode_checkpoint(machine, |change| self.modeler.encode_delta(change, &budget));
            let program_status = delegation.to_program_status(context.delegations.clock);
            (Checkpoint { program_status, ..checkpoint }, state)
        });
        let work_bytes = CHECKPOINT_BYTES + if is_fence { 0 } else { delegation.get_value_bytes() };
        context.counters.modeled_checkpoints += u64::from(checkpoint.model.is_some());
        if context.delegations.schedule.is_ending(index) {
            checkpoint.ending.get_or_insert(delegation.move_ending.clone());
        }
        // A delegation has one final checkpoint, so those cost the ledger time but little memory.
        let is_final = checkpoint.ending.is_some();
        let copy_bytes = if is_final { MAX_CHECKPOINT_COPY_BYTES } else { context.copy_bytes };
        // A fence alone changes no record, and its demand has a fixed cost.
        let byte_count = if is_fence { 0 } else { delegation.count_copied_bytes() };
        let key_bytes = (checkpoint.key_changes.as_ref())
            .map_or(0, |changes| delegation.count_copied_key_bytes(changes));
        let size = CheckpointSize::new(
            &checkpoint,
            count_copy_milliwrites(&budget, (byte_count, key_bytes), copy_bytes),
        );
        let milliwrites = size.count_milliwrites(&budget);
        if !is_fence {
            context.delegations.schedule.set_cost(index, milliwrites);
        }
        let is_retry = self.commits.upload.has_expired(number);
        let key = IsolationKey {
            priority: urgency.into(),
            size: SizeClass::classify(milliwrites),
            is_suspect: checkpoint.delta.len() >= PACKET_BYTES && is_retry,
        };
        let must_isolate = plan.isolation_key.is_some_and(|last| {
            last.is_suspect != key.is_suspect
                || (last.priority == UploadPriority::Deadline)
                    != (key.priority == UploadPriority::Deadline)
                || (context.voters.transfers.uplink.is_slow()
                    && (last != key || key.has_own_commit()))
        });
        let max_bytes = context.voters.transfers.uplink.get_max_commit_bytes(is_retry);
        if must_isolate || plan.packer.is_oversized_with(&budget, size, max_bytes) {
            self.seal_commit(context, plan);
        }
        if plan.packer.count_writes_with(&budget, size) > plan.get_step_writes() {
            plan.oversized_count += 1;
            if !is_fence {
                let max_milliwrites = (budget.get_max_transaction_writes() - 1) * 1000;
                let schedule = &mut context.delegations.schedule;
                schedule.record_miss(index, candidate.milliwrites, max_milliwrites);
                if key.priority == UploadPriority::Deadline {
                    schedule.request_demand_report();
                }
            }
            return work_bytes;
        }
        if is_fence {
            context.delegations.schedule.start_fence(index, context.now);
        } else {
            let ending = checkpoint.ending.as_ref();
            context.delegations.start_checkpoint(index, urgency, ending, context.now);
        }
        plan.estimated_milliwrites += candidate.milliwrites;
        plan.isolation_key = Some(key);
        plan.has_large_checkpoint |= key.size == SizeClass::Large;
        let incarnation = context.delegations.get_incarnation(index);
        plan.packer.push_checkpoint(
            checkpoint,
            size,
            SentCheckpoint { number, incarnation, state },
        );
        barrier.inspect(|&barrier| plan.packer.add_barrier(barrier));
        if plan.packer.is_full(&budget, plan.pacer.get_commit_writes()) {
            self.seal_commit(context, plan);
        }
        work_bytes
    }

    fn seal_commit(&mut self, context: &mut CommitContext<'_>, plan: &mut Plan) {
        // The first commit of several checkpoints expires soon, so that a loss separates them. A
        // deadline leaves no time to repeat an upload that has expired.
        let assumes_slow_link = (plan.packer.states.len() == 1 && plan.has_large_checkpoint)
            || plan
                .isolation_key
                .is_some_and(|key| key.is_suspect || key.priority == UploadPriority::Deadline);
        let (uplink, byte_count) = (&context.voters.transfers.uplink, plan.packer.get_byte_count());
        let upload_time = match plan.is_renewal {
            true => Duration::ZERO,
            false => uplink.estimate_upload_time(byte_count, assumes_slow_link),
        };
        let Packer { checkpoints, states, mut barriers, copy_milliwrites, .. } =
            std::mem::take(&mut plan.packer);
        // The ledger infers a checkpoint's term from `reference_height`. One that was packed before
        // its delegation left would therefore be accepted if the delegation has returned since.
        let (mut checkpoints, states): (Vec<_>, Vec<_>) = (checkpoints.into_iter().zip(states))
            .filter(|(_, sent)| context.delegations.find_incarnation(sent.incarnation).is_some())
            .unzip();
        checkpoints.sort_by_cached_key(|checkpoint| checkpoint.delegation);
        barriers.retain(|barrier| !barrier.is_passed(context.gates));
        let &mut CommitContext { height: reference_height, is_draining, .. } = context;
        // A plan can outlast its block, and a commit that has expired would never be resolved.
        let target_height = plan.target_height.max(reference_height + 1);
        let factors = states.iter().map(|it| self.commits.upload.get_validity_factor(it.number));
        let validity_blocks = VALIDITY_BLOCKS
            + upload_time.div_duration_f64(BLOCK_TIME) as u64
            + context.voters.transfers.uplink.count_round_trip_blocks();
        let max_blocks =
            if states.len() > 1 { MAX_SHARED_VALIDITY_BLOCKS } else { MAX_COMMIT_VALIDITY_BLOCKS };
        let valid_until_height = (target_height + validity_blocks * factors.max().unwrap_or(1))
            .min((reference_height + max_blocks).max(target_height));
        // A renewal that a slow link has delayed still extends the lease.
        let min_blocks = if plan.is_renewal { MAX_LEASE_TTL_BLOCKS } else { 0 };
        let valid_until_height = valid_until_height.max(reference_height + min_blocks);
        plan.isolation_key = None;
        let is_large = std::mem::take(&mut plan.has_large_checkpoint);
        let class = UploadClass {
            priority: match plan.is_renewal {
                true => UploadPriority::Renewal,
                false => find_priority(&states, context.delegations).unwrap_or_default(),
            },
            size: if is_large { SizeClass::Large } else { SizeClass::Small },
        };
        let intake_limit = context.voters.transfers.loader.get_intake_limit();
        let commit_lag_ms = context.delegations.schedule.take_commit_lag_ms();
        let transaction = context.sign_commit(checkpoints, valid_until_height, commit_lag_ms);
        let write_count =
            context.delegations.get_budget().count_writes(transaction.get_footprint());
        let spent_writes = write_count.max(copy_milliwrites.div_ceil(1000));
        plan.write_count = plan.write_count.saturating_sub(spent_writes);
        plan.spent_write_count += spent_writes;
        context.counters.commit_writes += u64::from(write_count);
        context.counters.commit_bytes += transaction.encoding.len() as u64;
        let commit = SentCommit {
            encoded: transaction.into(),
            target_height,
            intake_limit,
            commit_lag_ms,
            class,
            renewal: Renewal { send_time: context.now, reference_height, is_draining },
            checkpoints: states,
            barriers,
        };
        self.commits.send_commit(context.voters, commit, context.now);
    }
}

/// A plan that starts at once misses for another reason, such as a slow ledger. A margin that grew
/// beyond `slack` meanwhile would add itself to the lag long after the recovery.
fn grow_margin(margin: Duration, slack: Duration) -> Duration {
    (margin + MARGIN_STEP).min(slack.clamp(MARGIN_STEP * 2, BLOCK_TIME / 2).max(margin))
}

#[test]
fn margin_grows_only_while_a_plan_could_start_earlier() {
    let grow_repeatedly = |slack_ms| {
        let slack = Duration::from_millis(slack_ms);
        (0..20).fold(Duration::ZERO, |margin, _| grow_margin(margin, slack)).as_millis()
    };
    assert_eq!([0, 90, 300].map(grow_repeatedly), [40, 90, 200]);
}
