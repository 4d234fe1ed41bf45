//! The rows and map values of format version 2, and their conversion to the current ones.
//!
//! These layouts are frozen. A type that is used here without a copy may only gain variants at its
//! end: copy it here before any other change.
//!
//! A new field gets the value that replaying blocks of versions 2 and 3 gives it. A new parameter
//! gets its default, as in a genesis file that lacks it.

use std::sync::Arc;

use leasehold_protocol as protocol;
use leasehold_protocol::{
    Affinity, Assignment, BlockVersion, Budget, DelegationNumber, End, GroupEpoch, GroupId, Height,
    KeyAddition, KeyList, KeyTable, LeaseId, PrincipalId, ProgramHash, PublicKey, Receipt,
    Sequence, SlotState, Usage,
};
use serde::{Deserialize, Serialize};

use crate::contents::Contents;
use crate::load::RecentReports;
use crate::store::{Digest, compute_digest};
use crate::tables::{names, receipts};
use crate::{delegation, lineage, state};

/// In the order of their sections.
pub const MAP_NAMES: [&str; 34] = [
    "records",
    "latest_numbers",
    "names",
    "archive",
    "lease_delegations",
    "owner_delegations",
    "revocations",
    "outcomes",
    "owner_outcomes",
    "receipts",
    "tasks",
    "principal_keys",
    "principal_names",
    "cordons",
    "prefixes",
    "accounts",
    "executor_names",
    "reclaimed",
    "withdrawals",
    "models",
    "lease_models",
    "dropped_outcomes",
    "used_names",
    "retired_names",
    "restores",
    "held_credits",
    "waiting_credits",
    "refunds",
    "groups",
    "lease_groups",
    "group_members",
    "reservations",
    "programs",
    "program_users",
];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub parameters: Parameters,
    pub block_version: BlockVersion,
    pub height: Height,
    pub last_delegation_number: u64,
    pub last_lease_id: u64,
    pub last_group_id: u64,
    pub last_outcome_cursor: u64,
    pub usage: Usage,
    pub max_state_bytes: u64,
    pub default_quota_bytes: u64,
    pub last_dropped_cursor: u64,
    pub last_unattributed_cursor: u64,
}

impl From<Header> for state::Header {
    fn from(old: Header) -> Self {
        Self {
            parameters: old.parameters.into(),
            block_version: old.block_version,
            height: old.height,
            last_delegation_number: old.last_delegation_number,
            last_lease_id: old.last_lease_id,
            last_group_id: old.last_group_id,
            last_outcome_cursor: old.last_outcome_cursor,
            usage: old.usage,
            max_state_bytes: old.max_state_bytes,
            default_quota_bytes: old.default_quota_bytes,
            last_dropped_cursor: old.last_dropped_cursor,
            last_unattributed_cursor: old.last_unattributed_cursor,
            history_digest: 0,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Parameters {
    pub budget: Budget,
    pub lease_ttl_blocks: u64,
    pub max_leases: u32,
    pub max_checkpoint_interval_s: u32,
    pub max_state_bytes: u64,
    pub default_quota_bytes: u64,
}

impl From<Parameters> for protocol::Parameters {
    fn from(old: Parameters) -> Self {
        Self {
            budget: old.budget,
            lease_ttl_blocks: old.lease_ttl_blocks,
            max_leases: old.max_leases,
            max_checkpoint_interval_s: old.max_checkpoint_interval_s,
            max_state_bytes: old.max_state_bytes,
            default_quota_bytes: old.default_quota_bytes,
            max_call_fuel: Self::default().max_call_fuel,
        }
    }
}

impl From<protocol::Parameters> for Parameters {
    fn from(new: protocol::Parameters) -> Self {
        Self {
            budget: new.budget,
            lease_ttl_blocks: new.lease_ttl_blocks,
            max_leases: new.max_leases,
            max_checkpoint_interval_s: new.max_checkpoint_interval_s,
            max_state_bytes: new.max_state_bytes,
            default_quota_bytes: new.default_quota_bytes,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Lease {
    pub info: LeaseInfo,
    pub key: PublicKey,
    pub principal: PrincipalId,
    pub granted_bytes: u64,
    pub intake_limit: u64,
    pub min_usable_expiry_height: Height,
}

impl From<Lease> for state::Lease {
    fn from(old: Lease) -> Self {
        Self {
            info: old.info.into(),
            key: old.key,
            principal: old.principal,
            granted_bytes: old.granted_bytes,
            intake_limit: old.intake_limit,
            min_usable_expiry_height: old.min_usable_expiry_height,
            recent_reports: RecentReports::default(),
            requested_switches: Vec::new(),
            protected_count: 0,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct LeaseInfo {
    pub id: LeaseId,
    pub executor: String,
    pub address: String,
    pub capacity: u32,
    pub delegation_count: u32,
    pub capacity_bytes: u64,
    pub byte_count: u64,
    pub renewal_height: Height,
    pub expiry_height: Height,
    pub is_draining: bool,
    pub is_cordoned: bool,
}

impl From<LeaseInfo> for protocol::LeaseInfo {
    fn from(old: LeaseInfo) -> Self {
        Self {
            id: old.id,
            executor: old.executor,
            address: old.address,
            capacity: old.capacity,
            delegation_count: old.delegation_count,
            capacity_bytes: old.capacity_bytes,
            byte_count: old.byte_count,
            renewal_height: old.renewal_height,
            expiry_height: old.expiry_height,
            is_draining: old.is_draining,
            is_cordoned: old.is_cordoned,
            region: None,
            zone: None,
            public_address: None,
            utilization_percent: 0,
            versions: Default::default(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Terms {
    pub end_height: Height,
    pub checkpoint_interval_ms: u32,
    pub weight: u8,
    pub closed_slots: u64,
    pub has_standby: bool,
    pub reassigns: bool,
    pub program: Option<ProgramTerms>,
}

impl From<Terms> for protocol::Terms {
    fn from(old: Terms) -> Self {
        Self {
            upgrade: Default::default(),
            end_height: old.end_height,
            checkpoint_interval_ms: old.checkpoint_interval_ms,
            weight: old.weight,
            closed_slots: old.closed_slots,
            slot_generations: Default::default(),
            has_standby: old.has_standby,
            reassigns: old.reassigns,
            recovery_timeout_ms: None,
            is_recorded: false,
            program: old.program.map(Into::into),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProgramTerms {
    pub hash: ProgramHash,
    pub tick_period_ms: Option<u32>,
}

impl From<ProgramTerms> for protocol::ProgramTerms {
    fn from(old: ProgramTerms) -> Self {
        Self::new(
            old.hash,
            old.tick_period_ms.map(|ms| std::time::Duration::from_millis(ms.into())),
        )
    }
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub group: GroupId,
    pub promotion_height: Height,
}

impl From<Membership> for delegation::Membership {
    fn from(old: Membership) -> Self {
        Self { group: old.group, promotion_height: old.promotion_height }
    }
}

type LineageFields = (PrincipalId, String, KeyTable, Vec<Arc<KeyAddition>>);

/// Is converted once, so that the rows which shared it still do.
#[derive(Default, Deserialize)]
#[serde(from = "LineageFields")]
pub struct Lineage {
    digest: Digest,
    current: Arc<lineage::Lineage>,
}

impl From<LineageFields> for Lineage {
    fn from(fields: LineageFields) -> Self {
        let digest = compute_digest(&fields);
        let (owner, name, table, additions) = fields;
        let current =
            (owner, name, table, additions, Default::default(), KeyList::default(), Vec::new());
        Self { digest, current: Arc::new(current.into()) }
    }
}

#[derive(Deserialize)]
pub struct Delegation {
    pub assignment: Assignment,
    pub executor: Arc<str>,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub sequence: Sequence,
    pub last_tick: u64,
    pub committed_height: Height,
    pub slots: Arc<[SlotState]>,
    pub end: Option<End>,
    pub affinity: Option<Affinity>,
    pub membership: Option<Membership>,
    pub reserved_until: Option<Height>,
    pub reassignment_count: u8,
}

impl Delegation {
    pub fn compute_digest(&self, lineage: &Lineage, contents: &Contents) -> Digest {
        let placement = (lineage.digest, self.assignment, &self.executor);
        let progress = (self.sequence, self.last_tick, self.committed_height, &self.slots);
        let end = (
            &self.end,
            self.affinity,
            &self.membership,
            self.reserved_until,
            self.reassignment_count,
        );
        compute_digest(&(
            placement,
            &self.terms,
            self.revoke_height,
            progress,
            contents.get_checksums(),
            end,
        ))
    }

    pub fn into_current(self, lineage: &Lineage, contents: Contents) -> delegation::Delegation {
        delegation::Delegation {
            lineage: lineage.current.clone(),
            contents,
            assignment: self.assignment,
            executor: self.executor,
            terms: self.terms.into(),
            revoke_height: self.revoke_height,
            sequence: self.sequence,
            last_tick: self.last_tick,
            program_status: None,
            connected_slots: 0,
            unopened_slots: 0,
            upgrade_error: None,
            public: Default::default(),
            committed_height: self.committed_height,
            slots: self.slots,
            end: self.end,
            affinity: self.affinity,
            membership: self.membership.map(Into::into),
            reserved_until: self.reserved_until,
            reassignment_count: self.reassignment_count,
            has_deleted_temporary: false,
            locality: delegation::Locality::default(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct DelegationInfo {
    pub assignment: Assignment,
    pub name: String,
    pub owner: PrincipalId,
    pub executor: String,
    pub terms: Terms,
    pub revoke_height: Option<Height>,
    pub committed_sequence: Sequence,
    pub committed_height: Height,
    pub slots: Vec<SlotState>,
    pub end: Option<End>,
    pub keys: Option<KeyList>,
    pub prefixes: Option<KeyList>,
    pub group: Option<GroupInfo>,
    pub standby: Option<String>,
    pub is_reserved: bool,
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
            prefixes: old.prefixes,
            temporary: None,
            private_prefixes: KeyList::default(),
            public: Default::default(),
            group: old.group.map(Into::into),
            standby: old.standby,
            is_reserved: old.is_reserved,
            region: None,
            program_error: None,
            upgrade_error: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: GroupId,
    pub epoch: GroupEpoch,
    pub term: GroupEpoch,
    pub primary: LeaseId,
    pub standby: Option<LeaseId>,
    pub member_count: u32,
}

impl From<GroupInfo> for protocol::GroupInfo {
    fn from(old: GroupInfo) -> Self {
        Self {
            id: old.id,
            epoch: old.epoch,
            term: old.term,
            primary: old.primary,
            standby: old.standby,
            member_count: old.member_count,
            allows_remote_standby: false,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct NameEntry {
    pub origin: DelegationNumber,
    pub lineage_digest: Digest,
    pub has_writes: bool,
}

impl From<NameEntry> for names::NameEntry {
    fn from(old: NameEntry) -> Self {
        Self { origin: old.origin, lineage_digest: old.lineage_digest, has_writes: old.has_writes }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredReceipt {
    pub payer: Option<PrincipalId>,
    pub receipt: Receipt,
}

impl From<StoredReceipt> for receipts::StoredReceipt {
    fn from(old: StoredReceipt) -> Self {
        Self { payer: old.payer, receipt: old.receipt }
    }
}

#[test]
fn layouts_read_the_released_format() {
    leasehold_formats::Format::new("state", 2)
        .add_type::<(state::Chain, Header, protocol::StateHash)>("header")
        .add_type::<protocol::PrincipalInfo>("principal")
        .add_type::<Lease>("lease")
        .add_type::<(Delegation, crate::snapshot::SharedParts<Lineage>)>("delegation")
        .add_type::<crate::usage::Account>("accounts")
        .add_type::<DelegationInfo>("archive")
        .add_type::<GroupInfo>("groups")
        .add_type::<NameEntry>("names")
        .add_type::<protocol::OutcomeEntry>("outcomes")
        .add_type::<StoredReceipt>("receipts")
        .assert_reads_released();
}
