//! The limits on revokes that no application asked for.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_client_core::HandleId;
use leasehold_protocol::{Body, DelegationInfo, DelegationNumber, Effect, EndReason, Height};

use super::Checker;
use crate::cluster::{ProcessIndex, parse_executor_name};
use crate::context::Counters;

/// The executor decides on a revoke at most this many blocks after the height that it names.
const DECISION_BLOCKS: u64 = 1;
/// A fault can cause a revoke for this many blocks: the client's backoff, and the report's lifetime.
const REPORT_BLOCKS: u64 = 45;

/// A healthy executor needs at most this many blocks for a final checkpoint.
const HAND_BACK_BLOCKS: u64 = 10;

/// A writer that its executor has served since `height`, with a working path ever since.
struct ServedWriter {
    delegation: DelegationNumber,
    executor: ProcessIndex,
    height: Height,
}

#[derive(Default)]
pub struct RevokeHistory {
    /// The origins of the delegations that an application revoked.
    explicit_origins: BTreeSet<DelegationNumber>,
    writers: BTreeMap<(ProcessIndex, HandleId), ServedWriter>,
    /// The last height at which each executor was unreachable on a new connection, or could not
    /// send a final checkpoint.
    outage_heights: BTreeMap<ProcessIndex, Height>,
    /// The last height at which a fault could delay each executor's final checkpoints.
    disturbance_heights: BTreeMap<ProcessIndex, Height>,
}

impl RevokeHistory {
    pub fn record_explicit_revoke(&mut self, origin: DelegationNumber) {
        self.explicit_origins.insert(origin);
    }

    pub fn remove_writer(&mut self, client: ProcessIndex, handle: HandleId) {
        self.writers.remove(&(client, handle));
    }

    pub fn remove_client(&mut self, client: ProcessIndex) {
        self.writers.retain(|key, _| key.0 != client);
    }

    /// The path between `client` and `executor` may be silent for longer than a writer is awaited.
    pub fn record_path_fault(&mut self, client: ProcessIndex, executor: ProcessIndex) {
        self.writers.retain(|key, writer| (key.0, writer.executor) != (client, executor));
    }

    pub fn record_disturbance(&mut self, executor: ProcessIndex, height: Height) {
        self.disturbance_heights.insert(executor, height);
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

    /// An executor without a fault returns a revoked delegation before the ledger reverts it, also
    /// one that learned of the revoke from its promotion.
    fn check_hand_back(&self, info: &DelegationInfo) {
        if !info.end.as_ref().is_some_and(|end| end.is_reverted && end.reason == EndReason::Revoked)
        {
            return;
        }
        let start_height = self.get_height().saturating_sub(HAND_BACK_BLOCKS);
        let earlier =
            super::find_delegation(self.get_state_at(start_height), info.assignment.number);
        let executor = parse_executor_name(&info.executor);
        let disturbance_height = self.revokes.disturbance_heights.get(&executor);
        assert!(
            earlier.is_none_or(|earlier| earlier.assignment.lease != info.assignment.lease)
                || disturbance_height
                    .is_some_and(|&height| height + HAND_BACK_BLOCKS >= start_height),
            "P5: healthy executor {executor} does not return revoked delegation {}",
            info.assignment.number
        );
    }

    /// `infos` are the delegations that were active before the latest block, as of that block.
    pub(super) fn check_automatic_revokes(
        &self,
        infos: &[DelegationInfo],
        transactions: &[(Body, Effect)],
        counters: &mut Counters,
    ) {
        let RevokeHistory { explicit_origins, writers, outage_heights, .. } = &self.revokes;
        for info in infos {
            let number = info.assignment.number;
            self.check_hand_back(info);
            let Some(revoke_height) =
                info.revoke_height.filter(|_| !explicit_origins.contains(&info.assignment.origin))
            else {
                continue;
            };
            if revoke_height == self.get_height() {
                *counters.entry("delegation.revoked_as_unreachable").or_default() += 1;
                let decision_height = find_decision_height(info, transactions)
                    .expect("an executor's revoke started the revocation");
                let served = writers.iter().find(|(_, writer)| {
                    (writer.delegation, writer.executor)
                        == (number, parse_executor_name(&info.executor))
                        && writer.height + DECISION_BLOCKS < decision_height
                });
                assert!(
                    served.is_none(),
                    "P5: delegation {number} is revoked although writer {:?} can reach its executor",
                    served.map(|(key, _)| key)
                );
            }
            if info
                .end
                .as_ref()
                .is_some_and(|end| end.is_reverted && end.reason == EndReason::Revoked)
            {
                let outage_height = outage_heights.get(&parse_executor_name(&info.executor));
                assert!(
                    outage_height.is_some_and(|&height| revoke_height <= height + REPORT_BLOCKS),
                    "P5: a degraded client link reverts delegation {number} of a reachable executor"
                );
            }
        }
    }
}

/// Returns the height that the executor's revoke of the delegation names.
fn find_decision_height(info: &DelegationInfo, transactions: &[(Body, Effect)]) -> Option<Height> {
    transactions.iter().find_map(|(body, _)| match body {
        Body::RevokeUnreachable(revoke)
            if revoke.owner == info.owner
                && (revoke.numbers.as_ref())
                    .map_or(revoke.lease == info.assignment.lease, |numbers| {
                        numbers.contains(&info.assignment.number)
                    }) =>
        {
            Some(revoke.height)
        }
        _ => None,
    })
}
