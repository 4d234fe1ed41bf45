//! The rows and map values of version 1, and their conversions.
//!
//! These layouts are frozen. A type that is used here without a copy may only gain
//! variants at its end: copy it here before any other change.
//!
//! A new field gets the value that replaying blocks of version 2 would have given it.

use std::sync::Arc;

use leasehold_protocol as protocol;
use leasehold_protocol::{
    Assignment, Budget, ChainId, DelegationNumber, End, Height, KeyList, KeyTable, LeaseId,
    Outcome, Permission, PrincipalId, PublicKey, Receipt, RecordSet, Sequence, SlotState,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::contents::Contents;
use crate::lineage::Lineage;
use crate::records::PackedVersion;
use crate::store::{Digest, compute_digest};
use crate::{delegation, state};

#[derive(Deserialize)]
pub struct Chain {
    id: ChainId,
    start_height: Height,
}

impl From<Chain> for state::Chain {
    fn from(old: Chain) -> Self {
        Self { id: old.id, start_height: old.start_height }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub parameters: Parameters,
    pub height: Height,
    pub last_delegation_number: u64,
    pub last_lease_id: u64,
    pub last_outcome_cursor: u64,
}

impl From<Header> for state::Header {
    fn from(old: Header) -> Self {
        Self {
            height: old.height,
            last_delegation_number: old.last_delegation_number,
            last_lease_id: old.last_lease_id,
            last_outcome_cursor: old.last_outcome_cursor,
            ..Self::new(old.parameters.into())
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
impl From<Parameters> for protocol::Parameters {
    fn from(old: Parameters) -> Self {
        let mut parameters = Self::default();
        (parameters.budget, parameters.lease_ttl_blocks) = (old.budget, old.lease_ttl_blocks);
        parameters.max_leases = old.max_leases;
        parameters.max_checkpoint_interval_s = old.max_checkpoint_interval_s;
        parameters
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PrincipalInfo {
    pub id: PrincipalId,
    pub name: String,
    pub keys: Vec<PublicKey>,
    pub permissions: Vec<Permission>,
}

impl From<PrincipalInfo> for protocol::PrincipalInfo {
    fn from(PrincipalInfo { id, name, keys, permissions }: PrincipalInfo) -> Self {
        Self { id, principal: protocol::Principal { name, keys, permissions } }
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

impl From<Lease> for state::Lease {
    fn from(old: Lease) -> Self {
        let info = protocol::LeaseInfo {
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

impl From<Terms> for protocol::Terms {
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
        Self {
            lineage: Arc::new(Lineage::new(owner, name, KeyTable::new(keys))),
            assignment: old.assignment,
            executor: old.executor,
            terms: old.terms.into(),
            revoke_height: old.revoke_height,
            sequence: old.sequence,
            committed_height: old.committed_height,
            slots: old.slots,
            contents: Contents::from_records(old.records, old.versions),
            end: old.end,
            membership: None,
            reserved_until: None,
            reassignment_count: 0,
            last_tick: 0,
            affinity: None,
        }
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

impl From<DelegationInfo> for protocol::DelegationInfo {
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

impl From<NameEntry> for state::NameEntry {
    fn from(NameEntry { origin, lineage_digest }: NameEntry) -> Self {
        Self { origin, lineage_digest, has_writes: true }
    }
}

#[derive(Deserialize)]
pub struct OutcomeEntry {
    cursor: u64,
    height: Height,
    owner: PrincipalId,
    name: String,
    number: DelegationNumber,
    committed_sequence: Sequence,
    outcome: Outcome,
}

impl From<OutcomeEntry> for protocol::OutcomeEntry {
    fn from(old: OutcomeEntry) -> Self {
        let OutcomeEntry { cursor, height, owner, name, number, committed_sequence, outcome } = old;
        Self { cursor, height, owner, name, number, committed_sequence, outcome }
    }
}

impl From<Receipt> for state::StoredReceipt {
    fn from(receipt: Receipt) -> Self {
        Self { payer: None, receipt }
    }
}
