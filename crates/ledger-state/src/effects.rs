//! What one block changed, and its projection for lease feeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use leasehold_protocol::limits::MODEL_PART_BYTES;
use leasehold_protocol::{
    ChangeCause, DelegationNumber, EndReason, FeedBlock, Footprint, GroupInfo, Height, KeyList,
    LeaseEvent, LeaseId, LeaseInfo, PartCharge, PrincipalId, Receipt, TransactionId,
    TransactionKind,
};

use crate::State;
use crate::intake::Intake;
use crate::logged_changes::{ChangedRecords, DelegationChange, LoggedWrite};
use crate::store::{Digest, compute_digest};
use crate::watches::WatchIndex;

pub struct BlockEffects {
    parent: State,
    state: State,
    pub(crate) log: EffectLog,
    /// Built by the first watch that needs it, so that a node without watches does not pay for it.
    pub(crate) watch_index: OnceLock<WatchIndex>,
    /// Built by the first feed that needs it.
    intake: OnceLock<Intake>,
}

#[derive(Clone, Debug)]
pub struct IncludedTransaction {
    pub id: TransactionId,
    pub kind: TransactionKind,
    pub footprint: Footprint,
    pub charge: PartCharge,
    pub receipt: Receipt,
}

/// The delegations of one lease that one expiry reverted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revert {
    pub lease: LeaseId,
    pub executor: String,
    pub reason: EndReason,
    pub delegation_count: u64,
}

/// The names whose outcome is due to a deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Expiries {
    pub timed_out_count: u64,
    pub not_resumed_count: u64,
}

#[derive(Default)]
pub(crate) struct EffectLog {
    pub reverts: Vec<Revert>,
    pub promoted_count: u64,
    /// The `Promoted` events that are planned switches, and no failovers.
    pub switched_groups: Vec<GroupInfo>,
    pub reassigned_count: u64,
    pub recovered_count: u64,
    pub expiries: Expiries,
    pub checkpoint_count: u32,
    pub commit_lag_ms: u32,
    pub transactions: Vec<IncludedTransaction>,
    pub lease_events: BTreeMap<LeaseId, Vec<LeaseEvent>>,
    event_count: usize,
    pub allowance_changes: crate::allowances::AllowanceChanges,
    pub allowances: BTreeMap<LeaseId, leasehold_protocol::Allowances>,
    pub writes: Vec<LoggedWrite>,
    pub delegation_changes: Vec<DelegationChange>,
    /// The names whose settlement has advanced.
    pub settled_origins: Vec<DelegationNumber>,
}

impl EffectLog {
    /// Returns a digest of `digest`, the receipts and the feed events. The rest of a feed block
    /// follows from the state.
    pub fn extend_digest(&self, digest: Digest) -> Digest {
        let receipts: Vec<_> = self.transactions.iter().map(|it| &it.receipt).collect();
        let digest = compute_digest(&(digest, receipts));
        self.lease_events.iter().fold(digest, |digest, feed| compute_digest(&(digest, feed)))
    }

    pub fn push_revert(&mut self, info: &LeaseInfo, reason: EndReason, delegation_count: usize) {
        let (lease, executor) = (info.id, info.executor.clone());
        let delegation_count = delegation_count as u64;
        self.reverts.push(Revert { lease, executor, reason, delegation_count });
    }

    pub fn push_write(&mut self, key: &str, cause: ChangeCause, principal: PrincipalId) {
        let keys = KeyList::new([key]).expect("the caller checked the key");
        self.writes.push(LoggedWrite { keys, indexes: vec![0], cause, principal });
    }

    pub fn push_payment(&mut self, key: &str, payer: PrincipalId) {
        self.push_write(key, ChangeCause::Payment, payer);
    }

    pub fn push_event(&mut self, lease: LeaseId, event: LeaseEvent) {
        self.lease_events.entry(lease).or_default().push(event);
        self.event_count += 1;
    }

    pub fn count_entries(&self) -> usize {
        self.reverts.len() + self.event_count + self.writes.len() + self.delegation_changes.len()
    }
}

impl BlockEffects {
    pub(crate) fn new(parent: State, state: State, log: EffectLog) -> Self {
        Self { parent, state, log, watch_index: OnceLock::new(), intake: OnceLock::new() }
    }

    /// Returns the number of its reverts, feed events, writes and changed delegations.
    pub fn count_entries(&self) -> usize {
        self.log.count_entries()
    }

    pub fn get_height(&self) -> Height {
        self.state.get_height()
    }

    /// Returns the state after the block.
    pub fn get_state(&self) -> &State {
        &self.state
    }

    /// Returns the states before and after the block.
    pub fn get_states(&self) -> [&State; 2] {
        [&self.parent, &self.state]
    }

    pub fn get_transactions(&self) -> &[IncludedTransaction] {
        &self.log.transactions
    }

    pub fn get_write_count(&self) -> u32 {
        self.log.transactions.iter().map(|transaction| transaction.charge.write_count).sum()
    }

    pub fn get_reverts(&self) -> &[Revert] {
        &self.log.reverts
    }

    /// Returns the numbers of the delegations that `revert` counts.
    pub fn iterate_reverted(&self, revert: &Revert) -> impl Iterator<Item = DelegationNumber> {
        let ended = self.log.delegation_changes.iter().filter(|change| {
            change.assignment.lease == revert.lease
                && matches!(change.records, ChangedRecords::Locks)
        });
        // A delegation that started in the same block has two such changes.
        let mut seen = BTreeSet::new();
        ended.map(|change| change.assignment.number).filter(move |&number| {
            let end = self.state.find_info(number, false).and_then(|info| info.end);
            end.is_some_and(|end| end.is_reverted && end.reason == revert.reason)
                && seen.insert(number)
        })
    }

    /// Returns each lease that was promoted, with the delegations that it took over.
    pub fn list_promotions(&self) -> Vec<(LeaseId, Vec<DelegationNumber>)> {
        let promotions = self.log.lease_events.iter().map(|(&lease, events)| {
            let members = events.iter().flat_map(|event| match event {
                LeaseEvent::Promoted { group, members }
                    if !self.log.switched_groups.contains(group) =>
                {
                    &members[..]
                }
                _ => &[],
            });
            (lease, members.map(|member| member.notice.number).collect::<Vec<_>>())
        });
        promotions.filter(|(_, numbers)| !numbers.is_empty()).collect()
    }

    /// Counts the delegations whose standby became their primary.
    pub fn get_promoted_count(&self) -> u64 {
        self.log.promoted_count
    }

    pub fn get_reassigned_count(&self) -> u64 {
        self.log.reassigned_count
    }

    pub fn get_recovered_count(&self) -> u64 {
        self.log.recovered_count
    }

    pub fn get_expiries(&self) -> Expiries {
        self.log.expiries
    }

    pub fn get_checkpoint_count(&self) -> u32 {
        self.log.checkpoint_count
    }

    /// Returns the worst commit lag that the block's commits report.
    pub fn get_commit_lag_ms(&self) -> Option<u32> {
        Some(self.log.commit_lag_ms).filter(|&lag_ms| lag_ms > 0)
    }

    pub fn to_feed_block(&self, lease: LeaseId) -> FeedBlock {
        let mut events = self.log.lease_events.get(&lease).cloned().unwrap_or_default();
        for event in &mut events {
            if let &mut LeaseEvent::ModelStored { slot, ref encoding } = event
                && encoding.len() > MODEL_PART_BYTES
            {
                *event = LeaseEvent::ModelAnnounced { slot, byte_count: encoding.len() as u32 };
            }
        }
        if !events.is_empty() {
            let allowances = match self.state.get_rules().tracks_allowances {
                true => self.log.allowances.get(&lease).cloned(),
                false => self.state.compute_allowances(lease),
            };
            events.extend(allowances.map(LeaseEvent::Allowances));
        }
        let intake = self.intake.get_or_init(|| Intake::new(&self.state));
        let move_bytes = intake.count_move_bytes(&self.state, lease);
        let copy_bytes = self.state.get_copy_quotas().checkpoint_bytes;
        FeedBlock { height: self.get_height(), events, move_bytes, copy_bytes }
    }
}
