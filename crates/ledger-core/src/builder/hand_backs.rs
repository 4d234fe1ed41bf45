//! Drives the hand-back of revoked delegations while a slow block is unpublished.
//!
//! A revoke reaches the feed up to two blocks after its arrival, and each credit and promotion takes
//! more. So the leader tells the primary at once, advances the credit for its final checkpoints, and
//! asks the standby to take over if they do not arrive. It also passes on the reports that precede an
//! automatic revoke. Safety depends on none of these messages.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_ledger_state::State;
use leasehold_protocol::revoke_budget::FINAL_UPLOAD_TIME;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{
    Backlog, Body, Commit, DelegationNumber, Demand, Height, LeaseId, PrincipalId, Time,
    UnreachableReport, WriteCredit,
};

use super::{Allowance, Builder, OpenBlock, QueuedCommit};
use crate::{ConnectionId, Output};

/// A healthy primary returns a revoked delegation within this many blocks, also if it has spent the
/// revoke's time looking for a leader.
const HAND_BACK_BLOCKS: u64 = 2;

/// The rest of the block is for failovers, renewals and expiries.
const FINAL_CHECKPOINT_PERCENT: u32 = 75;

/// What the transactions of one kind name, with their signers.
#[derive(Default)]
struct Targets {
    numbers: BTreeSet<(PrincipalId, DelegationNumber)>,
    leases: BTreeSet<(PrincipalId, LeaseId)>,
}

impl Targets {
    fn insert_numbers(&mut self, signer: PrincipalId, numbers: &[DelegationNumber]) {
        self.numbers.extend(numbers.iter().map(|&number| (signer, number)));
    }

    fn is_empty(&self) -> bool {
        self.numbers.is_empty() && self.leases.is_empty()
    }

    /// Yields the active delegations that their signer may revoke.
    fn iterate_numbers(&self, state: &State) -> impl Iterator<Item = DelegationNumber> {
        let named =
            self.numbers.iter().filter(|&&(signer, number)| state.may_revoke(signer, number));
        let on_leases =
            self.leases.iter().flat_map(|&(owner, lease)| state.iterate_unrevoked(lease, owner));
        named.map(|&(_, number)| number).chain(on_leases)
    }
}

/// Lives for one term of leadership.
#[derive(Default)]
pub(super) struct HandBacks {
    /// The revokes that have arrived since the last seal.
    revokes: Targets,
    /// The reports of unreachable executors that have arrived since the last publication.
    reports: Targets,
    /// The reports that a primary's next connection gets again, because the last one may have lost them.
    passed_reports: BTreeMap<LeaseId, BTreeSet<DelegationNumber>>,
    /// The last sealed block left a revoke pending.
    has_sealed_revoke: bool,
    /// The revoked delegations whose primaries were told since the last opening.
    announced: BTreeSet<DelegationNumber>,
    /// The primaries that have reported no demand since such a notice, each with the time when it is overdue.
    answer_deadlines: BTreeMap<LeaseId, Time>,
    /// The writes of small and of large checkpoints with a deadline that have no credit yet.
    demands: BTreeMap<LeaseId, [u32; 2]>,
    /// `drive_hand_backs` has run since the last opening.
    has_waited: bool,
    /// What can still be advanced before the next opening.
    spare_writes: u32,
    published_height: Height,
    /// Until then, a delegation with a checkpoint at `published_height` is not handed over.
    upload_deadline: Time,
}

/// Subtracts up to `available_writes` from `write_counts`. Returns what it has taken from each.
fn take_writes(write_counts: &mut [u32; 2], available_writes: &mut u32) -> [u32; 2] {
    write_counts.each_mut().map(|write_count| {
        let taken_writes = (*write_count).min(*available_writes);
        *available_writes -= taken_writes;
        *write_count -= taken_writes;
        taken_writes
    })
}

fn group_by_primary(
    state: &State,
    numbers: impl Iterator<Item = DelegationNumber>,
) -> BTreeMap<LeaseId, Vec<DelegationNumber>> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for row in numbers.filter_map(|number| state.find_delegation(number)) {
        lists.entry(row.assignment.lease).or_default().push(row.assignment.number);
    }
    lists
}

fn count_deadline_writes(backlog: &Backlog) -> u32 {
    match u32::try_from(backlog.revoked_milliwrites.div_ceil(1000)).unwrap_or(u32::MAX) {
        0 => 0,
        write_count => write_count.max(backlog.min_write_count),
    }
}

impl HandBacks {
    pub fn record_submission(&mut self, signer: PrincipalId, body: &Body) {
        match body {
            Body::Revoke(numbers) => self.revokes.insert_numbers(signer, numbers),
            &Body::RevokeLease(lease) => _ = self.revokes.leases.insert((signer, lease)),
            Body::ReportUnreachable(UnreachableReport::Delegations(numbers)) => {
                self.reports.insert_numbers(signer, numbers);
            }
            &Body::ReportUnreachable(UnreachableReport::Lease(lease)) => {
                self.reports.leases.insert((signer, lease));
            }
            _ => {}
        }
    }

    pub fn record_demand(&mut self, lease: LeaseId, demand: &Demand) {
        self.answer_deadlines.remove(&lease);
        match [&demand.backlogs.small, &demand.backlogs.large].map(count_deadline_writes) {
            [0, 0] => self.demands.remove(&lease),
            write_counts => self.demands.insert(lease, write_counts),
        };
    }

    /// Follows the opening's credits.
    pub fn begin_block(&mut self, block_writes: u32, get_credit: impl Fn(LeaseId) -> u32) {
        self.demands.retain(|&lease, write_counts| {
            take_writes(write_counts, &mut get_credit(lease));
            *write_counts != [0, 0]
        });
        self.announced.clear();
        self.spare_writes = block_writes;
    }

    pub fn record_seal(&mut self, state: &State) {
        self.revokes = Targets::default();
        self.has_sealed_revoke = state.find_first_revoke_height().is_some();
    }

    /// Returns the height of each final revoke. One that is not sealed has the next height.
    fn list_final_revokes(&self, state: &State) -> BTreeMap<DelegationNumber, Height> {
        let unsealed =
            self.revokes.iterate_numbers(state).map(|number| (number, state.get_height() + 1));
        unsealed.chain(state.iterate_final_revokes()).collect()
    }
}

/// Each `state` is that of the last sealed block.
impl Builder {
    pub fn record_publication(&mut self, now: Time, state: &State) {
        let hand_backs = &mut self.hand_backs;
        (hand_backs.published_height, hand_backs.upload_deadline) =
            (state.get_height(), now + FINAL_UPLOAD_TIME);
        hand_backs.reports = Targets::default();
        hand_backs
            .passed_reports
            .retain(|&lease, _| !state.has_lease_ended(lease) && !self.credits.has_account(lease));
        hand_backs.demands.retain(|&lease, _| !state.has_lease_ended(lease));
        hand_backs.answer_deadlines.retain(|&lease, _| !state.has_lease_ended(lease));
    }

    /// If false, `drive_hand_backs` does nothing.
    pub fn has_hand_backs(&self) -> bool {
        let HandBacks { revokes, reports, demands, has_sealed_revoke, .. } = &self.hand_backs;
        *has_sealed_revoke || !revokes.is_empty() || !reports.is_empty() || !demands.is_empty()
    }

    /// Returns whether the next block should open only at `open_time`, because it is the last for a
    /// promotion or for a final checkpoint. Primaries get half of that delay, and standbys the rest.
    pub fn plan_postponement(&mut self, now: Time, open_time: Time, state: &State) -> bool {
        let late_height = self.expiries.find_late_height(now, state, 0);
        let revokes = self.hand_backs.list_final_revokes(state);
        let is_needed = revokes.values().any(|&height| height <= late_height);
        if is_needed {
            self.hand_backs.upload_deadline = now + (open_time - now) / 2;
            self.hand_backs.spare_writes = self.parameters.budget.get_block_writes();
        }
        is_needed
    }

    pub fn drive_hand_backs(&mut self, now: Time, state: &State) -> Vec<Output> {
        self.hand_backs.has_waited = true;
        let revokes = self.hand_backs.list_final_revokes(state);
        let handovers = self.list_handovers(now, state, &revokes);
        let HandBacks { reports, announced, published_height, .. } = &mut self.hand_backs;
        let reports = group_by_primary(state, std::mem::take(reports).iterate_numbers(state));
        let unannounced = (revokes.into_iter())
            .filter(|&(number, height)| height > *published_height && announced.insert(number));
        let notices = group_by_primary(state, unannounced.map(|(number, _)| number));
        for &lease in notices.keys() {
            self.hand_backs.answer_deadlines.entry(lease).or_insert(now + FINAL_UPLOAD_TIME / 2);
        }
        let credits = self.advance_credits(state.get_height() + 1);
        let notices = (notices.into_iter())
            .map(|(lease, numbers)| (lease, LedgerResponse::RevokesPending(numbers)));
        let mut outputs = self.pass_on_reports(reports);
        outputs.extend(self.address_responses(notices.chain(credits).chain(handovers)));
        outputs
    }

    /// Tells each primary which of its delegations are reported as unreachable, without a block.
    pub fn pass_on_reports(
        &mut self,
        reports: impl IntoIterator<Item = (LeaseId, Vec<DelegationNumber>)>,
    ) -> Vec<Output> {
        let responses = Vec::from_iter(reports.into_iter().map(|(lease, numbers)| {
            self.hand_backs.passed_reports.entry(lease).or_default().extend(&numbers);
            (lease, LedgerResponse::ReportedUnreachable(numbers))
        }));
        self.address_responses(responses)
    }

    /// Precedes `record_demand`. A slow uplink makes an executor replace its connection.
    pub fn repeat_reports(&self, lease: LeaseId, connection: ConnectionId) -> Option<Output> {
        let numbers = (self.hand_backs.passed_reports.get(&lease))
            .filter(|_| self.credits.find_connection(lease) != Some(connection))?;
        let response = LedgerResponse::ReportedUnreachable(numbers.iter().copied().collect());
        Some(Output::Respond { connection, response })
    }

    /// Starts a block that follows a slow one. An advanced credit has reserved no room, the next
    /// block may be too late, and a promotion would make the primary's checkpoints stale.
    pub(super) fn apply_final_checkpoints(&mut self, block: &mut OpenBlock) {
        if !std::mem::take(&mut self.hand_backs.has_waited) {
            return;
        }
        let state = block.pending.get_state();
        let ends_revoked = |commit: &QueuedCommit| {
            matches!(&commit.transaction.transaction.body, Body::Commit(Commit { checkpoints, .. })
                if checkpoints.iter().any(|sent| sent.ending.is_some() && state.is_revoked(sent.delegation)))
        };
        let write_count = block.get_free_writes() * FINAL_CHECKPOINT_PERCENT / 100;
        let allowance = Allowance { write_count, may_skip: true };
        let commits =
            self.commits.take_commits(block.pending.get_bundler(), allowance, ends_revoked);
        block.apply_commits(&commits);
    }

    /// Follows an opening. Elections can make blocks slow although each is published promptly.
    pub fn request_late_handovers(&self, now: Time, state: &State) -> Vec<Output> {
        if !self.expiries.get_block_times(state).are_slow() {
            return Vec::new();
        }
        let revokes = self.hand_backs.list_final_revokes(state);
        self.address_responses(self.list_handovers(now, state, &revokes))
    }

    pub fn address_responses(
        &self,
        responses: impl IntoIterator<Item = (LeaseId, LedgerResponse)>,
    ) -> Vec<Output> {
        let address_response = |(lease, response)| {
            Some(Output::Respond { connection: self.credits.find_connection(lease)?, response })
        };
        responses.into_iter().filter_map(address_response).collect()
    }

    /// The commits wait in the queue, as those that have missed a seal do.
    fn advance_credits(&mut self, height: Height) -> Vec<(LeaseId, LedgerResponse)> {
        let HandBacks { demands, spare_writes, .. } = &mut self.hand_backs;
        let mut credits = Vec::new();
        demands.retain(|&lease, write_counts| {
            let [small_writes, large_write_count] = take_writes(write_counts, spare_writes);
            let write_count = small_writes + large_write_count;
            let (deadline_in_us, execution_time_us) = (0, 0);
            let credit = WriteCredit {
                height,
                write_count,
                large_write_count,
                deadline_in_us,
                execution_time_us,
            };
            credits
                .extend((write_count > 0).then_some((lease, LedgerResponse::WriteCredit(credit))));
            *write_counts != [0, 0]
        });
        credits
    }

    /// Returns the requests for the groups with a revoked member whose primary has had its time. Both
    /// executors get one, so that the primary does not detach a standby that falls silent to take over.
    fn list_handovers(
        &self,
        now: Time,
        state: &State,
        revokes: &BTreeMap<DelegationNumber, Height>,
    ) -> Vec<(LeaseId, LedgerResponse)> {
        let HandBacks { demands, answer_deadlines, published_height, upload_deadline, .. } =
            &self.hand_backs;
        let overdue_height = self.expiries.find_overdue_height(now, state);
        let heights =
            overdue_height + 1..=self.expiries.find_late_height(now, state, HAND_BACK_BLOCKS);
        let mut due = (revokes.iter()).filter(|&(_, height)| heights.contains(height)).peekable();
        if due.peek().is_none() {
            return Vec::new();
        }
        // Whether each queued checkpoint is a final one.
        let mut queued = BTreeMap::new();
        for entry in self.commits.iterate_commits() {
            if let Body::Commit(Commit { checkpoints, .. }) = &entry.transaction.transaction.body {
                queued.extend(
                    checkpoints.iter().map(|sent| (sent.delegation, sent.ending.is_some())),
                );
            }
        }
        // A delegation has one checkpoint in flight, so its final one waits for that one's block.
        let min_waiting_height = *published_height + u64::from(now >= *upload_deadline);
        let mut handovers = BTreeMap::<_, BTreeSet<_>>::new();
        for (&number, &revoke_height) in due {
            if let Some(row) = state.find_delegation(number)
                && let Some(membership) = row.membership
                && let Some(group) = state.find_group(membership.group)
                && let Some(standby) = group.standby
                && membership.promotion_height < revoke_height.min(state.get_height())
                && let is_waiting = (row.committed_height >= min_waiting_height || queued.contains_key(&number))
                && let is_silent = answer_deadlines.get(&group.primary).is_some_and(|&time| now >= time)
                && (is_silent || !is_waiting)
                && queued.get(&number) != Some(&true)
                // Without credit, the standby could send nothing either.
                && !demands.contains_key(&group.primary)
            {
                for lease in [standby, group.primary] {
                    handovers.entry(lease).or_default().insert((group.id, group.epoch));
                }
            }
        }
        let create_request = |groups| LedgerResponse::HandoverRequested(Vec::from_iter(groups));
        handovers.into_iter().map(|(lease, groups)| (lease, create_request(groups))).collect()
    }
}
