//! The transactions that name keys: `Write` and `Delegate`.

use std::collections::BTreeMap;
use std::sync::Arc;

use leasehold_protocol::{
    Delegate, DelegationNumber, Effect, Error, KeyList, PrincipalId, RecordSet, Sequence, Terms,
    check_limit,
};

use super::PendingBlock;
use super::change::{Change, Evaluation, check_permission};
use super::cleanup::count_release_work;
use super::placement::{PlacementRequest, Size};
use crate::State;
use crate::contents::Contents;
use crate::delegation::{Delegation, Lineage};
use crate::records::{PackedVersion, RecordView, get_version_height};
use crate::state::{NameEntry, encode_name};
use crate::usage::ChargedMap;

/// The records of a `Delegate` after its operations.
struct InitialRecords {
    evaluation: Evaluation,
    contents: Contents,
    size: Size,
    /// The result of `count_transferred_bytes`.
    transfers: BTreeMap<DelegationNumber, u32>,
}

impl InitialRecords {
    /// `version` is that of the records that `change` writes.
    fn new(
        state: &State,
        (change, views): (&Change<'_>, &[RecordView<'_>]),
        locked_keys: &KeyList,
        version: PackedVersion,
    ) -> Result<Self, Error> {
        let evaluation = change.run_operations(state, views)?;
        let views = &views[..locked_keys.len()];
        let values = RecordSet::copy_values(evaluation.values.iter().take(views.len()));
        let max_bytes = state.get_parameters().budget.get_max_delegation_bytes();
        check_limit("the total size of the records in bytes", values.get_value_bytes(), max_bytes)?;
        let mut versions: Vec<_> = views.iter().map(|view| view.version).collect();
        for &index in &change.written {
            versions.get_mut(usize::from(index)).into_iter().for_each(|entry| *entry = version);
        }
        let size = Size::new(locked_keys, values.get_value_bytes());
        let checksum = values.compute_checksum();
        let contents = Contents::new(values, checksum, versions.as_slice().into(), |index| {
            let view = &views[usize::from(index)];
            let is_unchanged = versions[usize::from(index)] == view.version;
            view.holder.filter(|_| is_unchanged)?.contents.find_shared(view.index)
        });
        Ok(Self {
            transfers: count_transferred_bytes(views, &contents),
            evaluation,
            contents,
            size,
        })
    }
}

impl PendingBlock {
    pub(super) fn apply_write(
        &mut self,
        signer: PrincipalId,
        keys: &KeyList,
        operations: &[u8],
    ) -> Result<Effect, Error> {
        let change = Change::new(&self.state, signer, (keys, 0), operations)?;
        let evaluation = self.take_records(
            &change,
            |state, views| change.run_operations(state, views),
            |_, evaluation| Ok(evaluation),
        )?;
        self.store_change(&change, &evaluation);
        Ok(Effect::Done)
    }

    pub(super) fn apply_delegate(
        &mut self,
        owner: PrincipalId,
        request: &Delegate,
    ) -> Result<Effect, Error> {
        let keys = &request.keys;
        let lineage = Lineage::from((owner, request.name.clone(), keys.clone()));
        let principal = self.state.get_principal(owner);
        check_permission(principal, lineage.find_forbidden_key(principal))?;
        if let Some(entry) = self.state.find_name(owner, &request.name) {
            return self.repeat_delegate(&lineage, &entry);
        }
        self.state.check_unused_name(owner, &request.name)?;
        let all_keys = match request.unlocked_keys.is_empty() {
            true => keys.clone(),
            false => KeyList::new(keys.iter().chain(request.unlocked_keys.iter()))
                .and_then(|all_keys| all_keys.check_distinct().map(|()| all_keys))?,
        };
        let change = Change::new(&self.state, owner, (&all_keys, keys.len()), &request.operations)?;
        let refunds = self.state.check_refunds(owner, keys, &request.refunds)?;
        let (placement, version) = (PlacementRequest::new(&request.placement), self.get_version());
        let (lease, InitialRecords { evaluation, contents, transfers, .. }) = self.take_records(
            &change,
            |state, views| InitialRecords::new(state, (&change, views), keys, version),
            |block, records| Ok((block.choose_lease(&placement, None, records.size)?, records)),
        )?;

        if !self.state.is_replaying_version_2() {
            for (number, byte_count) in transfers {
                let transfer = |row: &mut Delegation| row.contents.transferred_bytes += byte_count;
                self.state.update_charged_row(number, transfer);
            }
        }
        let (assignment, executor) = self.assign_lease(lease, None);
        self.state.store_locks(keys, assignment.origin);
        let has_writes = !change.written.is_empty() || self.state.is_replaying_version_2();
        let entry =
            NameEntry { origin: assignment.origin, lineage_digest: lineage.digest, has_writes };
        self.state.insert_charged(&ChargedMap::NAMES, &encode_name(owner, &request.name), &entry);
        let row = Delegation {
            lineage: Arc::new(lineage),
            assignment,
            executor,
            terms: Terms {
                end_height: assignment.start_height.saturating_add(request.duration_blocks),
                checkpoint_interval_ms: request.checkpoint_interval_ms,
                weight: request.weight,
                closed_slots: 0,
                has_standby: request.has_standby,
                reassigns: request.reassigns,
            },
            revoke_height: None,
            sequence: Sequence(0),
            committed_height: assignment.start_height,
            slots: Arc::default(),
            contents,
            end: None,
            membership: None,
            reserved_until: None,
            reassignment_count: 0,
        };
        self.created_work += count_release_work(&row) + 1;
        self.start_delegation(row);
        self.declare_refunds(owner, assignment.origin, refunds);
        self.store_change(&change, &evaluation);
        Ok(Effect::Delegated { assignment, is_new: true })
    }

    fn repeat_delegate(&self, lineage: &Lineage, entry: &NameEntry) -> Result<Effect, Error> {
        let delegation = self.state.find_latest_number(entry.origin);
        if entry.lineage_digest != lineage.digest {
            return Err(Error::NameConflict { name: lineage.name.clone(), delegation });
        }
        let info = self.state.find_info(delegation, false).expect("a name goes with its last row");
        Ok(Effect::Delegated { assignment: info.assignment, is_new: false })
    }
}

/// Returns the bytes that `contents` shares with each ended delegation in `views`. A value that
/// such a delegation wrote itself stays charged to it, in place of the one that it replaced.
fn count_transferred_bytes(
    views: &[RecordView<'_>],
    contents: &Contents,
) -> BTreeMap<DelegationNumber, u32> {
    let mut byte_counts = BTreeMap::new();
    for (view, version) in views.iter().zip(contents.get_versions().iter()) {
        if let Some((holder, value)) = view.holder.zip(view.value)
            && contents.is_split()
            && holder.contents.is_split()
            && get_version_height(version) < holder.assignment.start_height
        {
            *byte_counts.entry(holder.get_number()).or_default() += value.len() as u32;
        }
    }
    byte_counts
}
