//! Chooses what goes into each block.
//!
//! A block is built in steps. `open_block` executes the queued transactions within their
//! classes' shares, and turns the rest of the budget into credits. Failures are thus known before
//! the credits are sized, and waste nothing. Late commits only reserve their room then.
//! They and the credited commits are executed in small steps, which the followers repeat meanwhile.
//! `seal_block` adds expiries, failovers, renewals and the last commits, and fills what is left with the transactions that arrived in between.

mod commit_queue;
mod expiries;
mod fair_queue;
mod hand_backs;
mod leases;
mod revoke_timer;
mod shares;
mod work_meter;
mod write_credits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use commit_queue::{CommitKind, CommitQueue, QueuedCommit};
use expiries::ExpiryPolicy;
use fair_queue::FairQueue;
use hand_backs::HandBacks;
use leasehold_ledger_state::{PendingBlock, State};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{
    Block, Body, Demand, Error, LeaseId, Parameters, Part, PrincipalId, Receipt, SignedTransaction,
    StateHash, Time, TransactionId, TransactionKind,
};
pub use work_meter::CpuClock;
pub(crate) use work_meter::FlowId;
use work_meter::{QueuedTransaction, WorkMeter};
pub(crate) use write_credits::Allotment;
use write_credits::WriteCredits;

use crate::prefetch::Ticket;
use crate::preview::{Preview, compute_preview_allowance};
use crate::{BlockRecord, Class, Command, ConnectionId, PerClass, View};

/// The usual time from opening a block until its seal. It covers the execution of the queued
/// transactions, a round trip between sites, and the encoding of a whole block by one executor.
pub(crate) const OPEN_DURATION: Duration = Duration::from_millis(160);
/// Existing delegations end over minutes, so admission does not reopen sooner.
const ADMISSION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The weight of the latest block in `Builder::average_writes`.
const AVERAGE_GAIN: f64 = 0.125;
/// The weight of the latest block in `Builder::average_late_writes`.
const LATE_AVERAGE_GAIN: f64 = 0.25;
/// Lateness comes in bursts, which its average underestimates.
const OVERCOMMIT_FACTOR: f64 = 2.0;
/// The part of a round of checkpoints that gets credit however slow its execution is.
const MIN_ROUND_PERCENT: u64 = 67;

/// The result of a transaction that left its queue. A failed one is not in the block.
pub(crate) type Outcome = (TransactionId, Result<Receipt, Error>);

/// How many writes a class may use now.
#[derive(Clone, Copy, Debug)]
struct Allowance {
    write_count: u32,
    /// Whether a later item may overtake one that does not fit. Within a guaranteed share none
    /// may, so that the deficit grows until the large item fits.
    may_skip: bool,
}

pub(crate) struct OpenBlock {
    pending: PendingBlock,
    pub outcomes: Vec<Outcome>,
    /// Writes that are set aside for credits, expiries and expected arrivals.
    reserved_writes: u32,
    /// The part of `reserved_writes` for renewals that had not arrived at the opening.
    due_renewal_writes: u32,
    /// The writes that commits may still get beyond the guaranteed shares: see `limit_commit_writes`.
    executable_writes: u32,
    /// Whether executors' demand is served with credits. After the deadline only commits count.
    grants_credits: bool,
    /// The leases that have used their one renewal without credit.
    renewed_leases: BTreeSet<LeaseId>,
    /// The writes of each lease's credit that its commits in the block have used.
    spent_credits: BTreeMap<LeaseId, u32>,
    /// False if an expiry is due, whose reassignments precede the commits.
    takes_early_commits: bool,
    /// The block gets previews while `commit_bytes` is less.
    preview_allowance: usize,
    commit_bytes: usize,
    /// The commits with checkpoints, and how many writes bundles have saved on them.
    commit_count: u32,
    saved_writes: u32,
    previewed_count: usize,
    reassigned_writes: u32,
    queued_writes: PerClass<u32>,
}

impl OpenBlock {
    fn get_free_writes(&self) -> u32 {
        self.pending.get_remaining_writes().saturating_sub(self.reserved_writes)
    }

    pub fn get_remaining_writes(&self) -> u32 {
        self.pending.get_remaining_writes()
    }

    fn allow_free_writes(&self) -> Allowance {
        Allowance { write_count: self.get_free_writes(), may_skip: true }
    }

    /// Returns the transactions since the last preview, if the block is worth previews.
    pub fn take_preview(&mut self, parent_hash: StateHash) -> Option<Preview> {
        let first_index = self.previewed_count;
        let transactions = self.pending.get_transactions()[first_index..].to_vec();
        if transactions.is_empty() || self.commit_bytes >= self.preview_allowance {
            return None;
        }
        self.previewed_count += transactions.len();
        Some(Preview::Transactions { parent_hash, first_index: first_index as u32, transactions })
    }

    /// Returns the writes used.
    fn apply_commits(&mut self, commits: &[QueuedCommit]) -> u32 {
        let remaining_writes = self.pending.get_remaining_writes();
        let transactions: Vec<_> = commits.iter().map(|commit| &commit.transaction).collect();
        for signed in &transactions {
            if let Body::Commit(commit) = &signed.transaction.body {
                self.preview_allowance +=
                    commit.checkpoints.iter().map(compute_preview_allowance).sum::<usize>();
                self.commit_bytes += signed.encoding.len();
            }
        }
        let results = self.pending.apply_transactions(&transactions);
        let used_writes = remaining_writes - self.pending.get_remaining_writes();
        let mut unbundled_writes = 0;
        for (commit, result) in commits.iter().zip(results) {
            if result.is_ok() && commit.kind == CommitKind::Checkpoints {
                self.commit_count += 1;
                unbundled_writes += commit.write_count;
            }
            self.outcomes.push((commit.transaction.id, result));
        }
        self.saved_writes += unbundled_writes.saturating_sub(used_writes);
        used_writes
    }
}

/// Lives for one term of leadership.
///
/// Its files share the open block, because leases and classes spend the same budget.
pub(crate) struct Builder {
    parameters: Parameters,
    /// Has the classes whose transactions clients submit.
    queues: BTreeMap<Class, FairQueue<QueuedTransaction>>,
    commits: CommitQueue,
    credits: WriteCredits,
    meter: WorkMeter,
    /// The guaranteed writes that each class has not used, while it has had a backlog.
    deficits: PerClass<u32>,
    /// A moving average of the writes per block that each of `queues` supplied.
    average_writes: PerClass<f64>,
    /// The writes of the commits that arrived in time for the last seal, and did not fit.
    backlog_writes: u32,
    /// A moving average of the writes per block of the commits that missed their seal.
    average_late_writes: f64,
    expiries: ExpiryPolicy,
    hand_backs: HandBacks,
}

impl Builder {
    pub fn new(view: &View, read_cpu_clock: CpuClock) -> Self {
        let parameters = *view.state.get_parameters();
        let block_writes = parameters.budget.get_block_writes();
        let classes = [Class::Control, Class::Resume, Class::Join, Class::Delegate, Class::Direct];
        Self {
            parameters,
            queues: classes.map(|class| (class, FairQueue::new(block_writes))).into(),
            commits: CommitQueue::new(block_writes),
            credits: WriteCredits::default(),
            meter: WorkMeter::new(read_cpu_clock),
            deficits: PerClass::default(),
            average_writes: PerClass::default(),
            backlog_writes: 0,
            average_late_writes: 0.0,
            expiries: ExpiryPolicy::new(view.liveness.clone()),
            hand_backs: HandBacks::default(),
        }
    }

    pub fn get_queued_writes(&self) -> PerClass<u32> {
        let mut writes = PerClass::default();
        self.queues.iter().for_each(|(class, queue)| writes[*class] = queue.get_write_count());
        writes[Class::Periodic] = self.commits.get_write_count();
        writes
    }

    pub fn get_lead_time(&self) -> Option<Duration> {
        self.credits.get_lead_time()
    }

    /// Whether the commits that missed recent seals filled more than half of each block.
    pub fn are_commits_late(&self) -> bool {
        self.average_late_writes * 2.0 > f64::from(self.parameters.budget.get_block_writes())
    }

    /// Returns the transactions that are refused: perhaps this one, or others that it displaces.
    pub fn enqueue_transaction(
        &mut self,
        now: Time,
        state: &State,
        principal: PrincipalId,
        transaction: SignedTransaction,
        ticket: Ticket,
    ) -> Vec<Outcome> {
        let (body, footprint) = (&transaction.transaction.body, transaction.get_footprint());
        // The names come last, because their lookup can read the record store.
        if !body.get_delegates().is_empty()
            && let Err(error) = self.check_admission()
            && body.get_delegates().iter().any(|request| !state.has_name(principal, &request.name))
        {
            return vec![(transaction.id, Err(error))];
        }
        let class = Class::classify(body.get_kind(), footprint);
        let Some(queue) = self.queues.get_mut(&class) else {
            let message =
                format!("a client cannot submit a {} transaction", body.get_kind().get_name());
            return vec![(transaction.id, Err(Error::Invalid(message)))];
        };
        let write_count = self.parameters.budget.count_writes(footprint);
        let id = transaction.id;
        let is_revoke =
            matches!(body.get_kind(), TransactionKind::Revoke | TransactionKind::ReportUnreachable);
        let revoke = is_revoke.then(|| body.clone());
        let queued = QueuedTransaction { signed: transaction, ticket };
        let rejected = queue.push_item(now, principal, write_count, queued);
        if let Some(body) =
            revoke.filter(|_| rejected.iter().all(|other| other.item.signed.id != id))
        {
            self.hand_backs.record_submission(principal, &body);
        }
        rejected
            .into_iter()
            .map(|rejected| {
                let reason = format!("the queue of the {} class is full", class.get_name());
                let retry_after_ms = rejected.retry_delay.as_millis() as u32;
                (rejected.item.signed.id, Err(Error::Overloaded { reason, retry_after_ms }))
            })
            .collect()
    }

    pub fn enqueue_commit(
        &mut self,
        lease: LeaseId,
        transaction: SignedTransaction,
        is_renewal: bool,
    ) -> Result<(), Error> {
        let part = Part::from(&transaction);
        let write_count = self.parameters.budget.count_writes(part.footprint);
        let kind = match transaction.transaction.body {
            Body::Reconfigure { .. } => CommitKind::Reconfiguration,
            _ if is_renewal && write_count == 1 => CommitKind::Renewal,
            _ => CommitKind::Checkpoints,
        };
        if kind != CommitKind::Reconfiguration {
            self.credits.record_commit(lease);
        }
        self.commits.push_commit(QueuedCommit {
            lease,
            part,
            write_count,
            kind,
            transaction,
            is_admitted: false,
        })
    }

    pub fn record_demand(
        &mut self,
        now: Time,
        lease: LeaseId,
        connection: ConnectionId,
        demand: Demand,
    ) {
        self.hand_backs.record_demand(lease, &demand);
        self.credits.record_demand(now, lease, connection, demand);
    }

    pub fn observe_command(&mut self, now: Time, state: &State, command: &Command) {
        self.expiries.observe_command(now, state, command);
    }

    pub fn cancel_demand(&mut self, lease: LeaseId, connection: ConnectionId) {
        self.credits.remove_account(lease, connection);
    }

    /// Starts the block after `state`. Also returns the executors' credits. `executable_writes` of
    /// commits can be executed until `seal_time`.
    pub fn open_block(
        &mut self,
        now: Time,
        seal_time: Time,
        executable_writes: u32,
        state: &State,
    ) -> (OpenBlock, Vec<Allotment>) {
        self.expiries.begin_block(now, state);
        let pending = state.begin_block();
        let expiry_count = self.expiries.list_due_expiries(pending.get_state()).len() as u32;
        let mut block = OpenBlock {
            pending,
            outcomes: Vec::new(),
            reserved_writes: expiry_count,
            due_renewal_writes: 0,
            executable_writes: 0,
            grants_credits: true,
            renewed_leases: BTreeSet::new(),
            spent_credits: BTreeMap::new(),
            takes_early_commits: expiry_count == 0,
            preview_allowance: 0,
            commit_bytes: 0,
            commit_count: 0,
            saved_writes: 0,
            previewed_count: 0,
            reassigned_writes: 0,
            queued_writes: PerClass::default(),
        };
        self.queues.values_mut().for_each(FairQueue::reset_failures);
        self.meter.begin_block(state);
        self.credits.begin_block(now, |lease| state.find_lease(lease).is_some());
        block.executable_writes = self.limit_commit_writes(executable_writes);
        self.apply_final_checkpoints(&mut block);
        self.apply_reconfigurations(&mut block);
        let renewal_writes = self.apply_renewals(&mut block) + self.reserve_renewals(&mut block);
        self.apply_reassignments(&mut block);
        let late_writes = self.commits.get_write_count().saturating_sub(self.backlog_writes);
        self.add_guaranteed_shares(renewal_writes);
        self.serve_guaranteed_shares(now, &mut block);
        self.reserve_expected_arrivals(&mut block, seal_time - now);
        self.serve_surplus(now, &mut block);
        self.trim_deficits(now);
        self.overcommit_credits(now, &mut block, late_writes);
        // The other half of the spare writes is for a burst of transactions before the seal.
        let spare_writes = (block.get_free_writes() / 2).min(block.executable_writes);
        let credits = self.credits.issue_credits(state.get_height() + 1, spare_writes);
        let block_writes = self.parameters.budget.get_block_writes();
        self.hand_backs.begin_block(block_writes, |lease| self.credits.get_reserved_credit(lease));
        (block, credits)
    }

    /// Returns the block's encoding, its record, and the results of all executed transactions.
    pub fn seal_block(
        &mut self,
        now: Time,
        sealed_unix_ms: u64,
        parent_hash: StateHash,
        mut block: OpenBlock,
    ) -> (bytes::Bytes, BlockRecord, Vec<Outcome>) {
        (block.reserved_writes, block.grants_credits) = (0, false);
        self.apply_expiries(&mut block);
        self.apply_reconfigurations(&mut block);
        self.apply_renewals(&mut block);
        self.apply_reassignments(&mut block);
        self.expire_reservations(&mut block);
        let allowance = block.allow_free_writes();
        self.apply_credited_commits(&mut block, allowance, |_| true);
        self.commits.cancel_admissions();
        self.serve_guaranteed_shares(now, &mut block);
        self.serve_surplus(now, &mut block);
        // A registration can have expired its predecessor.
        self.apply_reassignments(&mut block);
        for (class, queue) in &self.queues {
            let average = &mut self.average_writes[*class];
            *average += AVERAGE_GAIN * (f64::from(block.queued_writes[*class]) - *average);
            if queue.get_write_count() == 0 {
                self.deficits[*class] = 0;
            }
        }
        self.expiries.record_seal(now, block.pending.get_state());
        self.hand_backs.record_seal(block.pending.get_state());
        self.credits.record_savings(block.saved_writes, block.commit_count);
        self.backlog_writes = self.commits.get_write_count();
        let (unused_writes, backlog_writes) = (block.get_free_writes(), self.backlog_writes);
        tracing::debug!(unused_writes, backlog_writes, "sealed a block");
        let (_, contents, effects) = block.pending.finish(sealed_unix_ms);
        let contents = Block { parent_hash: Some(parent_hash), ..contents };
        (contents.encode(), BlockRecord::new(contents, effects), block.outcomes)
    }

    /// Returns the writes of new credits that the nodes can execute without delaying the block.
    ///
    /// A delayed block shortens the next credits, and so delays the next block too. That costs every
    /// request more than a skipped block costs a few delegations. Most of a round always gets credit,
    /// so the limit makes no delegation skip twice, and never lengthens a round of several blocks.
    /// See `journal/execution-limit.md`.
    fn limit_commit_writes(&self, executable_writes: u32) -> u32 {
        let min_writes = self.credits.get_round_writes().saturating_mul(MIN_ROUND_PERCENT) / 100;
        match u32::try_from(min_writes) {
            Ok(min_writes) if !self.are_commits_late() => {
                executable_writes.saturating_sub(self.commits.get_write_count()).max(min_writes)
            }
            _ => u32::MAX,
        }
    }

    /// Late commits take the room of the next block's credits, and if those are late too, that room
    /// stays empty: blocks would alternate between full and empty. So while commits are late, the
    /// credits exceed the room, by at most what one block can take. See `journal/late-commits.md`.
    fn overcommit_credits(&mut self, now: Time, block: &mut OpenBlock, late_writes: u32) {
        let average = &mut self.average_late_writes;
        *average += LATE_AVERAGE_GAIN * (f64::from(late_writes) - *average);
        let other_writes: u32 = self.queues.keys().map(|class| block.queued_writes[*class]).sum();
        let max_writes = self.parameters.budget.get_block_writes() - other_writes;
        let write_count = ((OVERCOMMIT_FACTOR * *average) as u32)
            .max(late_writes)
            .min(max_writes)
            .saturating_sub(self.commits.count_unadmitted_writes())
            .min(block.executable_writes);
        block.executable_writes -= write_count;
        tracing::debug!(late_writes, overcommitted_writes = write_count, "opened a block");
        self.credits.overcommit(now, write_count);
    }

    fn get_guaranteed_writes(&self, class: Class) -> u32 {
        class.get_guaranteed_writes(self.parameters.budget.get_block_writes())
    }

    /// Refuses a new delegation if one round of checkpoints already takes too long.
    fn check_admission(&self) -> Result<(), Error> {
        let other_writes: f64 = (self.queues.keys())
            .map(|class| self.average_writes[*class].min(self.get_guaranteed_writes(*class).into()))
            .sum();
        let block_writes = f64::from(self.parameters.budget.get_block_writes()) - other_writes;
        let round_s =
            self.credits.get_round_writes() as f64 / block_writes * BLOCK_TIME.as_secs_f64();
        let limit_s = self.parameters.max_checkpoint_interval_s;
        if round_s <= f64::from(limit_s) {
            return Ok(());
        }
        Err(Error::Overloaded {
            reason: format!(
                "one round of checkpoints takes {round_s:.1} s, and max_checkpoint_interval_s is {limit_s}"
            ),
            retry_after_ms: ADMISSION_RETRY_DELAY.as_millis() as u32,
        })
    }
}
