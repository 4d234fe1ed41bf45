//! The transactions in the logged blocks of version 3, and their conversion to the current ones.
//!
//! These layouts are frozen, and a new field gets the value that keeps the old behavior. A type
//! that is used here without a copy may only gain variants at its end: copy it here before any
//! other change.

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::wire::decode_value;
use crate::{
    Affinity, ChainId, Checkpoint, DelegationNumber, Error, Expiry, GroupChange, Height, KeyList,
    LeaseId, ModelSlot, PrincipalChange, ProgramHash, PublicKey, QuotaChange, UnreachableReport,
    UnreachableRevoke,
};

pub(super) const VERSION: u8 = 2;

#[derive(Deserialize)]
struct Transaction<B> {
    chain_id: ChainId,
    signer: PublicKey,
    valid_until_height: Height,
    nonce: u64,
    body: B,
}

#[derive(Deserialize)]
pub(super) enum Body {
    Write {
        keys: KeyList,
        operations: Bytes,
    },
    Delegate(Delegate),
    AddKeys(AddKeys),
    Extend(Vec<(DelegationNumber, Height)>),
    Revoke(Vec<DelegationNumber>),
    RevokeLease(LeaseId),
    ReportUnreachable(UnreachableReport),
    RevokeUnreachable(UnreachableRevoke),
    Resume {
        delegations: Vec<DelegationNumber>,
        placement: Placement,
    },
    Close(Vec<DelegationNumber>),
    CloseSlots {
        delegation: DelegationNumber,
        slots: u64,
    },
    Register {
        executor: String,
        address: String,
        capacity: u32,
        capacity_bytes: u64,
        predecessor: Option<LeaseId>,
    },
    Commit(Commit),
    Expire(Expiry),
    Administer {
        principal: String,
        changes: Vec<PrincipalChange>,
    },
    Cordon {
        executor: String,
        is_cordoned: bool,
    },
    SetQuota(QuotaChange),
    PublishModel {
        lease: LeaseId,
        slot: ModelSlot,
        encoding: Bytes,
    },
    RetireNames {
        prefix: String,
    },
    Reconfigure {
        lease: LeaseId,
        changes: Vec<GroupChange>,
    },
    DeployProgram(Bytes),
    RemoveProgram(ProgramHash),
}

#[derive(Deserialize)]
pub(super) struct Delegate {
    pub name: String,
    pub keys: KeyList,
    pub prefixes: KeyList,
    pub unlocked_keys: KeyList,
    pub operations: Bytes,
    pub refunds: Bytes,
    pub placement: Placement,
    pub duration_blocks: u64,
    pub checkpoint_interval_ms: u32,
    pub weight: u8,
    pub has_standby: bool,
    pub reassigns: bool,
    pub affinity: Option<Affinity>,
    pub program: Option<ProgramTerms>,
}

#[derive(Deserialize)]
pub(super) struct ProgramTerms {
    hash: ProgramHash,
    tick_period_ms: Option<u32>,
}

#[derive(Deserialize)]
pub(super) struct Placement {
    pub executor: Option<String>,
    pub is_required: bool,
    pub avoid: Vec<LeaseId>,
}

#[derive(Deserialize)]
pub(super) struct AddKeys {
    delegation: DelegationNumber,
    keys: KeyList,
    unlocked_keys: KeyList,
    operations: Bytes,
    refunds: Bytes,
}

#[derive(Deserialize)]
pub(super) struct Commit {
    pub lease: LeaseId,
    pub reference_height: Height,
    pub is_draining: bool,
    pub intake_limit: u64,
    pub commit_lag_ms: u32,
    pub checkpoints: Vec<Checkpoint>,
}

/// `B` is the body of this version or of an earlier one.
pub(super) fn decode_transaction<B: DeserializeOwned + Into<Body>>(
    fields: &[u8],
) -> Result<super::Transaction, Error> {
    let Transaction::<B> { chain_id, signer, valid_until_height, nonce, body } =
        decode_value(fields)?;
    Ok(super::Transaction { chain_id, signer, valid_until_height, nonce, body: body.into().into() })
}

impl From<Body> for super::Body {
    fn from(body: Body) -> Self {
        match body {
            Body::Write { keys, operations } => Self::Write { keys, operations },
            Body::Delegate(old) => Self::Delegate(old.into()),
            Body::AddKeys(AddKeys { delegation, keys, unlocked_keys, operations, refunds }) => {
                Self::AddKeys(super::AddKeys {
                    delegation,
                    keys,
                    unlocked_keys,
                    operations,
                    refunds,
                    request_id: String::new(),
                })
            }
            Body::Extend(extensions) => Self::Extend(extensions),
            Body::Revoke(numbers) => Self::Revoke(numbers),
            Body::RevokeLease(lease) => Self::RevokeLease(lease),
            Body::ReportUnreachable(report) => Self::ReportUnreachable(report),
            Body::RevokeUnreachable(revoke) => Self::RevokeUnreachable(revoke),
            Body::Resume { delegations, placement } => Self::Resume {
                delegations,
                placement: placement.into(),
                program_change: Default::default(),
            },
            Body::Close(numbers) => Self::Close(numbers),
            Body::CloseSlots { delegation, slots } => Self::CloseSlots { delegation, slots },
            Body::Register { executor, address, capacity, capacity_bytes, predecessor } => {
                Self::Register(crate::Registration {
                    executor,
                    address,
                    capacity,
                    capacity_bytes,
                    predecessor,
                    region: None,
                    zone: None,
                    public_address: None,
                    utilization_percent: 0,
                    versions: Default::default(),
                    first_lease: None,
                    is_draining: false,
                })
            }
            Body::Commit(old) => Self::Commit(old.into()),
            Body::Expire(expiry) => Self::Expire(expiry),
            Body::Administer { principal, changes } => Self::Administer { principal, changes },
            Body::Cordon { executor, is_cordoned } => Self::Cordon { executor, is_cordoned },
            Body::SetQuota(change) => Self::SetQuota(change),
            Body::PublishModel { lease, slot, encoding } => {
                Self::PublishModel { lease, slot, encoding }
            }
            Body::RetireNames { prefix } => Self::RetireNames { prefix },
            Body::Reconfigure { lease, changes } => Self::Reconfigure { lease, changes },
            Body::DeployProgram(module) => Self::DeployProgram(module),
            Body::RemoveProgram(hash) => Self::RemoveProgram(hash),
        }
    }
}

impl From<Delegate> for super::Delegate {
    fn from(old: Delegate) -> Self {
        Self {
            name: old.name,
            keys: old.keys,
            prefixes: old.prefixes,
            temporary: crate::TemporaryRecords::default(),
            private_prefixes: KeyList::default(),
            public: Default::default(),
            unlocked_keys: old.unlocked_keys,
            operations: old.operations,
            refunds: old.refunds,
            placement: old.placement.into(),
            duration_blocks: old.duration_blocks,
            checkpoint_interval_ms: old.checkpoint_interval_ms,
            weight: old.weight,
            has_standby: old.has_standby,
            reassigns: old.reassigns,
            recovery_timeout_ms: None,
            is_recorded: false,
            affinity: old.affinity,
            program: old.program.map(Into::into),
        }
    }
}

impl From<ProgramTerms> for crate::ProgramTerms {
    fn from(ProgramTerms { hash, tick_period_ms }: ProgramTerms) -> Self {
        Self::new(hash, tick_period_ms.map(|ms| std::time::Duration::from_millis(ms.into())))
    }
}

impl From<Placement> for crate::Placement {
    fn from(Placement { executor, is_required, avoid }: Placement) -> Self {
        Self { executor, is_required, avoid, ..Self::default() }
    }
}

impl From<Commit> for super::Commit {
    fn from(old: Commit) -> Self {
        Self {
            lease: old.lease,
            reference_height: old.reference_height,
            is_draining: old.is_draining,
            intake_limit: old.intake_limit,
            commit_lag_ms: old.commit_lag_ms,
            confirms_allowances: false,
            utilization_percent: 0,
            checkpoints: old.checkpoints,
        }
    }
}

#[test]
fn layouts_read_the_released_format() {
    leasehold_formats::Format::new("transaction", VERSION)
        .add_type::<Transaction<Body>>("transaction")
        .assert_reads_released();
}
