//! One term of leadership: the timing of blocks, and the requests that wait for them.
//!
//! The executors' self-fence depends on two invariants: a transaction arrives before the seal time
//! of its block, and seal times are at least `BLOCK_TIME` apart, also across leaders.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{Entry, Term};
use leasehold_ledger_state::{ReadSet, State};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::revoke_budget::{MAX_BLOCK_TIME, SLOW_PUBLICATION_TIME, TAKEOVER_TIME};
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{
    Error, Height, NodeIndex, PrincipalId, SignedTransaction, Time, TransactionId, TransactionKind,
    WriteCredit,
};

use crate::builder::{Allotment, Builder, CpuClock, OPEN_DURATION, OpenBlock, Outcome};
use crate::execution_timer::ExecutionTimer;
use crate::prefetch::{Announcement, Prefetch, create_prefetches};
use crate::prefetch_queue::PrefetchQueue;
use crate::{BlockRecord, Class, Command, Output, PerClass, Requester, View};

/// After a commit, the least time for the executors to report their demand.
const MIN_REPORT_DURATION: Duration = Duration::from_millis(20);
/// An executor that has had thousands of checkpoints committed takes longer.
const MAX_REPORT_DURATION: Duration = Duration::from_millis(80);
/// After a slow commit, the seal waits until the executors have had their credits for this long.
const MIN_CREDIT_DURATION: Duration = Duration::from_millis(50);
/// The part of a credit's time that covers decoding, signature checks and scheduling delays.
const CREDIT_MARGIN: Duration = Duration::from_millis(10);
/// The least time from a commit until the first credited commits of the next block arrive.
const FIRST_COMMIT_DELAY: Duration = Duration::from_millis(50);
/// The seal waits, for at most `MAX_SEAL_DELAY`, while the queued commits would take longer than this.
const MAX_SEAL_DURATION: Duration = Duration::from_millis(40);
const MAX_SEAL_DELAY: Duration = Duration::from_millis(100);
/// Separates the steps that drive hand-backs while a block is slow.
const HAND_BACK_PERIOD: Duration = Duration::from_millis(50);
/// Bounds the memory that repeated submissions of one transaction take.
const MAX_WAITERS: usize = 8;

/// What one call of `Sequencer::handle_timeout` did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Open,
    SendCredits,
    ApplyCommits,
    Seal,
    DriveHandBacks,
}

enum Phase {
    /// All blocks were published at this time.
    Idle(Time),
    /// After a slow block or an election, the next one opens at this time, because the executor of a revoked
    /// delegation may only now have learned of its promotion or of its last commit.
    Postponed(Time),
    /// The credits are sent in a step of their own, because opening takes time, which their
    /// deadlines must not include.
    Crediting(OpenBlock, Vec<Allotment>),
    Open(OpenBlock),
    /// The results are withheld until the block commits, which makes refusals linearizable.
    Proposed {
        data: Bytes,
        block: Arc<BlockRecord>,
        outcomes: Vec<Outcome>,
    },
}

struct Waiter {
    requester: Requester,
    /// An executor learns of success from its feed.
    needs_receipt: bool,
}

pub(crate) struct Leader {
    term: Term,
    builder: Builder,
    phase: Phase,
    /// The earliest time for the next seal.
    seal_time: Time,
    /// From this time on the proposed block is slow, and the next `Step::DriveHandBacks` is due.
    hand_back_time: Time,
    /// When the last block opened, if its publication was slow, or when the term began.
    slow_open_time: Option<Time>,
    open_time: Time,
    /// The open block may be able to take a queued commit.
    has_new_commits: bool,
    execution_timer: ExecutionTimer,
    announcement: Announcement,
    prefetches: PrefetchQueue,
    /// Has every transaction that is queued, or executed in a block that has not committed.
    waiters: BTreeMap<TransactionId, Vec<Waiter>>,
}

impl Leader {
    /// The previous leader sealed its last block before `now`.
    pub fn new(now: Time, term: Term, view: &View, read_cpu_clock: CpuClock) -> Self {
        let seal_time = now + BLOCK_TIME;
        let mut builder = Builder::new(view, read_cpu_clock);
        builder.record_publication(now, &view.state);
        Self {
            term,
            builder,
            phase: Phase::Idle(now),
            seal_time,
            hand_back_time: Time::MAX,
            slow_open_time: Some(now),
            open_time: now,
            has_new_commits: false,
            execution_timer: ExecutionTimer::default(),
            announcement: Announcement::default(),
            prefetches: PrefetchQueue::default(),
            waiters: BTreeMap::new(),
        }
    }

    pub fn get_queued_writes(&self) -> PerClass<u32> {
        self.builder.get_queued_writes()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        match self.phase {
            Phase::Idle(publication_time) => Some(self.compute_open_time(publication_time)),
            Phase::Crediting(..) => Some(Time::ZERO),
            Phase::Open(_) if self.has_new_commits => Some(Time::ZERO),
            Phase::Open(_) => Some(self.seal_time),
            Phase::Postponed(open_time) => Some(open_time.min(self.hand_back_time)),
            Phase::Proposed { .. } => self.builder.has_hand_backs().then_some(self.hand_back_time),
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle(_) | Phase::Postponed(_))
    }

    pub fn handle_command(
        &mut self,
        now: Time,
        state: &State,
        command: Command,
        outputs: &mut VecDeque<Output>,
    ) {
        // An executor repeats a datagram although it receives nothing, so a copy is no sign of life.
        if let Command::Commit { requester, transaction, .. } = &command
            && requester.request == Requester::DATAGRAM.request
            && self.waiters.contains_key(&transaction.id)
        {
            return;
        }
        self.builder.observe_command(now, state, &command);
        match command {
            Command::Submit { requester, principal, transaction } => {
                let waiter = Waiter { requester, needs_receipt: true };
                if self.add_waiter(transaction.id, waiter, outputs) {
                    self.enqueue_transaction(now, state, principal, transaction, outputs);
                }
            }
            Command::Commit { requester, lease, transaction, is_renewal, .. } => {
                self.has_new_commits = true;
                let id = transaction.id;
                if self.add_waiter(id, Waiter { requester, needs_receipt: false }, outputs) {
                    let reads = state.list_reads([&transaction]);
                    match self.builder.enqueue_commit(lease, transaction, is_renewal) {
                        // A commit does not wait for its prefetches.
                        Ok(()) => {
                            outputs.extend(create_prefetches(&reads));
                            self.announce_reads(&reads, outputs);
                        }
                        Err(error) => self.release_outcomes(vec![(id, Err(error))], outputs),
                    }
                }
            }
            Command::Upload { .. } | Command::Confirm { .. } | Command::LimitSegments => {}
            Command::Demand { connection, lease, demand } => {
                outputs.extend(self.builder.repeat_reports(lease, connection));
                self.builder.record_demand(now, lease, connection, demand);
            }
            Command::ReportUnreachable { lease, number } => {
                outputs.extend(self.builder.pass_on_reports([(lease, vec![number])]));
            }
            Command::ReportStall { lease, numbers } => {
                let response = LedgerResponse::ReportedStalled(numbers);
                outputs.extend(self.builder.address_responses([(lease, response)]));
            }
            Command::Detach { connection, lease } => self.builder.cancel_demand(lease, connection),
        }
    }

    fn enqueue_transaction(
        &mut self,
        now: Time,
        state: &State,
        principal: PrincipalId,
        transaction: SignedTransaction,
        outputs: &mut VecDeque<Output>,
    ) {
        let kind = transaction.transaction.body.get_kind();
        let flow = (Class::classify(kind, transaction.get_footprint()), principal);
        let (reads, ticket) =
            (state.list_reads([&transaction]), self.prefetches.create_ticket(flow));
        let handle = ticket.create_handle();
        let refused = self.builder.enqueue_transaction(now, state, principal, transaction, ticket);
        // A refusal has dropped the ticket.
        if handle.strong_count() > 0 {
            let prefetches = self.prefetches.add_reads(now, flow, &handle, &reads);
            self.start_prefetches(prefetches, outputs);
        }
        self.release_outcomes(refused, outputs);
    }

    pub fn get_prefetch_deadline(&self) -> Option<Time> {
        self.prefetches.get_deadline()
    }

    pub fn poll_prefetches(&mut self, now: Time, outputs: &mut VecDeque<Output>) {
        let prefetches = self.prefetches.poll_prefetches(now);
        self.start_prefetches(prefetches, outputs);
    }

    /// The other nodes learn of each only now, so they read at the same pace.
    fn start_prefetches(&mut self, prefetches: Vec<Prefetch>, outputs: &mut VecDeque<Output>) {
        for prefetch in prefetches {
            prefetch.get_reads().inspect(|reads| self.announce_reads(reads, outputs));
            outputs.push_back(Output::Prefetch(prefetch));
        }
    }

    fn announce_reads(&mut self, reads: &ReadSet, outputs: &mut VecDeque<Output>) {
        self.announcement.add_reads(reads);
        if self.announcement.is_large() && !matches!(self.phase, Phase::Proposed { .. }) {
            outputs.extend(self.announcement.take_output());
        }
    }

    /// Takes one step, if the deadline has passed. `state` is the published state.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        unix_ms: u64,
        state: &State,
        outputs: &mut VecDeque<Output>,
    ) -> Option<Step> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.execution_timer.finish_step(now);
        outputs.extend(self.announcement.take_output());
        let step;
        (step, self.phase) = match mem::replace(&mut self.phase, Phase::Idle(now)) {
            Phase::Idle(_) if let Some(open_time) = self.take_postponement(now, state) => {
                self.drive_hand_backs(now, state, outputs);
                (Step::DriveHandBacks, Phase::Postponed(open_time))
            }
            phase @ Phase::Postponed(open_time) if now < open_time => {
                self.drive_hand_backs(now, state, outputs);
                (Step::DriveHandBacks, phase)
            }
            Phase::Idle(ready_time) | Phase::Postponed(ready_time) => {
                self.open_time = now;
                // It does not start at `now`, because a block with fewer commits opens later.
                let duration = self.seal_time - (ready_time + FIRST_COMMIT_DELAY);
                let executable_writes =
                    self.execution_timer.estimate_write_count(duration.max(MIN_CREDIT_DURATION));
                let (block, credits) =
                    self.builder.open_block(now, self.seal_time, executable_writes, state);
                self.has_new_commits = self.builder.get_queued_writes()[Class::Periodic] > 0;
                outputs.extend(self.builder.request_late_handovers(now, state));
                (Step::Open, Phase::Crediting(block, credits))
            }
            Phase::Crediting(block, credits) => {
                self.seal_time = self.seal_time.max(self.delay_step(now, MIN_CREDIT_DURATION));
                self.send_credits(now, state.get_height() + 1, credits, outputs);
                (Step::SendCredits, Phase::Open(block))
            }
            Phase::Open(mut block) if now < self.seal_time || self.is_seal_postponed(now) => {
                // A step that is still running at the seal time would stretch the block time.
                let max_writes = match self.is_seal_postponed(now) {
                    true => u32::MAX,
                    false => self.execution_timer.estimate_write_count(self.seal_time - now),
                };
                let remaining_writes = block.get_remaining_writes();
                self.has_new_commits = self.builder.apply_early_commits(&mut block, max_writes);
                if self.has_new_commits {
                    let write_count = remaining_writes - block.get_remaining_writes();
                    self.execution_timer.start_step(now, write_count);
                }
                let preview = block.take_preview(state.get_hash());
                outputs.extend(preview.map(|preview| Output::Preview(preview.encode())));
                (Step::ApplyCommits, Phase::Open(block))
            }
            Phase::Open(block) => {
                (self.seal_time, self.hand_back_time) =
                    (now + BLOCK_TIME, now + SLOW_PUBLICATION_TIME);
                let (data, block, outcomes) =
                    self.builder.seal_block(now, unix_ms, state.get_hash(), block);
                let commits =
                    block.transactions.iter().filter(|it| it.kind == TransactionKind::Commit);
                self.execution_timer.finish_block(commits.map(|it| it.charge.write_count).sum());
                outputs.push_back(Output::Propose { term: self.term, data: data.clone() });
                (Step::Seal, Phase::Proposed { data, block: Arc::new(block), outcomes })
            }
            Phase::Proposed { data, block, outcomes } => {
                self.drive_hand_backs(now, block.effects.get_state(), outputs);
                (Step::DriveHandBacks, Phase::Proposed { data, block, outcomes })
            }
        };
        Some(step)
    }

    fn drive_hand_backs(&mut self, now: Time, state: &State, outputs: &mut VecDeque<Output>) {
        self.hand_back_time = now + HAND_BACK_PERIOD;
        outputs.extend(self.builder.drive_hand_backs(now, state));
    }

    /// Returns the time for `Phase::Postponed`. It keeps the openings within P4's assumption.
    fn take_postponement(&mut self, now: Time, state: &State) -> Option<Time> {
        let open_time = (self.slow_open_time.take()? + MAX_BLOCK_TIME).min(now + TAKEOVER_TIME);
        (open_time > now && self.builder.plan_postponement(now, open_time, state))
            .then_some(open_time)
    }

    /// Returns the executed block, if `entry` is this leader's proposal.
    pub fn find_proposal(&self, entry: &Entry) -> Option<Arc<BlockRecord>> {
        let Phase::Proposed { data, block, .. } = &self.phase else { return None };
        (entry.position.term == self.term && entry.data.len() == data.len()).then(|| block.clone())
    }

    /// Answers the requests of the proposed block, once `state` includes it.
    pub fn handle_published(&mut self, now: Time, state: &State, outputs: &mut VecDeque<Output>) {
        if let Phase::Proposed { block, outcomes, .. } = &mut self.phase
            && block.height <= state.get_height()
        {
            let outcomes = mem::take(outcomes);
            let is_slow = now >= self.seal_time - BLOCK_TIME + SLOW_PUBLICATION_TIME;
            (self.phase, self.slow_open_time) =
                (Phase::Idle(now), is_slow.then_some(self.open_time));
            self.builder.record_publication(now, state);
            self.release_outcomes(outcomes, outputs);
            self.prefetches.remove_idle_flows();
            self.announce_reads(&ReadSet::default(), outputs);
        }
    }

    /// Answers every waiting request. Only those in the proposed block may still take effect.
    pub fn step_down(mut self, leader: Option<NodeIndex>, outputs: &mut VecDeque<Output>) {
        if let Phase::Proposed { outcomes, .. } = &self.phase {
            let included = outcomes.iter().filter(|(_, result)| result.is_ok());
            for waiter in included.filter_map(|(id, _)| self.waiters.remove(id)).flatten() {
                outputs.push_back(report_undecided(waiter.requester, leader));
            }
        }
        for waiter in self.waiters.into_values().flatten() {
            outputs.push_back(refuse_request(waiter.requester, Error::NotLeader { leader }));
        }
    }

    /// What the seal executes, the followers execute only afterwards, and both times are missing
    /// from the next credits. Their commits would then be late too, and so on without end.
    fn is_seal_postponed(&self, now: Time) -> bool {
        let max_writes = self.execution_timer.estimate_write_count(MAX_SEAL_DURATION);
        self.has_new_commits
            && now < self.seal_time + MAX_SEAL_DELAY
            && self.builder.get_queued_writes()[Class::Periodic] > max_writes
    }

    fn send_credits(
        &self,
        now: Time,
        height: Height,
        credits: Vec<Allotment>,
        outputs: &mut VecDeque<Output>,
    ) {
        let duration = self.seal_time - CREDIT_MARGIN - now;
        let execution_time = self.execution_timer.estimate_block_duration();
        tracing::debug!(
            duration_ms = duration.as_millis(),
            execution_ms = execution_time.as_millis(),
            "sent credits"
        );
        let max_stagger = execution_time.min(duration.saturating_sub(MIN_CREDIT_DURATION));
        let credit_count = credits.len() as u32;
        for (index, Allotment { connection, write_count, large_write_count }) in (0..).zip(credits)
        {
            // A credit of few writes cannot be spread, so the deadlines of those are spread instead.
            let stagger = max_stagger * index / credit_count / write_count.max(1);
            let response = LedgerResponse::WriteCredit(WriteCredit {
                height,
                write_count,
                large_write_count,
                deadline_in_us: (duration - stagger).as_micros() as u32,
                execution_time_us: execution_time.as_micros() as u32,
            });
            outputs.push_back(Output::Respond { connection, response });
        }
    }

    /// A block opens once the demand is known, and early enough to encode and execute the credited
    /// commits. Opening earlier would leave less room for the transactions that arrive meanwhile.
    fn compute_open_time(&self, publication_time: Time) -> Time {
        let (open_duration, report_duration) = match self.builder.get_lead_time() {
            Some(lead_time) => {
                let lead_time =
                    lead_time.max(self.execution_timer.estimate_block_duration() + CREDIT_MARGIN);
                (OPEN_DURATION.max(lead_time + CREDIT_MARGIN), MIN_REPORT_DURATION)
            }
            None => (OPEN_DURATION, MAX_REPORT_DURATION),
        };
        (self.seal_time - open_duration).max(self.delay_step(publication_time, report_duration))
    }

    /// Waiting for the executors only delays the block if their answers miss it anyway.
    fn delay_step(&self, now: Time, delay: Duration) -> Time {
        if self.builder.are_commits_late() { now } else { now + delay }
    }

    /// Returns whether the transaction is new. A duplicate shares the first copy's result.
    fn add_waiter(
        &mut self,
        id: TransactionId,
        waiter: Waiter,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        let waiters = self.waiters.entry(id).or_default();
        if waiters.len() == MAX_WAITERS {
            // The first copy is kept: anyone who has seen a transaction can repeat it.
            outputs.push_back(report_undecided(waiters.remove(1).requester, None));
        }
        waiters.push(waiter);
        waiters.len() == 1
    }

    fn release_outcomes(&mut self, outcomes: Vec<Outcome>, outputs: &mut VecDeque<Output>) {
        for (id, result) in outcomes {
            for Waiter { requester, needs_receipt } in self.waiters.remove(&id).unwrap_or_default()
            {
                match &result {
                    Err(error) => outputs.push_back(refuse_request(requester, error.clone())),
                    Ok(receipt) if needs_receipt => outputs.push_back(Output::Respond {
                        connection: requester.connection,
                        response: LedgerResponse::Receipt {
                            id: requester.request,
                            receipt: receipt.clone(),
                        },
                    }),
                    Ok(_) => {}
                }
            }
        }
    }
}

pub(crate) fn refuse_request(requester: Requester, error: Error) -> Output {
    Output::Respond { connection: requester.connection, response: requester.refuse(error) }
}

pub(crate) fn report_undecided(requester: Requester, leader: Option<NodeIndex>) -> Output {
    let response = LedgerResponse::Undecided { id: requester.request, leader };
    Output::Respond { connection: requester.connection, response }
}
