//! The row of a delegation that is active or still holds its records.
//!
//! Its large parts are shared and carry their own digests, so that a revert or a resume costs the
//! same for any number of records.

use std::sync::Arc;

use leasehold_protocol::{
    Assignment, Continuation, DelegationInfo, DelegationNumber, End, Grant, GrantNotice, GroupId,
    Height, KeyList, Principal, PrincipalId, Sequence, SlotState, Terms, count_grant_bytes,
};
use serde::{Deserialize, Serialize};

use crate::contents::Contents;
use crate::records::unpack_version;
use crate::store::{Digest, Row, compute_digest};

/// The charge for a row, its index entries and its cleanup task, beyond its variable parts.
const ROW_BYTES: u64 = 768;
const SLOT_BYTES: u64 = 64;
/// A record's version, and its position in the values.
const RECORD_BYTES: u64 = 24;
/// A key's lock, and its position in the key list. Both also hold its text.
const KEY_BYTES: u64 = 40;

/// `snapshot::sharing` encodes the skipped fields.
#[derive(Clone, Serialize, Deserialize)]
pub struct Delegation {
    #[serde(skip)]
    pub lineage: Arc<Lineage>,
    pub assignment: Assignment,
    pub executor: Arc<str>,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub sequence: Sequence,
    pub committed_height: Height,
    pub slots: Arc<[SlotState]>,
    #[serde(skip)]
    pub contents: Contents,
    pub end: Option<End>,
    pub membership: Option<Membership>,
    /// The last block that can reassign this reverted delegation, whose records are locked so long.
    pub reserved_until: Option<Height>,
    /// The reassignments in a row that led to this delegation.
    pub reassignment_count: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Membership {
    pub group: GroupId,
    /// The block of the last failover, or 0. A commit with an earlier reference is of an earlier
    /// term, even if it comes from the same lease.
    pub promotion_height: Height,
}

/// What a delegation shares with its successors.
#[derive(Deserialize)]
#[serde(from = "(PrincipalId, String, KeyList)")]
pub struct Lineage {
    pub owner: PrincipalId,
    pub name: String,
    pub keys: KeyList,
    /// A prefix of all keys, which often answers a question about each of them.
    pub key_prefix: Box<str>,
    /// Covers the owner, the name, and the keys in their order.
    pub digest: Digest,
}

impl From<(PrincipalId, String, KeyList)> for Lineage {
    fn from(fields: (PrincipalId, String, KeyList)) -> Self {
        let digest = compute_digest(&fields);
        let (owner, name, keys) = fields;
        Self { owner, name, key_prefix: find_common_prefix(&keys).into(), keys, digest }
    }
}

impl Default for Lineage {
    fn default() -> Self {
        (PrincipalId(0), String::new(), KeyList::default()).into()
    }
}

impl Serialize for Lineage {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.owner, &self.name, &self.keys).serialize(serializer)
    }
}

impl Lineage {
    /// Returns a key that `principal` may not write, if there is one.
    pub fn find_forbidden_key(&self, principal: &Principal) -> Option<&str> {
        if principal.may_write(&self.key_prefix) {
            return None;
        }
        self.keys.iter().find(|key| !principal.may_write(key))
    }
}

fn find_common_prefix(keys: &KeyList) -> &str {
    let prefix = keys.iter().reduce(|prefix, key| {
        let length = prefix.bytes().zip(key.bytes()).take_while(|(a, b)| a == b).count();
        &prefix[..prefix.floor_char_boundary(length)]
    });
    prefix.unwrap_or_default()
}

impl Delegation {
    pub fn get_number(&self) -> DelegationNumber {
        self.assignment.number
    }

    pub fn get_value_bytes(&self) -> u64 {
        self.contents.get_value_bytes()
    }

    /// Returns the row's size for its owner's quota. It is never less than what the same records
    /// are charged outside a delegation, so a hand-back is not growth.
    pub fn count_charged_bytes(&self) -> u64 {
        let Lineage { name, keys, .. } = &*self.lineage;
        let epoch_count: usize = self.slots.iter().map(|slot| slot.epoch_starts.len()).sum();
        let own_bytes = ROW_BYTES
            + (name.len() + self.executor.len() + size_of::<u64>() * epoch_count) as u64
            + SLOT_BYTES * self.slots.len() as u64
            + RECORD_BYTES * keys.len() as u64;
        if let Some(End { continuation: Continuation::Successor(_), .. }) = self.end {
            // The successor is charged for what it inherited.
            return own_bytes
                + self.contents.count_bytes_copied_since(self.assignment.start_height);
        }
        let key_bytes = KEY_BYTES * keys.len() as u64 + 2 * keys.get_text_bytes() as u64;
        own_bytes + key_bytes + self.get_value_bytes() - u64::from(self.contents.transferred_bytes)
    }

    pub fn is_active(&self) -> bool {
        self.end.is_none()
    }

    /// Whether no transaction but its own may change or lock its records.
    pub fn is_locking(&self) -> bool {
        self.is_active() || self.reserved_until.is_some()
    }

    pub fn is_resumable(&self) -> bool {
        matches!(self.end, Some(End { continuation: Continuation::Resumable, .. }))
    }

    /// Returns the delegation's entry in `Maps::lease_delegations`.
    pub fn get_lease_entry(&self) -> [u64; 3] {
        [self.assignment.lease.0, self.lineage.owner.0.into(), self.get_number().0]
    }

    /// Returns the delegation's entry in `Maps::owner_delegations`.
    pub fn get_owner_entry(&self) -> [u64; 2] {
        [self.lineage.owner.0.into(), self.get_number().0]
    }

    /// Returns the delegation's entry in `Maps::revocations`, if it was revoked.
    pub fn get_revocation_entry(&self) -> Option<[u64; 4]> {
        let [lease, owner, number] = self.get_lease_entry();
        Some([lease, owner, self.revoke_height?.0, number])
    }

    pub fn to_info(&self, with_keys: bool) -> DelegationInfo {
        DelegationInfo {
            assignment: self.assignment,
            name: self.lineage.name.clone(),
            owner: self.lineage.owner,
            executor: self.executor.as_ref().to_owned(),
            terms: self.terms,
            revoke_height: self.revoke_height,
            committed_sequence: self.sequence,
            committed_height: self.committed_height,
            slots: self.slots.to_vec(),
            end: self.end.clone(),
            keys: with_keys.then(|| self.lineage.keys.clone()),
            group: None,
            standby: None,
            is_reserved: self.reserved_until.is_some(),
        }
    }

    pub fn count_grant_bytes(&self) -> u32 {
        count_grant_bytes(&self.lineage.keys, self.get_value_bytes() as usize)
    }

    pub fn to_notice(&self) -> GrantNotice {
        let (number, byte_count) = (self.get_number(), self.count_grant_bytes());
        let group = self.membership.map(|membership| membership.group);
        GrantNotice { number, terms: self.terms, group, byte_count }
    }

    pub fn to_grant(&self) -> Grant {
        Grant {
            assignment: self.assignment,
            owner: self.lineage.owner,
            sequence: self.sequence,
            slots: self.slots.to_vec(),
            keys: self.lineage.keys.clone(),
            records: self.contents.to_record_set(),
            versions: self.contents.get_versions().iter().map(unpack_version).collect(),
        }
    }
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
            committed_height,
            slots,
            contents,
            end,
            membership,
            reserved_until,
            reassignment_count,
        } = self;
        let end = (end, membership, reserved_until, reassignment_count);
        let progress = (sequence, committed_height, slots, contents.get_checksums());
        compute_digest(&(lineage.digest, assignment, executor, terms, revoke_height, progress, end))
    }
}
