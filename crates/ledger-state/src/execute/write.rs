//! The transactions that name keys: `Write` and `Delegate`.

use std::collections::BTreeMap;
use std::sync::Arc;

use leasehold_machine::{Constraints, Transition};
use leasehold_protocol::{
    AbandonCause, Delegate, DelegationNumber, Effect, Error, KeyList, KeyTable, Operation,
    Principal, PrincipalId, RecordIndex, RecordSet, Sequence, Terms, check_limit,
    decode_operations,
};

use super::PendingBlock;
use super::cleanup::count_release_work;
use super::placement::{PlacementRequest, Size};
use crate::contents::Contents;
use crate::delegation::{Delegation, Lineage};
use crate::records::{RecordView, RecordWrite, collect_values, get_version_height, unpack_version};
use crate::state::{NameEntry, encode_name};
use crate::usage::ChargedMap;

/// An outcome is retained for a day, so it names no more changed keys than one write pays for.
const MAX_CONFLICT_KEYS: usize = leasehold_protocol::limits::ITEMS_PER_WRITE as usize;

/// The keys that a transaction takes from each resumable delegation.
type Conflicts = BTreeMap<DelegationNumber, Vec<String>>;

impl PendingBlock {
    pub(super) fn apply_write(
        &mut self,
        signer: PrincipalId,
        keys: &KeyList,
        operations: &[u8],
    ) -> Result<Effect, Error> {
        let written = list_written_records(operations, keys.len())?;
        let principal = self.state.get_principal(signer);
        let mut written_keys = written.iter().map(|&index| keys.get_key(index));
        check_permission(principal, written_keys.find(|key| !principal.may_write(key)))?;
        let views = self.state.read_views(keys.iter());
        let conflicts = check_locks(keys, &views, written.iter().copied())?;
        let values = run_operations(&self.state, keys, &views, operations, usize::MAX)?;
        let version = self.get_version();
        let create_write = |&index: &RecordIndex| {
            let (old, value) = (&views[usize::from(index)], values.get_value(index));
            // Only growth moves the charge, so a principal at its quota can still update records.
            let has_grown = value.map(<[u8]>::len) > old.value.map(<[u8]>::len);
            let payer = if has_grown { Some(signer) } else { old.payer };
            RecordWrite { key: keys.get_key(index), value, version, payer }
        };
        let writes: Vec<_> = written.iter().map(create_write).collect();

        self.abandon_conflicts(conflicts);
        self.state.store_records(&writes);
        self.log.writes.push((keys.clone(), written));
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
        let views = self.state.read_views(keys.iter());
        let conflicts = check_locks(keys, &views, 0..keys.len() as RecordIndex)?;
        let max_bytes = self.state.get_parameters().budget.get_max_delegation_bytes();
        let values =
            run_operations(&self.state, keys, &views, &request.operations, max_bytes)?.to_compact();
        let mut versions: Vec<_> = views.iter().map(|view| view.version).collect();
        let written = list_written_records(&request.operations, keys.len())?;
        let has_writes = !written.is_empty() || self.state.is_replaying_version_2();
        for index in written {
            versions[usize::from(index)] = self.get_version();
        }
        let size = Size::new(keys, values.get_value_bytes());
        let checksum = values.compute_checksum();
        let contents = Contents::new(values, checksum, versions.as_slice().into(), |index| {
            let view = &views[usize::from(index)];
            let is_unchanged = versions[usize::from(index)] == view.version;
            view.holder.filter(|_| is_unchanged)?.contents.find_shared(view.index)
        });
        let transfers = count_transferred_bytes(&views, &contents);
        let lease = self.choose_lease(&PlacementRequest::new(&request.placement), None, size)?;

        self.abandon_conflicts(conflicts);
        if !self.state.is_replaying_version_2() {
            for (number, byte_count) in transfers {
                let transfer = |row: &mut Delegation| row.contents.transferred_bytes += byte_count;
                self.state.update_charged_row(number, transfer);
            }
        }
        let (assignment, executor) = self.assign_lease(lease, None);
        self.state.store_locks(keys, assignment.origin);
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

    fn abandon_conflicts(&mut self, conflicts: Conflicts) {
        for (number, keys) in conflicts {
            self.abandon_delegation(number, AbandonCause::KeysChanged(keys));
        }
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

pub(super) fn check_permission(
    principal: &Principal,
    forbidden_key: Option<&str>,
) -> Result<(), Error> {
    let Some(key) = forbidden_key else { return Ok(()) };
    Err(Error::Unauthorized(format!("principal {:?} may not write key {key:?}", principal.name)))
}

/// Returns the distinct records that `operations` would write, in ascending order. They are needed
/// before the operations run, so that a locked key is reported as such whatever its value.
fn list_written_records(operations: &[u8], key_count: usize) -> Result<Vec<RecordIndex>, Error> {
    let mut written = Vec::new();
    for operation in decode_operations(operations) {
        match operation? {
            Operation::Transfer { record, target, .. } => written.extend([record, target]),
            operation if operation.is_guard() => {}
            operation => written.push(operation.get_header().1),
        }
    }
    written.sort_unstable();
    written.dedup();
    // Running the operations reports an index that is out of range.
    written.retain(|&index| usize::from(index) < key_count);
    Ok(written)
}

fn check_locks(
    keys: &KeyList,
    views: &[RecordView<'_>],
    indexes: impl Iterator<Item = RecordIndex>,
) -> Result<Conflicts, Error> {
    let mut conflicts = Conflicts::new();
    for index in indexes {
        let Some(holder) = views[usize::from(index)].holder else { continue };
        let (key, delegation) = (keys.get_key(index), holder.get_number());
        if holder.is_locking() {
            return Err(Error::Delegated { key: key.to_owned(), delegation });
        }
        if holder.is_resumable() {
            let changed_keys = conflicts.entry(delegation).or_default();
            changed_keys.extend((changed_keys.len() < MAX_CONFLICT_KEYS).then(|| key.to_owned()));
        }
    }
    Ok(conflicts)
}

fn run_operations(
    state: &crate::State,
    keys: &KeyList,
    views: &[RecordView<'_>],
    operations: &[u8],
    max_value_bytes: usize,
) -> Result<RecordSet, Error> {
    let mut values = collect_values(views);
    let has_version = |index: RecordIndex, expected| {
        unpack_version(&views[usize::from(index)].version) == expected
    };
    let check_size =
        |size| check_limit("the total size of the records in bytes", size, max_value_bytes);
    let keys = &KeyTable::new(keys.clone());
    let constraints = Constraints {
        keys,
        allows_overlapping_transfers: state.is_replaying_version_2(),
        has_version,
        check_size,
    };
    Transition::default().apply_operations(&mut values, operations, &constraints)?;
    Ok(values)
}
