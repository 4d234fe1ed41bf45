//! The rows and map values of format version 1, and their conversion to [`version_2`].
//!
//! The rules of [`version_2`] apply to these layouts too.

use std::sync::Arc;

use leasehold_protocol as protocol;
use leasehold_protocol::{
    Assignment, BlockVersion, Budget, DelegationNumber, End, Height, KeyList, KeyTable, LeaseId,
    PrincipalId, PublicKey, Receipt, RecordSet, Sequence, SlotState, Usage,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::version_2;
use crate::contents::Contents;
use crate::delegation;
use crate::packed_version::PackedVersion;
use crate::store::{Digest, compute_digest};

pub const MAP_NAMES: &[&str; 14] = version_2::MAP_NAMES.first_chunk().expect("it has more maps");

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub parameters: Parameters,
    pub height: Height,
    pub last_delegation_number: u64,
    pub last_lease_id: u64,
    pub last_outcome_cursor: u64,
}

impl From<Header> for version_2::Header {
    fn from(old: Header) -> Self {
        let parameters = version_2::Parameters::from(old.parameters);
        Self {
            parameters,
            block_version: BlockVersion::Two,
            height: old.height,
            last_delegation_number: old.last_delegation_number,
            last_lease_id: old.last_lease_id,
            last_group_id: 0,
            last_outcome_cursor: old.last_outcome_cursor,
            usage: Usage::default(),
            max_state_bytes: parameters.max_state_bytes,
            default_quota_bytes: parameters.default_quota_bytes,
            last_dropped_cursor: 0,
            last_unattributed_cursor: 0,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Parameters {
    pub budget: Budget,
    pub lease_ttl_blocks: u64,
    pub max_leases: u32,
    pub max_checkpoint_interval_s: u32,
}

/// A newer parameter has its default, as in a genesis file that lacks it.
impl From<Parameters> for version_2::Parameters {
    fn from(old: Parameters) -> Self {
        Self {
            budget: old.budget,
            lease_ttl_blocks: old.lease_ttl_blocks,
            max_leases: old.max_leases,
            max_checkpoint_interval_s: old.max_checkpoint_interval_s,
            ..Self::from(protocol::Parameters::default())
        }
    }
}

impl From<version_2::Parameters> for Parameters {
    fn from(new: version_2::Parameters) -> Self {
        Self {
            budget: new.budget,
            lease_ttl_blocks: new.lease_ttl_blocks,
            max_leases: new.max_leases,
            max_checkpoint_interval_s: new.max_checkpoint_interval_s,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Lease {
    id: LeaseId,
    executor: String,
    address: String,
    capacity: u32,
    delegation_count: u32,
    renewal_height: Height,
    expiry_height: Height,
    is_draining: bool,
    is_cordoned: bool,
    key: PublicKey,
    principal: PrincipalId,
}

impl From<Lease> for version_2::Lease {
    fn from(old: Lease) -> Self {
        let info = version_2::LeaseInfo {
            id: old.id,
            executor: old.executor,
            address: old.address,
            capacity: old.capacity,
            delegation_count: old.delegation_count,
            capacity_bytes: u64::MAX,
            byte_count: 0,
            renewal_height: old.renewal_height,
            expiry_height: old.expiry_height,
            is_draining: old.is_draining,
            is_cordoned: old.is_cordoned,
        };
        Self {
            info,
            key: old.key,
            principal: old.principal,
            granted_bytes: 0,
            intake_limit: 0,
            min_usable_expiry_height: Height::ZERO,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Terms {
    end_height: Height,
    checkpoint_interval_ms: u32,
    weight: u8,
    closed_slots: u64,
}

impl From<Terms> for version_2::Terms {
    fn from(Terms { end_height, checkpoint_interval_ms, weight, closed_slots }: Terms) -> Self {
        Self {
            end_height,
            checkpoint_interval_ms,
            weight,
            closed_slots,
            has_standby: false,
            reassigns: false,
            program: None,
        }
    }
}

#[derive(Deserialize)]
pub struct Delegation {
    lineage: (PrincipalId, String, KeyList),
    assignment: Assignment,
    executor: Arc<str>,
    terms: Terms,
    revoke_height: Option<Height>,
    sequence: Sequence,
    committed_height: Height,
    slots: Arc<[SlotState]>,
    records: RecordSet,
    versions: Arc<[PackedVersion]>,
    end: Option<End>,
}

impl Delegation {
    pub fn compute_digest(&self) -> Digest {
        let checksums = [self.records.compute_checksum(), xxh3_64(self.versions.as_flattened())];
        let placement = (compute_digest(&self.lineage), self.assignment, &self.executor);
        let progress = (self.sequence, self.committed_height, &self.slots, checksums);
        compute_digest(&(placement, &self.terms, self.revoke_height, progress, &self.end))
    }
}

impl From<Delegation> for delegation::Delegation {
    fn from(old: Delegation) -> Self {
        let (owner, name, keys) = old.lineage;
        let row = version_2::Delegation {
            assignment: old.assignment,
            executor: old.executor,
            terms: old.terms.into(),
            revoke_height: old.revoke_height,
            sequence: old.sequence,
            last_tick: 0,
            committed_height: old.committed_height,
            slots: old.slots,
            end: old.end,
            affinity: None,
            membership: None,
            reserved_until: None,
            reassignment_count: 0,
        };
        let lineage = (owner, name, KeyTable::new(keys), Vec::new()).into();
        row.into_current(&lineage, Contents::from_records(old.records, old.versions))
    }
}

#[derive(Deserialize)]
pub struct DelegationInfo {
    assignment: Assignment,
    name: String,
    owner: PrincipalId,
    executor: String,
    terms: Terms,
    revoke_height: Option<Height>,
    committed_sequence: Sequence,
    committed_height: Height,
    slots: Vec<SlotState>,
    end: Option<End>,
    keys: Option<KeyList>,
}

impl From<DelegationInfo> for version_2::DelegationInfo {
    fn from(old: DelegationInfo) -> Self {
        Self {
            assignment: old.assignment,
            name: old.name,
            owner: old.owner,
            executor: old.executor,
            terms: old.terms.into(),
            revoke_height: old.revoke_height,
            committed_sequence: old.committed_sequence,
            committed_height: old.committed_height,
            slots: old.slots,
            end: old.end,
            keys: old.keys,
            prefixes: None,
            group: None,
            standby: None,
            is_reserved: false,
        }
    }
}

#[derive(Deserialize)]
pub struct NameEntry {
    origin: DelegationNumber,
    lineage_digest: Digest,
}

impl From<NameEntry> for version_2::NameEntry {
    fn from(NameEntry { origin, lineage_digest }: NameEntry) -> Self {
        Self { origin, lineage_digest, has_writes: true }
    }
}

impl From<Receipt> for version_2::StoredReceipt {
    fn from(receipt: Receipt) -> Self {
        Self { payer: None, receipt }
    }
}
