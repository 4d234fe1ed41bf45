//! The limits on revokes that no application asked for.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_client_core::HandleId;
use leasehold_ledger_state::RevokeAuthor;
use leasehold_protocol::revoke_budget::{RECENT_BLOCK_COUNT, STANDBY_EXTENSION_BLOCKS};
use leasehold_protocol::{
    Body, DelegationInfo, DelegationNumber, Effect, EndReason, GroupInfo, Height, LeaseId,
};

use super::Checker;
use super::revoke_requests::find_decision_height;
use crate::cluster::{ProcessIndex, parse_executor_name};
use crate::context::Counters;

/// The executor decides on a revoke at most this many blocks after the height that it names.
const DECISION_BLOCKS: u64 = 1;
/// A healthy executor's revoke commits at most this many blocks after its decision.
const INCLUSION_BLOCKS: u64 = 3;
/// Covers a connection attempt that times out, and the longest backoff before the next one.
const RECONNECT_BLOCKS: u64 = 20;
/// A healthy executor needs at most this many blocks for a final checkpoint.
const HAND_BACK_BLOCKS: u64 = 10;
/// A backlog in fewer blocks leaves a standby the time for a takeover.
const FAULTY_BACKLOG_BLOCKS: u64 = 4;
/// A delegation with a served writer is revoked only after this many blocks without a checkpoint.
const MAX_UPLOAD_STALL_BLOCKS: u64 = 150;

/// A healthy executor withdraws a revoke at most this many blocks after a writer's channel has opened.
const WITHDRAWAL_BLOCKS: u64 = 6;

/// A writer that its executor has served since `height`, or must have.
struct ServedWriter {
    delegation: DelegationNumber,
    executor: ProcessIndex,
    height: Height,
}

#[derive(Default)]
pub struct RevokeHistory {
    /// The origins of the delegations that an application revoked.
    explicit_origins: BTreeSet<DelegationNumber>,
    /// The delegations that a block has revoked for their owner.
    final_numbers: BTreeSet<DelegationNumber>,
    writers: BTreeMap<(ProcessIndex, HandleId), ServedWriter>,
    /// The last height at which a fault could delay what each executor sends to the ledger.
    outage_heights: BTreeMap<ProcessIndex, Height>,
    /// A restarted executor has lost what its earlier lease had.
    held_leases: BTreeMap<ProcessIndex, Option<LeaseId>>,
    /// The process that runs now has held these leases.
    process_leases: BTreeMap<LeaseId, ProcessIndex>,
    /// The heights at which bytes waited on each executor's link to the ledger.
    backlog_heights: BTreeSet<(ProcessIndex, Height)>,
    /// The heights at which each executor got no credit, as from an overloaded ledger.
    overload_heights: BTreeSet<(ProcessIndex, Height)>,
}

/// Counts the entries of `executor` in `heights` from `start_height` on.
fn count_blocks(
    heights: &BTreeSet<(ProcessIndex, Height)>,
    executor: ProcessIndex,
    start_height: Height,
) -> u64 {
    heights.range((executor, start_height)..(executor + 1, Height::ZERO)).count() as u64
}

pub(super) fn has_reverted_as_revoked(info: &DelegationInfo) -> bool {
    info.end.as_ref().is_some_and(|end| end.is_reverted && end.reason == EndReason::Revoked)
}

impl RevokeHistory {
    pub fn record_explicit_revoke(&mut self, origin: DelegationNumber) {
        self.explicit_origins.insert(origin);
    }

    pub(super) fn record_final_revokes(&mut self, transactions: &[(Body, Effect)]) {
        for (body, effect) in transactions {
            if let (Body::Revoke(numbers), Effect::Batch { failures }) = (body, effect) {
                let has_failed = |number| failures.iter().any(|failure| failure.0 == number);
                self.final_numbers.extend(numbers.iter().filter(|&&number| !has_failed(number)));
            }
        }
    }

    pub fn remove_writer(&mut self, client: ProcessIndex, handle: HandleId) {
        self.writers.remove(&(client, handle));
    }

    pub fn remove_client(&mut self, client: ProcessIndex) {
        self.writers.retain(|key, _| key.0 != client);
    }

    /// The path between `client` and `executor` may be silent for longer than a writer is awaited.
    pub fn record_path_fault(
        &mut self,
        client: ProcessIndex,
        executor: ProcessIndex,
        height: Height,
    ) {
        for (key, writer) in &mut self.writers {
            if (key.0, writer.executor) == (client, executor) {
                writer.height = height + RECONNECT_BLOCKS;
            }
        }
    }

    fn has_outage_since(&self, executor: ProcessIndex, height: Height) -> bool {
        self.outage_heights.get(&executor).is_some_and(|&last| last >= height)
    }

    pub fn record_lease(&mut self, executor: ProcessIndex, lease: Option<LeaseId>) {
        self.held_leases.insert(executor, lease);
        self.process_leases.extend(lease.map(|lease| (lease, executor)));
    }

    pub fn record_exit(&mut self, executor: ProcessIndex) {
        self.process_leases.retain(|_, holder| *holder != executor);
    }

    /// Whether the process that held `lease` still runs, and has had no fault since `height`.
    pub(super) fn is_holder_healthy(&self, lease: LeaseId, height: Height) -> bool {
        let holder = self.process_leases.get(&lease);
        holder.is_some_and(|&executor| !self.has_delay_since(executor, height))
    }

    pub fn record_backlog(&mut self, executor: ProcessIndex, height: Height) {
        self.backlog_heights.insert((executor, height));
    }

    /// Whether a fault or a backlog has delayed the executor's messages to the ledger at all.
    pub(super) fn has_delay_since(&self, executor: ProcessIndex, height: Height) -> bool {
        self.has_outage_since(executor, height)
            || count_blocks(&self.backlog_heights, executor, height) > 0
    }

    pub fn record_overload(&mut self, executor: ProcessIndex, height: Height) {
        self.overload_heights.insert((executor, height));
    }

    pub fn record_outage(&mut self, executor: ProcessIndex, height: Height) {
        self.outage_heights.insert(executor, height);
    }
}

impl Checker {
    /// Called when the executor of `number` has opened a writer's channel.
    pub fn record_writer(
        &mut self,
        client: ProcessIndex,
        handle: HandleId,
        number: DelegationNumber,
    ) {
        let info = self.find_delegation(number).expect("an opened delegation exists");
        let (executor, height) = (parse_executor_name(&info.executor), self.get_height());
        let writer = ServedWriter { delegation: number, executor, height };
        self.revokes.writers.insert((client, handle), writer);
    }

    /// A revoke reverts a delegation only if the ledger is overloaded, or if its executor has a
    /// fault, together with an attached standby. Returns the violation.
    fn check_hand_back(&self, info: &DelegationInfo) -> Result<(), String> {
        let number = info.assignment.number;
        if !has_reverted_as_revoked(info) || self.revoke_requests.is_reverted_on_request(number) {
            return Ok(());
        }
        let revoke = self.get_state_at(self.get_height() - 1).find_revoke(number);
        let revoke = revoke.expect("a revoke has reverted the delegation");
        let revoke_height = revoke.height;
        let revoked = super::find_delegation(self.get_state_at(revoke_height), number)
            .expect("the delegation existed at its revoke");
        // A revoke's deadline has fewer blocks if they are slow.
        let ttl_blocks = self.get_state().get_parameters().lease_ttl_blocks;
        let elapsed_blocks = self.get_height().count_since(revoke_height);
        let block_count = elapsed_blocks.min(ttl_blocks);
        // With the standby's extension, only an overload of nearly the whole TTL is an excuse.
        let extension_blocks =
            elapsed_blocks.min(ttl_blocks + STANDBY_EXTENSION_BLOCKS) - block_count;
        let min_blocked_count =
            (HAND_BACK_BLOCKS * block_count).div_ceil(ttl_blocks) + extension_blocks / 2;
        let RevokeHistory { overload_heights, backlog_heights, held_leases, .. } = &self.revokes;
        let is_blocked = |heights| {
            [&revoked.executor, &info.executor].into_iter().any(|name| {
                count_blocks(heights, parse_executor_name(name), revoke_height) >= min_blocked_count
            })
        };
        // No executor has failed then, and P5 does not cover a revoked delegation.
        if is_blocked(overload_heights) {
            return Ok(());
        }
        let has_failed = |name: &String, lease: LeaseId| {
            let executor = parse_executor_name(name);
            self.revokes.has_outage_since(executor, revoke_height)
                || held_leases.get(&executor) != Some(&Some(lease))
        };
        let recent_height = revoke_height.max(self.get_height().saturating_sub(HAND_BACK_BLOCKS));
        let has_refusal = self.refusals.has_refusal_since(number, recent_height);
        let has_primary_failed = has_failed(&revoked.executor, revoked.assignment.lease);
        let (primary, has_failed) =
            (&revoked.executor, has_failed(&info.executor, info.assignment.lease));
        if !(has_primary_failed || has_failed || has_refusal || is_blocked(backlog_heights)) {
            return Err(format!(
                "P5: healthy {primary} does not return revoked delegation {number}"
            ));
        }
        let (Some(standby), Some(group)) = (&revoked.standby, revoked.group) else { return Ok(()) };
        // Bug 61: slow blocks leave an automatic revoke no time for a promotion. Its revert is recovered.
        if block_count < ttl_blocks
            && revoke.author == RevokeAuthor::Executor
            && self.has_slow_blocks_since(revoke_height.saturating_sub(RECENT_BLOCK_COUNT as u64))
        {
            return Ok(());
        }
        let executors = [&revoked.executor, standby].map(|name| parse_executor_name(name));
        // A detachment after the revoke is judged as one before a lease's expiry.
        let previous = super::find_delegation(self.get_state_at(self.get_height() - 1), number);
        if previous.and_then(|previous| previous.group).is_some_and(|group| {
            group.primary == revoked.assignment.lease && group.standby.is_none()
        }) {
            self.failovers.check_partner_removal(info, has_refusal || is_blocked(backlog_heights));
            return Ok(());
        }
        // P6 needs a fault of each. The standby's must fall into the blocks in which it takes over.
        let is_promoted = Some(info.assignment.lease) == group.standby;
        let min_backlog_count = (FAULTY_BACKLOG_BLOCKS * block_count).div_ceil(ttl_blocks);
        let has_link_fault = |executor, height| {
            self.revokes.has_outage_since(executor, height)
                || count_blocks(backlog_heights, executor, height) >= min_backlog_count
        };
        let has_primary_fault = has_primary_failed
            || has_link_fault(executors[0], revoke_height)
            || self.refusals.has_refusal_since(number, revoke_height)
            || (is_promoted && self.failovers.is_promoted_during_partition(&group, executors));
        // A delegation is unprotected after a failover, and a primary without credit needs one.
        if let Some(promotion_height) = self.find_promotion_height(number, &group, revoke_height)
            && let [overload_count, later_count] = [revoke_height, promotion_height]
                .map(|height| count_blocks(overload_heights, executors[0], height))
            && overload_count - later_count >= FAULTY_BACKLOG_BLOCKS
            && self.failovers.has_failed_after_promotion(&group, executors[1])
            && self.is_unprotected_since(number, promotion_height)
        {
            return Ok(());
        }
        let has_standby_fault = has_link_fault(executors[1], recent_height)
            || held_leases.get(&executors[1]) != Some(&group.standby)
            || (is_promoted && self.refusals.has_refusal_after_term(number, group.term));
        (has_primary_fault && has_standby_fault).then_some(()).ok_or_else(|| format!(
            "P6: revoked delegation {number} reverts although only one of {primary} and {standby} has failed"
        ))
    }

    /// Slow blocks may leave no time for a hand-back before P4's deadline. The revert must then be
    /// recovered, whatever else happens.
    pub(super) fn check_hand_backs(&mut self, infos: &[DelegationInfo]) {
        for info in infos {
            let Err(message) = self.check_hand_back(info) else { continue };
            let (state, revoke_height) =
                (self.get_state(), info.revoke_height.expect("it is revoked"));
            assert!(
                state.get_rules().recovers_revoked_delegations
                    && self.get_height() < revoke_height + state.get_parameters().lease_ttl_blocks
                    && self.has_slow_blocks_since(
                        revoke_height.saturating_sub(RECENT_BLOCK_COUNT as u64)
                    ),
                "{message}"
            );
            self.recoveries.required.insert(info.assignment.number);
        }
    }

    /// Returns the first block from `start_height` on in which the standby of `group` is the primary.
    fn find_promotion_height(
        &self,
        number: DelegationNumber,
        group: &GroupInfo,
        start_height: Height,
    ) -> Option<Height> {
        (start_height.0..self.get_height().0).map(Height).find(|&height| {
            let info = super::find_delegation(self.get_state_at(height), number);
            info.map(|info| info.assignment.lease) == group.standby
        })
    }

    fn is_unprotected_since(&self, number: DelegationNumber, start_height: Height) -> bool {
        (start_height.0..self.get_height().0).all(|height| {
            let info = super::find_delegation(self.get_state_at(Height(height)), number);
            info.is_some_and(|info| info.standby.is_none())
        })
    }

    /// An owner's revoke is never withdrawn. An automatic one reverts no delegation whose writer has
    /// returned in time, however little credit its executor gets.
    fn check_withdrawal(&self, info: &DelegationInfo) {
        let (number, executor) = (info.assignment.number, parse_executor_name(&info.executor));
        if self.revokes.final_numbers.contains(&number) {
            return assert!(
                info.revoke_height.is_some(),
                "P4: the owner's revoke of delegation {number} is withdrawn"
            );
        }
        let Some(revoke_height) = info.revoke_height.filter(|_| has_reverted_as_revoked(info))
        else {
            return;
        };
        if self.revokes.has_delay_since(executor, revoke_height)
            || self.refusals.has_refusal_since(number, info.assignment.start_height)
        {
            return;
        }
        let returned = self.revokes.writers.iter().find(|(_, writer)| {
            (writer.delegation, writer.executor) == (number, executor)
                && (revoke_height..=self.get_height() - WITHDRAWAL_BLOCKS).contains(&writer.height)
        });
        assert!(
            returned.is_none(),
            "P5: revoked delegation {number} reverts although writer {:?} has returned",
            returned.map(|(key, _)| key)
        );
    }

    /// A healthy executor revokes a delegation whose checkpoints the ledger keeps refusing.
    fn check_refusal_response(&self, info: &DelegationInfo) {
        let number = info.assignment.number;
        let Some(height) = self.refusals.find_threshold_height(number) else { return };
        let start_height = self.get_height().saturating_sub(HAND_BACK_BLOCKS);
        assert!(
            info.revoke_height.is_some()
                || start_height <= height
                || !self.refusals.has_refusal_since(number, self.get_height())
                || self.revokes.has_delay_since(parse_executor_name(&info.executor), height),
            "P4: delegation {number} is not revoked after its refusals at height {height}"
        );
    }

    /// `infos` are the delegations that were active before the latest block, as of that block.
    pub(super) fn check_automatic_revokes(
        &self,
        infos: &[DelegationInfo],
        transactions: &[(Body, Effect)],
        counters: &mut Counters,
    ) {
        let RevokeHistory { explicit_origins, writers, .. } = &self.revokes;
        for info in infos {
            let (number, height) = (info.assignment.number, self.get_height());
            self.check_withdrawal(info);
            self.check_refusal_response(info);
            if info.revoke_height != Some(height)
                || explicit_origins.contains(&info.assignment.origin)
            {
                continue;
            }
            let mut decision_height = (transactions.iter())
                .find_map(|(body, _)| find_decision_height(info, body))
                .expect("an executor's revoke started the revocation");
            if (0..=DECISION_BLOCKS)
                .any(|delay| self.refusals.is_revoke_justified(number, decision_height + delay))
            {
                *counters.entry("delegation.revoked_after_refusals").or_default() += 1;
                continue;
            }
            let executor = parse_executor_name(&info.executor);
            if decision_height >= info.committed_height + MAX_UPLOAD_STALL_BLOCKS
                && self.revokes.has_delay_since(executor, info.committed_height)
            {
                *counters.entry("delegation.revoked_after_stall").or_default() += 1;
                continue;
            }
            *counters.entry("delegation.revoked_as_unreachable").or_default() += 1;
            if !self.revokes.has_delay_since(executor, decision_height) {
                decision_height = decision_height.max(height.saturating_sub(INCLUSION_BLOCKS));
            }
            let served = writers.iter().find(|(_, writer)| {
                (writer.delegation, writer.executor) == (number, executor)
                    && writer.height + DECISION_BLOCKS < decision_height
            });
            assert!(
                served.is_none(),
                "P5: delegation {number} is revoked although writer {:?} can reach its executor",
                served.map(|(key, _)| key)
            );
        }
    }
}
