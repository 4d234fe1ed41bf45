//! The transactions in the logged blocks of version 2, and their conversion to [`version_2`].

use bytes::Bytes;
use serde::Deserialize;

use super::version_2;
use crate::{Checkpoint, DelegationNumber, Expiry, Height, KeyList, LeaseId, PrincipalChange};

pub(super) const VERSION: u8 = 1;

#[derive(Deserialize)]
pub(super) enum Body {
    Write { keys: KeyList, operations: Bytes },
    Delegate(Delegate),
    Extend(Vec<(DelegationNumber, Height)>),
    Revoke(Vec<DelegationNumber>),
    RevokeLease(LeaseId),
    Resume { delegations: Vec<DelegationNumber>, placement: Placement },
    Close(Vec<DelegationNumber>),
    CloseSlots { delegation: DelegationNumber, slots: u64 },
    Register { executor: String, address: String, capacity: u32 },
    Commit(Commit),
    Expire(Expiry),
    Administer { principal: String, changes: Vec<PrincipalChange> },
    Cordon { executor: String, is_cordoned: bool },
}

#[derive(Deserialize)]
pub(super) struct Delegate {
    name: String,
    keys: KeyList,
    operations: Bytes,
    placement: Placement,
    duration_blocks: u64,
    checkpoint_interval_ms: u32,
    weight: u8,
}

#[derive(Deserialize)]
pub(super) struct Placement {
    executor: Option<String>,
    is_required: bool,
    avoid: Vec<LeaseId>,
}

#[derive(Deserialize)]
pub(super) struct Commit {
    lease: LeaseId,
    reference_height: Height,
    is_draining: bool,
    checkpoints: Vec<Checkpoint>,
}

impl From<Body> for version_2::Body {
    fn from(body: Body) -> Self {
        match body {
            Body::Write { keys, operations } => Self::Write { keys, operations },
            Body::Delegate(old) => Self::Delegate(version_2::Delegate {
                name: old.name,
                keys: old.keys,
                prefixes: KeyList::default(),
                unlocked_keys: KeyList::default(),
                operations: old.operations,
                refunds: Bytes::new(),
                placement: old.placement.into(),
                duration_blocks: old.duration_blocks,
                checkpoint_interval_ms: old.checkpoint_interval_ms,
                weight: old.weight,
                has_standby: false,
                reassigns: false,
                program: None,
                affinity: None,
            }),
            Body::Extend(extensions) => Self::Extend(extensions),
            Body::Revoke(numbers) => Self::Revoke(numbers),
            Body::RevokeLease(lease) => Self::RevokeLease(lease),
            Body::Resume { delegations, placement } => {
                Self::Resume { delegations, placement: placement.into() }
            }
            Body::Close(numbers) => Self::Close(numbers),
            Body::CloseSlots { delegation, slots } => Self::CloseSlots { delegation, slots },
            Body::Register { executor, address, capacity } => Self::Register {
                executor,
                address,
                capacity,
                capacity_bytes: u64::MAX,
                predecessor: None,
            },
            Body::Commit(old) => Self::Commit(version_2::Commit {
                lease: old.lease,
                reference_height: old.reference_height,
                is_draining: old.is_draining,
                intake_limit: 0,
                commit_lag_ms: 0,
                checkpoints: old.checkpoints,
            }),
            Body::Expire(expiry) => Self::Expire(expiry),
            Body::Administer { principal, changes } => Self::Administer { principal, changes },
            Body::Cordon { executor, is_cordoned } => Self::Cordon { executor, is_cordoned },
        }
    }
}

impl From<Placement> for version_2::Placement {
    fn from(old: Placement) -> Self {
        Self { executor: old.executor, is_required: old.is_required, avoid: old.avoid }
    }
}
