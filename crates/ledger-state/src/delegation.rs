//! The row of a delegation that is active or still holds its records.
//!
//! Its large parts are shared and carry their own digests, so that a revert or a resume costs the
//! same for any number of records.

use std::sync::Arc;

use leasehold_protocol::{
    Assignment, Continuation, DelegationInfo, DelegationNumber, End, Grant, Height, KeyList,
    Principal, PrincipalId, RecordSet, Sequence, SlotState, Terms,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::records::PackedVersion;
use crate::store::{Digest, Row, compute_digest};

#[derive(Clone, Serialize, Deserialize)]
pub struct Delegation {
    pub lineage: Arc<Lineage>,
    pub assignment: Assignment,
    pub executor: Arc<str>,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub sequence: Sequence,
    pub committed_height: Height,
    pub slots: Arc<[SlotState]>,
    pub contents: Contents,
    pub end: Option<End>,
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

/// The values and versions of the last committed checkpoint.
#[derive(Clone, Deserialize)]
#[serde(from = "(RecordSet, Arc<[PackedVersion]>)")]
pub struct Contents {
    pub records: Arc<RecordSet>,
    /// One per record.
    pub versions: Arc<[PackedVersion]>,
    checksums: [u64; 2],
}

impl From<(PrincipalId, String, KeyList)> for Lineage {
    fn from(fields: (PrincipalId, String, KeyList)) -> Self {
        let digest = compute_digest(&fields);
        let (owner, name, keys) = fields;
        Self { owner, name, key_prefix: find_common_prefix(&keys).into(), keys, digest }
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

impl Contents {
    /// `checksum` is that of `records`.
    pub fn new(records: Arc<RecordSet>, checksum: u64, versions: Arc<[PackedVersion]>) -> Self {
        let checksums = [checksum, xxh3_64(versions.as_flattened())];
        Self { records, versions, checksums }
    }
}

impl From<(RecordSet, Arc<[PackedVersion]>)> for Contents {
    fn from((records, versions): (RecordSet, Arc<[PackedVersion]>)) -> Self {
        let checksum = records.compute_checksum();
        Self::new(Arc::new(records), checksum, versions)
    }
}

impl Serialize for Contents {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.records, &self.versions).serialize(serializer)
    }
}

impl Delegation {
    pub fn get_number(&self) -> DelegationNumber {
        self.assignment.number
    }

    pub fn get_value_bytes(&self) -> u64 {
        self.contents.records.get_value_bytes() as u64
    }

    pub fn is_active(&self) -> bool {
        self.end.is_none()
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
        }
    }

    pub fn to_grant(&self) -> Grant {
        Grant {
            assignment: self.assignment,
            owner: self.lineage.owner,
            terms: self.terms,
            sequence: self.sequence,
            slots: self.slots.to_vec(),
            keys: self.lineage.keys.clone(),
            records: self.contents.records.clone(),
            versions: self.contents.versions.iter().map(crate::records::unpack_version).collect(),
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
        } = self;
        let progress = (sequence, committed_height, slots, contents.checksums);
        compute_digest(&(lineage.digest, assignment, executor, terms, revoke_height, progress, end))
    }
}
