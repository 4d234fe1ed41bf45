//! Moves or revokes the delegations that their owner has reported as unreachable, and that no other writer
//! reaches either. [`leasehold_protocol::UnreachableReport`] starts that exchange.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::limits::{ITEMS_PER_WRITE, count_blocks};
use leasehold_protocol::{
    Body, DelegationNumber, Height, LeaseId, PrincipalId, SignedTransaction, Time, Transaction,
    UNREACHABLE_REPORT_LIFETIME, UnreachableRevoke, WRITER_SILENCE_TIMEOUT,
};

use super::EngineConfig;
use super::clients::channels::Channels;
use super::state::delegations::Delegations;
use super::state::schedule::Urgency;

/// A revoke that the feed has not shown after this many blocks is void, and is decided again.
pub(super) const REVOKE_VALIDITY_BLOCKS: u64 = 4;
/// A longer time between two blocks may be a pause of this process, during which clients stop
/// pinging. They then get as long again.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

struct Report {
    expires_at: Time,
    /// The last block that may include the delegation's revoke, or the end of the wait for its move.
    revoke_height: Height,
    is_move_requested: bool,
}

#[derive(Default)]
pub(super) struct UnreachableReports {
    reports: BTreeMap<DelegationNumber, Report>,
    check_time: Time,
    decide_at: Time,
}

impl UnreachableReports {
    pub fn add_report(&mut self, number: DelegationNumber) {
        // The next check sets the expiry, so that a paused process does not shorten it.
        let report =
            Report { expires_at: Time::MAX, revoke_height: Height::ZERO, is_move_requested: false };
        self.reports.entry(number).or_insert(report).expires_at = Time::MAX;
    }

    pub fn remove_report(&mut self, number: DelegationNumber) {
        self.reports.remove(&number);
    }

    /// Runs after the block at `height`. Returns the revokes to submit. They include delegations that
    /// are already ending, because only a revoke sets a deadline for the final checkpoint.
    pub fn check_reports(
        &mut self,
        (lease, height): (LeaseId, Height),
        delegations: &mut Delegations,
        channels: &Channels,
        now: Time,
    ) -> Vec<UnreachableRevoke> {
        if now - std::mem::replace(&mut self.check_time, now) > MAX_CHECK_INTERVAL {
            self.decide_at = now + MAX_CHECK_INTERVAL;
        }
        let mut silent: BTreeMap<PrincipalId, Vec<DelegationNumber>> = BTreeMap::new();
        self.reports.retain(|&number, report| {
            report.expires_at = report.expires_at.min(now + UNREACHABLE_REPORT_LIFETIME);
            if let Some(index) = delegations.find_index(number)
                && let delegation = &delegations[index]
                && now >= self.decide_at
                && height >= report.revoke_height
                && height
                    >= delegation.assignment.start_height + count_blocks(WRITER_SILENCE_TIMEOUT)
                && now - channels.get_writer_contact_time(delegation) >= WRITER_SILENCE_TIMEOUT
            {
                report.revoke_height = height + REVOKE_VALIDITY_BLOCKS;
                // Such an owner wants another executor, not the records. A late move is still revoked.
                let prefers_move = delegation.terms.has_standby || delegation.terms.reassigns;
                if prefers_move && !std::mem::replace(&mut report.is_move_requested, true) {
                    delegations.schedule.raise_urgency(index, Urgency::Moved);
                } else {
                    silent.entry(delegation.owner).or_default().push(number);
                }
            }
            now < report.expires_at
        });
        let budget = delegations.get_budget();
        let max_length = (budget.get_max_transaction_writes() * budget.max_delegations_per_write)
            .min(ITEMS_PER_WRITE) as usize;
        let is_served = |owner| {
            delegations.list_indexes().into_iter().map(|index| &delegations[index]).any(|other| {
                other.owner == owner
                    && now - channels.get_writer_contact_time(other) < WRITER_SILENCE_TIMEOUT / 2
            })
        };
        let mut revokes = Vec::new();
        for (owner, numbers) in silent {
            let create_revoke = |numbers| UnreachableRevoke { lease, owner, height, numbers };
            if numbers.len() > max_length && budget.has_slow_lists() && !is_served(owner) {
                revokes.push(create_revoke(None));
            } else {
                revokes.extend(
                    numbers.chunks(max_length).map(|list| create_revoke(Some(list.into()))),
                );
            }
        }
        revokes
    }
}

pub(super) fn sign_revoke(
    config: &EngineConfig,
    revoke: UnreachableRevoke,
    validity_blocks: u64,
) -> SignedTransaction {
    let transaction = Transaction {
        chain_id: config.chain_id,
        signer: config.key.get_public_key(),
        valid_until_height: revoke.height + validity_blocks,
        nonce: 0,
        body: Body::RevokeUnreachable(revoke),
    };
    transaction.sign(&config.key)
}
