//! The row of a delegation that is active or still holds its records.
//!
//! Its large parts are shared and carry their own digests, so that a revert or a resume costs the
//! same for any number of records.

use std::sync::Arc;

use leasehold_machine::DelegationMachine;
use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{
    AdditionGrant, AdditionNotice, Affinity, Assignment, CommittedState, Continuation,
    DelegationInfo, DelegationNumber, End, Grant, GrantNotice, GroupId, HOST_FAILURE_PREFIX,
    Height, KeyList, LeaseId, Outcome, Placement, Principal, ProgramStatus, RecordIndex, Sequence,
    SlotState, Terms, count_grant_bytes,
};
use serde::{Deserialize, Serialize};

use crate::contents::Contents;
use crate::lineage::Lineage;
use crate::packed_version::{PackedVersion, pack_version, unpack_version};
use crate::store::{Digest, Row, compute_digest};

/// The charge for a row, its index entries and its cleanup task, beyond its variable parts.
const ROW_BYTES: u64 = 768;
const SLOT_BYTES: u64 = 64;
/// A record's version, and its position in the values.
const RECORD_BYTES: u64 = 24;
/// A key's lock, and its position in the key list. Both also hold its text.
const KEY_BYTES: u64 = 40;
const _: () =
    assert!(RECORD_BYTES + KEY_BYTES == leasehold_protocol::limits::DELEGATED_RECORD_BYTES as u64);
pub(crate) const MAX_FAILED_LEASES: usize = 16;

/// A row of [`crate::State`], and shared as that is. `snapshot::sharing` encodes the skipped fields.
#[derive(Clone)]
pub struct Delegation {
    pub lineage: Arc<Lineage>,
    pub assignment: Assignment,
    pub executor: Arc<str>,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub sequence: Sequence,
    /// The number of its program's last committed tick, or 0.
    pub last_tick: u64,
    pub program_status: Option<Box<ProgramStatus>>,
    pub committed_height: Height,
    pub slots: Arc<[SlotState]>,
    pub contents: Contents,
    pub end: Option<End>,
    pub affinity: Option<Affinity>,
    pub membership: Option<Membership>,
    /// The last block that can reassign this reverted delegation, whose records are locked so long.
    pub reserved_until: Option<Height>,
    /// The reassignments in a row that led to this delegation.
    pub reassignment_count: u8,
    /// Whether the outcome has deleted the temporary records. `contents` still has their values.
    pub has_deleted_temporary: bool,
    pub locality: Locality,
    pub public: leasehold_protocol::PublicKeys,
    /// As in `DelegationInfo`.
    pub upgrade_error: Option<Arc<str>>,
    /// Its program's view of presence, with one bit per slot.
    pub connected_slots: u64,
    /// Has the bit of each slot that nobody has opened since its last reset.
    pub unopened_slots: u64,
}

leasehold_protocol::define_layout!(Delegation {
    released: [assignment, executor, terms] revoke_height [
        sequence, last_tick, program_status, committed_height, slots, end, affinity, membership,
        reserved_until, reassignment_count, has_deleted_temporary, locality
    ],
    skipped: [lineage, contents],
    added: [
        public,
        upgrade_error,
        connected_slots,
        unopened_slots,
    ],
});

/// Where a delegation's successors and standbys may be.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Locality {
    /// `None` until it names a region, or runs on an executor that has one.
    pub region: Option<Arc<str>>,
    pub allows_remote_standby: bool,
    /// The leases of the consecutive predecessors that ended with a program error, oldest first.
    pub failed_leases: Vec<LeaseId>,
}

impl Locality {
    /// Returns this locality with the settings that `placement` has.
    pub fn with_placement(&self, placement: &Placement) -> Self {
        Self {
            region: placement.region.as_deref().map(Arc::from).or_else(|| self.region.clone()),
            allows_remote_standby: self.allows_remote_standby || placement.allows_remote_standby,
            failed_leases: self.failed_leases.clone(),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Membership {
    pub group: GroupId,
    /// The block of the last failover, or 0. A commit with an earlier reference is of an earlier
    /// term, even if it comes from the same lease.
    pub promotion_height: Height,
}

impl Delegation {
    pub fn get_number(&self) -> DelegationNumber {
        self.assignment.number
    }

    /// Returns the leases that a successor avoids, since their hosts may be why its program fails.
    /// Without `Rules::avoids_only_host_failures`, the program's own errors counted too.
    pub(crate) fn list_failed_leases(&self, counts_any_error: bool) -> Vec<LeaseId> {
        let is_host_failure =
            |error: &str| counts_any_error || error.starts_with(HOST_FAILURE_PREFIX);
        if !self.get_program_error().is_some_and(is_host_failure) {
            return Vec::new();
        }
        let earlier = &self.locality.failed_leases;
        let start = (earlier.len() + 1).saturating_sub(MAX_FAILED_LEASES);
        [&earlier[start..], &[self.assignment.lease]].concat()
    }

    /// Includes the added records.
    pub fn get_value_bytes(&self) -> u64 {
        self.contents.get_value_bytes() + self.lineage.count_added_value_bytes()
    }

    /// Yields the key, the value and the version of each record, the added ones included.
    pub fn iterate_records(&self) -> impl Iterator<Item = (&str, Option<&[u8]>, PackedVersion)> {
        let versions = self.contents.get_versions().iter().copied();
        let added = self.lineage.additions.iter().flat_map(|addition| {
            let version = pack_version(addition.version.0, addition.version.1);
            addition.records.iter().map(move |value| (value, version))
        });
        let values = self.contents.iterate_values().zip(versions).chain(added);
        self.lineage.iterate_keys().zip(values).map(|(key, (value, version))| (key, value, version))
    }

    /// Returns the row's size for its owner's quota. It is never less than what the same records
    /// are charged outside a delegation, so a hand-back is not growth.
    pub fn count_charged_bytes(&self) -> u64 {
        let Lineage { name, table, additions, temporary, deposits, .. } = &*self.lineage;
        let key_count = self.lineage.count_keys() as u64;
        let added_text = additions.iter().map(|addition| addition.keys.get_text_bytes());
        let text_bytes = table.get_keys().get_text_bytes() + added_text.sum::<usize>();
        let key_bytes =
            KEY_BYTES * key_count + 2 * text_bytes as u64 + table.count_other_key_bytes();
        let epoch_count: usize = self.slots.iter().map(|slot| slot.epoch_starts.len()).sum();
        let own_bytes = ROW_BYTES
            + (name.len() + self.executor.len() + size_of::<u64>() * epoch_count) as u64
            + temporary.count_text_bytes() as u64
            + deposits.iter().map(|it| RECORD_BYTES + it.target.len() as u64).sum::<u64>()
            + 2 * self.lineage.private_prefixes.get_text_bytes() as u64
            + self.public.get_list().map_or(0, count_list_bytes)
            + SLOT_BYTES * self.slots.len() as u64
            + self.terms.slot_generations.count_bytes() as u64
            + self.get_program_error().map_or(0, str::len) as u64
            + self.upgrade_error.as_deref().map_or(0, str::len) as u64
            + RECORD_BYTES * key_count;
        if self.end.as_ref().is_some_and(|end| end.continuation.get_successor().is_some()) {
            // The successor is charged for what it inherited. Keys that can change may not be.
            let has_own_keys = !(table.is_original() && additions.is_empty());
            let lineage_bytes = key_bytes + self.lineage.count_added_value_bytes();
            return own_bytes
                + if has_own_keys { lineage_bytes } else { 0 }
                + self.contents.count_bytes_copied_since(self.assignment.start_height);
        }
        own_bytes + key_bytes + self.get_value_bytes() - u64::from(self.contents.transferred_bytes)
    }

    pub fn get_program_error(&self) -> Option<&str> {
        self.program_status.as_ref()?.error.as_deref()
    }

    pub fn get_next_tick_ms(&self) -> Option<u64> {
        self.program_status.as_ref()?.next_tick_ms
    }

    /// Whether another executor gets its load at once if its own fails.
    pub fn is_protected(&self) -> bool {
        self.terms.has_standby || self.terms.reassigns
    }

    pub fn is_active(&self) -> bool {
        self.end.is_none()
    }

    /// Whether no transaction but its own may change or lock its records.
    pub fn is_locking(&self) -> bool {
        self.is_active() || self.reserved_until.is_some()
    }

    /// Only the last delegation of a name has one.
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match &self.end.as_ref()?.continuation {
            Continuation::Terminal(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Whether it has declared temporary records, and they are not deleted yet.
    pub fn has_temporary_records(&self) -> bool {
        !self.lineage.temporary.is_empty() && !self.has_deleted_temporary
    }

    /// Whether the outcome has deleted `key`.
    pub fn has_deleted(&self, key: &str) -> bool {
        self.has_deleted_temporary && self.lineage.temporary.find_prefix(key).is_some()
    }

    pub fn is_resumable(&self) -> bool {
        self.end.as_ref().is_some_and(|end| end.continuation.is_resumable())
    }

    /// Whether `owner` could still create it.
    pub fn is_permitted_for(&self, owner: &Principal) -> bool {
        !owner.keys.is_empty() && self.lineage.find_forbidden_key(owner).is_none()
    }

    pub fn to_info(&self, with_keys: bool) -> DelegationInfo {
        DelegationInfo {
            assignment: self.assignment,
            name: self.lineage.name.clone(),
            owner: self.lineage.owner,
            executor: self.executor.as_ref().to_owned(),
            terms: self.terms.clone(),
            revoke_height: self.revoke_height,
            committed_sequence: self.sequence,
            committed_height: self.committed_height,
            slots: self.slots.to_vec(),
            end: self.end.clone(),
            keys: with_keys.then(|| self.list_keys()),
            prefixes: with_keys.then(|| {
                KeyList::new(self.lineage.table.iterate_prefixes())
                    .expect("a prefix is a valid key")
            }),
            temporary: with_keys.then(|| self.lineage.temporary.clone()),
            private_prefixes: self.lineage.private_prefixes.clone(),
            public: self.public.clone(),
            group: None,
            standby: None,
            is_reserved: self.reserved_until.is_some(),
            region: self.locality.region.as_deref().map(str::to_owned),
            program_error: self.get_program_error().map(str::to_owned),
            upgrade_error: self.upgrade_error.as_deref().map(str::to_owned),
        }
    }

    /// A checkpoint can fill the table while an addition is pending. Such keys are omitted: the
    /// executor declines them.
    fn list_keys(&self) -> KeyList {
        match self.lineage.additions.is_empty() {
            true => self.lineage.table.get_keys().clone(),
            false => KeyList::new(self.lineage.iterate_keys().take(MAX_RECORDS))
                .expect("the keys are valid"),
        }
    }

    /// Returns the last checkpoint. It omits the additions since, which may still be refunded.
    /// `max_bytes` is the limit on a delegation's size.
    pub fn to_committed_state(&self, max_bytes: usize) -> CommittedState {
        CommittedState {
            sequence: self.sequence,
            keys: self.lineage.table.clone(),
            records: self.contents.to_record_set(),
            addition_count: self.lineage.count_additions(),
            allows_replay: self.lineage.deposits.is_empty() && self.accepts_additions(max_bytes),
            is_redacted: false,
        }
    }

    /// Returns whether a successor accepts all pending additions, which must have no deposits.
    fn accepts_additions(&self, max_bytes: usize) -> bool {
        let additions = &self.lineage.additions;
        additions.is_empty() || {
            let mut machine = DelegationMachine::new(&self.to_grant(Vec::new(), Vec::new()));
            let buffer = &mut Vec::new();
            additions.iter().all(|addition| {
                let grant = AdditionGrant { addition: addition.clone(), deposits: Vec::new() };
                let entry = machine.apply_addition(&grant, max_bytes, buffer);
                entry.is_some_and(|entry| !entry.writes.is_empty())
            })
        }
    }

    pub fn count_grant_bytes(&self) -> u32 {
        count_grant_bytes(self.lineage.table.get_keys(), self.contents.get_value_bytes() as usize)
    }

    pub fn to_addition_notice(&self) -> AdditionNotice {
        let additions = self.lineage.additions.iter();
        let sizes = additions.map(|it| count_grant_bytes(&it.keys, it.records.get_value_bytes()));
        AdditionNotice {
            count: self.lineage.count_additions(),
            byte_count: sizes.max().unwrap_or(0),
        }
    }

    pub fn to_notice(&self) -> GrantNotice {
        let (number, byte_count) = (self.get_number(), self.count_grant_bytes());
        let group = self.membership.map(|membership| membership.group);
        GrantNotice {
            number,
            terms: self.terms.clone(),
            group,
            byte_count,
            additions: self.to_addition_notice(),
        }
    }

    pub fn to_grant(
        &self,
        refund_sources: Vec<String>,
        deposit_targets: Vec<RecordIndex>,
    ) -> Grant {
        Grant {
            assignment: self.assignment,
            owner: self.lineage.owner,
            sequence: self.sequence,
            last_tick: self.last_tick,
            next_tick_ms: self.get_next_tick_ms(),
            connected_slots: self.connected_slots,
            slots: self.slots.to_vec(),
            keys: self.lineage.table.clone(),
            refund_sources,
            deposit_targets,
            temporary: self.lineage.temporary.clone(),
            records: self.contents.to_record_set(),
            versions: self.contents.get_versions().iter().map(unpack_version).collect(),
        }
    }
}

fn count_list_bytes(set: &leasehold_protocol::KeySet) -> u64 {
    set.keys.iter().chain(&set.prefixes).map(|key| RECORD_BYTES + key.len() as u64).sum()
}

impl Row for Delegation {
    fn get_id(&self) -> u64 {
        self.get_number().0
    }

    fn compute_digest(&self) -> Digest {
        let Self {
            lineage,
            assignment,
            executor,
            terms,
            revoke_height,
            sequence,
            last_tick,
            program_status,
            committed_height,
            slots,
            contents,
            end,
            affinity,
            membership,
            reserved_until,
            reassignment_count,
            locality,
            has_deleted_temporary,
            ..
        } = self;
        let end = (
            end,
            affinity,
            membership,
            reserved_until,
            reassignment_count,
            has_deleted_temporary,
            locality,
        );
        let progress = (
            sequence,
            last_tick,
            program_status,
            committed_height,
            slots,
            contents.get_checksums(),
        );
        let fields = (lineage.digest, assignment, executor, terms, revoke_height, progress, end);
        match &self.encode_added_fields()[..] {
            [] => compute_digest(&fields),
            added_fields => compute_digest(&(fields, added_fields)),
        }
    }
}
