//! Gives up single delegations, so that each commits or ends without affecting the lease.
//!
//! | Cause | Found by |
//! |---|---|
//! | No writer reaches it | `UnreachableReports` |
//! | Its checkpoints do not reach the ledger | `UploadMonitor` |
//! | The ledger refuses its checkpoints | `RefusalMonitor` |
//! | Its grant or an addition does not arrive | `DownloadMonitor` |

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, ITEMS_PER_WRITE, MAX_LEASE_TTL_BLOCKS};
use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{
    Body, DelegationNumber, Height, NumberRange, PrincipalId, Time, Transaction, UnreachableRevoke,
};

use super::Engine;
use super::checkpoints::upload::StallAction;
use super::ledger::download_monitor::MAX_STALL_BLOCKS;
use super::ledger::timers::{DOWNLOAD_STALL_BLOCKS, REVOKE_RETRY_BLOCKS};
use super::revoke_ranges::{get_max_list_length, split_into_ranges};
use super::state::delegations::DelegationIndex;
use super::withdrawals::MAX_CONTACT_AGE;

/// Covers any round trip at which a lease can be renewed.
const REVOKE_VALIDITY_BLOCKS: u64 = MAX_LEASE_TTL_BLOCKS;
/// A delegation that stalls sooner after its promotion may have stalled on its other executor too.
const MIN_HANDOVER_AGE: Duration = Duration::from_secs(60);
/// The final checkpoint needs no addition, so it usually ends the delegation sooner.
const ADDITION_STALL_BLOCKS: u64 = 20;
/// A promoted delegation is served while its base loads, and a revoke would revert its transactions.
const BASE_STALL_BLOCKS: u64 = 36;

impl Engine {
    /// Acts on the writers that have become silent, and on those that have returned.
    pub(super) fn check_writers(&mut self, now: Time) {
        self.revoke_unreachable(now);
        self.withdraw_revokes(now);
        self.revert_overdue(now);
        self.hand_over_announced(now);
    }

    fn revoke_unreachable(&mut self, now: Time) {
        let mut delayed_owners =
            self.unreachable.list_mass_silences(&self.delegations, &self.channels, now);
        // One write revokes all delegations of any other owner.
        delayed_owners.retain(|&owner| self.is_owner_served(owner, now));
        let Self { unreachable, delegations, channels, feed, deadlines, .. } = self;
        let indexes = unreachable.check_writers(
            (feed.get_height(), deadlines.get_block_times(now)),
            &delayed_owners,
            delegations,
            channels,
            now,
        );
        for &index in &indexes {
            deadlines.insert_revoke(delegations[index].assignment.number, now);
        }
        self.send_revokes(indexes, "no writer reaches these delegations", true, now);
    }

    /// Follows each block. Ends the delegations whose checkpoints are lost or refused repeatedly.
    pub(super) fn end_stalled_delegations(&mut self, now: Time) {
        let commits = &mut self.checkpointer.commits;
        if commits.refusals.is_limit_exceeded() || commits.upload.is_limit_exceeded() {
            tracing::error!("a delegation neither commits nor ends; giving up the lease");
            return self.abandon_lease(now);
        }
        let (refused, stalled) =
            (commits.refusals.take_due_revokes(), commits.upload.take_due_actions());
        let refused = refused.into_iter().filter_map(|it| self.delegations.find_index(it));
        let cause = "the ledger refuses the checkpoints of these delegations";
        self.send_revokes(refused.collect(), cause, false, now);
        let mut indexes = Vec::new();
        for (number, action) in stalled {
            let Some(index) = self.delegations.find_index(number) else { continue };
            let StallAction::Handover { stalled_blocks } = action else {
                indexes.push(index);
                continue;
            };
            let delegation = &self.delegations[index];
            let min_age = MIN_HANDOVER_AGE + BLOCK_TIME * stalled_blocks as u32;
            if !delegation.is_promoted || now - delegation.start_time >= min_age {
                self.request_handover(index, now);
            }
        }
        let cause = "the checkpoints of these delegations do not reach the ledger";
        self.send_revokes(indexes, cause, false, now);
    }

    /// Follows the block at `height`. Ends the delegations whose state does not arrive.
    pub(super) fn end_stalled_loads(&mut self, height: Height, now: Time) {
        if height < self.voters.transfers.loader.revoke_height {
            return;
        }
        let (mut indexes, mut unserved) = (Vec::new(), Vec::new());
        for (number, block_count) in self.voters.transfers.loader.list_stalled_loads() {
            if block_count > MAX_STALL_BLOCKS {
                tracing::error!("a delegation neither loads nor ends; giving up the lease");
                return self.abandon_lease(now);
            }
            match self.delegations.find_index(number) {
                None if block_count >= DOWNLOAD_STALL_BLOCKS => unserved.push(number),
                Some(index) if !self.voters.transfers.loader.is_loading_grant(number) => {
                    indexes.extend((block_count >= ADDITION_STALL_BLOCKS).then_some(index));
                }
                Some(index) if block_count >= BASE_STALL_BLOCKS => {
                    // Its standby may be able to commit it before the revoke's deadline.
                    self.request_handover(index, now);
                    indexes.push(index);
                }
                _ => {}
            }
        }
        self.decline_loading_offers(&mut unserved);
        if !indexes.is_empty() || !unserved.is_empty() {
            self.voters.transfers.loader.revoke_height = height + REVOKE_RETRY_BLOCKS;
        }
        let cause = "the state of these delegations does not arrive from the ledger";
        if !unserved.is_empty() {
            tracing::warn!(numbers = ?unserved, "{cause}; revoking them");
        }
        self.revoke_unserved(&unserved, height);
        self.send_revokes(indexes, cause, false, now);
    }

    /// Revokes delegations that are not in the table, and that started at or before `height`.
    pub(super) fn revoke_unserved(&mut self, numbers: &[DelegationNumber], height: Height) {
        numbers.iter().for_each(|&number| self.recoveries.record_attempt(number));
        let Some(lease) = self.lease.get_id() else { return };
        let max_length =
            self.delegations.get_budget().max_delegations_per_write.min(ITEMS_PER_WRITE);
        for numbers in numbers.chunks(max_length as usize) {
            // The feed names the owners only as a set. A revoke for another one uses no budget.
            for owner in Vec::from_iter(self.delegations.write_prefixes.keys().copied()) {
                let revoke =
                    UnreachableRevoke { lease, owner, height, numbers: Some(numbers.into()) };
                self.relay_transaction(Body::RevokeUnreachable(revoke), height);
            }
        }
    }

    /// Asks the delegation's standby, which has its uncommitted transactions, to take its group
    /// over. Returns false if it has none.
    pub(super) fn request_handover(&mut self, index: DelegationIndex, now: Time) -> bool {
        self.delegations[index].get_gate().is_some_and(|gate| {
            self.standby.groups.request_handover(self.channels.gates[gate.into()].group, now)
        })
    }

    /// With `is_for_silence`, one write may revoke all delegations of an owner that has no writer here.
    /// Without it, no returning writer withdraws the revoke.
    fn send_revokes(
        &mut self,
        indexes: Vec<DelegationIndex>,
        cause: &str,
        is_for_silence: bool,
        now: Time,
    ) {
        let indexes = self.decline_offers(indexes);
        let Self { delegations, voters, .. } = self;
        let (Some(lease), height) = (self.lease.get_id(), self.feed.get_height()) else { return };
        if !is_for_silence {
            indexes.iter().for_each(|&index| delegations[index].require_revoke());
        }
        let mut owners: BTreeMap<PrincipalId, Vec<DelegationNumber>> = BTreeMap::new();
        for index in indexes.into_iter().filter(|&it| !delegations.schedule.is_revoked(it)) {
            let delegation = &delegations[index];
            // After a promotion, its final checkpoint needs the base that may still be loading.
            voters.transfers.loader.raise_priority(delegation.assignment.number);
            owners.entry(delegation.owner).or_default().push(delegation.assignment.number);
        }
        let budget = delegations.get_budget();
        let max_length = get_max_list_length(&budget);
        // A writer may return before there is a new route, so `resend_revokes` has these decided again.
        let send: fn(&mut Self, Body, Height) = match is_for_silence {
            true => |engine, body, height| drop(engine.relay_once(body, height)),
            false => Self::relay_transaction,
        };
        for (owner, numbers) in owners {
            let create_list = |numbers| {
                Body::RevokeUnreachable(UnreachableRevoke { lease, owner, height, numbers })
            };
            let is_slow = numbers.len() > max_length && budget.has_slow_lists();
            if is_for_silence && is_slow && !self.is_owner_served(owner, now) {
                tracing::warn!(%owner, ?numbers, "{cause}; revoking all of their owner");
                send(self, create_list(None), height);
                continue;
            }
            tracing::warn!(%owner, ?numbers, "{cause}; revoking them");
            let (ranges, singles) = match budget.has_slow_lists() {
                true => split_into_ranges(&self.build_selection(owner, numbers), &budget),
                false => (Vec::new(), numbers),
            };
            for NumberRange { first, last, kept } in ranges {
                let revoke = Body::RevokeRange { lease, owner, height, first, last, kept };
                send(self, revoke, height);
            }
            for list in singles.chunks(max_length) {
                send(self, create_list(Some(list.into())), height);
            }
        }
    }

    fn is_owner_served(&self, owner: PrincipalId, now: Time) -> bool {
        let Self { delegations, channels, .. } = self;
        delegations.list_indexes().into_iter().map(|index| &delegations[index]).any(|other| {
            other.owner == owner && now - channels.get_writer_contact_time(other) < MAX_CONTACT_AGE
        })
    }

    /// Maps `numbers` to true, and the other unrevoked delegations of `owner` to false.
    fn build_selection(
        &self,
        owner: PrincipalId,
        numbers: Vec<DelegationNumber>,
    ) -> BTreeMap<DelegationNumber, bool> {
        let Self { delegations, voters, .. } = self;
        let served = (delegations.list_indexes().into_iter())
            .filter(|&it| delegations[it].owner == owner && !delegations.schedule.is_revoked(it))
            .map(|index| delegations[index].assignment.number);
        // The owner of a grant is unknown until it has been read.
        let loading = voters.transfers.loader.iterate_grants().map(|notice| notice.number);
        let mut selection = BTreeMap::from_iter(served.chain(loading).map(|it| (it, false)));
        selection.extend(numbers.into_iter().map(|number| (number, true)));
        selection
    }

    /// Follows a change of the route. If the ledger fails after each block, so does every request
    /// that only a block repeats.
    pub(super) fn resend_revokes(&mut self) {
        self.unreachable.repeat_revokes();
        for (_, encoding) in &self.relayed_transactions {
            self.voters
                .send_urgent(|id| LedgerRequest::Relay { id, transaction: encoding.clone() });
        }
    }

    /// `height` is the one that `body` names. A new route gets it again.
    pub(super) fn relay_transaction(&mut self, body: Body, height: Height) {
        let encoding = self.relay_once(body, height);
        self.relayed_transactions.push((height, encoding));
    }

    /// Returns the transaction's encoding.
    fn relay_once(&mut self, body: Body, height: Height) -> Bytes {
        let transaction = Transaction {
            chain_id: self.config.chain_id,
            signer: self.config.key.get_public_key(),
            valid_until_height: height + REVOKE_VALIDITY_BLOCKS,
            nonce: 0,
            body,
        };
        let encoding = transaction.sign(&self.config.key).encoding;
        self.voters.send_urgent(|id| LedgerRequest::Relay { id, transaction: encoding.clone() });
        encoding
    }
}
