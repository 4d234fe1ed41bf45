//! Which transactions of a block a viewer may see.

use leasehold_protocol::{Body, Delegate, DelegationNumber, KeyList, iterate_credits};

use super::Viewer;
use super::temporary::hides_ended_recording;
use crate::records::RecordReader;
use crate::{BlockEffects, State};

/// What a transaction and its receipt can show.
#[derive(Default)]
struct Exposure<'a> {
    /// Every key or prefix in any field.
    keys: Vec<&'a str>,
    /// Those of which it can show any record or key.
    delegations: Vec<DelegationNumber>,
}

impl<'a> Exposure<'a> {
    /// Returns `None` if that can be any record.
    fn new(body: &'a Body) -> Option<Self> {
        let mut exposure = Self::default();
        match body {
            Body::Write { keys, operations } => exposure.add_keys(&[keys], &[operations]),
            Body::Delegate(_) | Body::DelegateBatch(_) => {
                for it in body.get_delegates() {
                    let lists = [&it.keys, &it.prefixes, &it.unlocked_keys];
                    exposure.add_keys(&lists, &[&it.operations, &it.refunds]);
                    exposure.keys.extend(it.temporary.remainders.iter().map(|it| &*it.target));
                }
            }
            Body::AddKeys(it) => {
                exposure.add_keys(&[&it.keys, &it.unlocked_keys], &[&it.operations, &it.refunds]);
                exposure.delegations.push(it.delegation);
            }
            Body::Commit(commit) => {
                for checkpoint in &commit.checkpoints {
                    exposure.add_keys(&[], &[checkpoint.get_credits()]);
                    exposure.delegations.push(checkpoint.delegation);
                }
            }
            // Their receipts name a key that the owner may no longer write.
            Body::Extend(extensions) => {
                exposure.delegations.extend(extensions.iter().map(|it| it.0))
            }
            Body::Resume { delegations, .. } | Body::ReplaceProgram { delegations, .. } => {
                exposure.delegations.extend(delegations)
            }
            // Its samples may come from any delegation that its executor has had, however long ago.
            Body::PublishModel { .. } => return None,
            Body::Revoke(_)
            | Body::RevokeLease(_)
            | Body::ReportUnreachable(_)
            | Body::RevokeUnreachable(_)
            | Body::RevokeRange { .. }
            | Body::RevertUnreachable { .. }
            | Body::WithdrawRevokes(_)
            | Body::DeclineRecoveries { .. }
            | Body::Close(_)
            | Body::CloseSlots { .. }
            | Body::ResetSlot { .. }
            | Body::Register(_)
            | Body::Expire(_)
            | Body::Administer { .. }
            | Body::Cordon { .. }
            | Body::SetQuota(_)
            | Body::FinalizeUpgrade(_)
            | Body::RetireNames { .. }
            | Body::Reconfigure { .. }
            | Body::DeployProgram(_)
            | Body::RemoveProgram(_) => {}
        }
        Some(exposure)
    }

    /// A credit among `operations` names its target itself.
    fn add_keys(&mut self, lists: &[&'a KeyList], operations: &[&'a [u8]]) {
        self.keys.extend(lists.iter().flat_map(|list| list.iter()));
        self.keys.extend(operations.iter().flat_map(|it| iterate_credits(it)).map(|it| it.target));
    }
}

impl BlockEffects {
    /// Returns whether a transaction's encoding, or the receipt that its ID finds, could show
    /// `viewer` a private record. Its result does not matter, since a failed one can be in a block.
    pub fn hides_transaction(&self, body: &Body, viewer: Viewer<'_>) -> bool {
        if matches!(viewer, Viewer::Unrestricted) {
            return false;
        }
        // Also one that failed, since its owner will repeat it.
        let is_private =
            |request: &Delegate| !request.private_prefixes.is_empty() || request.public.is_some();
        if body.get_delegates().iter().any(is_private) {
            return true;
        }
        let Some(Exposure { keys, delegations }) = Exposure::new(body) else { return true };
        delegations.into_iter().any(|number| self.get_state().hides_delegation(number, viewer))
            // An outcome later in the block may have deleted a record that the transaction guards.
            || self.get_states().iter().any(|state| state.hides_any_key(&keys, viewer))
    }
}

impl State {
    fn hides_delegation(&self, number: DelegationNumber, viewer: Viewer<'_>) -> bool {
        let latest = self.find_latest_number(self.find_origin(number));
        match self.find_delegation(latest) {
            Some(row) if !row.has_private_keys() => false,
            Some(row) if self.is_restricted(row, viewer) => true,
            // The number of a recovery that did not commit may stand for any delegation.
            _ => (self.find_info(number, false))
                .is_none_or(|info| hides_ended_recording(&info, viewer)),
        }
    }

    fn hides_any_key(&self, keys: &[&str], viewer: Viewer<'_>) -> bool {
        let mut reader = RecordReader::new(self);
        self.has_private_records()
            && keys.iter().any(|key| self.hides_record(key, &reader.read_record(key), viewer))
    }
}
