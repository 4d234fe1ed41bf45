//! Requests of every kind that the ledger must refuse. They must change no later result.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_client_core::Transaction;
use leasehold_protocol::{
    AddKeys, Body, Commit, Delegate, DelegationNumber, Effect, Expiry, GroupAction, GroupChange,
    GroupEpoch, GroupId, Height, KeyList, LeaseId, ModelSlot, Placement, PrincipalChange,
    ProgramHash, ProgramTerms, QuotaChange, Time, UnreachableRevoke,
};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Request, Workload, create_delegate, to_write};
use crate::cluster::{PROCESS_COUNT, draw_element, get_executor_name};
use crate::context::Context;
use crate::genesis::{ACCOUNT_COUNT, get_balance_key, get_key, get_principal_name};

const UNKNOWN_NUMBER: DelegationNumber = DelegationNumber(1 << 40);
const UNKNOWN_PROGRAM: ProgramHash = ProgramHash([0; 32]);
/// More than all accounts have together.
const EXCESSIVE_AMOUNT: u64 = 1 << 40;

/// Whether the effect of a transaction that names only unknown delegations refuses each of them.
pub fn is_refusal(effect: &Effect) -> bool {
    match effect {
        Effect::Batch { failures } => !failures.is_empty(),
        Effect::Resumed(results) => results.iter().all(Result::is_err),
        _ => false,
    }
}

/// Fails only after its first operation has run.
fn draw_overdraft(context: &mut Context) -> Transaction {
    let wallet = get_balance_key(context.rng.random_range(0..ACCOUNT_COUNT));
    Transaction::new().add(&wallet, 1).transfer(&wallet, "refused/pool", EXCESSIVE_AMOUNT)
}

pub fn draw_invalid_delegate(context: &mut Context) -> Delegate {
    let keys = KeyList::new(["refused/pool"]).expect("the key is valid");
    let request = create_delegate(format!("refused/{}", context.event_count), keys);
    match context.rng.random_range(0..8) {
        0 => {
            let program = ProgramTerms::new(UNKNOWN_PROGRAM, None);
            Delegate { program: Some(program), ..request }
        }
        1 => Delegate { duration_blocks: u64::MAX, ..request },
        2 => Delegate { refunds: Bytes::from_static(&[0xff]), ..request },
        3 => {
            let resolved = draw_overdraft(context).resolve_with_unlocked_keys(&request.keys);
            let (unlocked_keys, operations) = resolved.expect("the keys are valid");
            let operations = Bytes::copy_from_slice(operations.as_bytes());
            Delegate { unlocked_keys, operations, ..request }
        }
        _ => {
            let executor = Some(get_executor_name(PROCESS_COUNT));
            let placement = Placement { executor, is_required: true, ..Placement::default() };
            Delegate { placement, ..request }
        }
    }
}

fn draw_invalid_owner_body(context: &mut Context) -> Body {
    let active = context.checker.list_active_delegations().iter().copied();
    let delegation = active.choose(&mut context.rng).unwrap_or(UNKNOWN_NUMBER);
    let keys = KeyList::new(["refused/pool"]).expect("the key is valid");
    let unknown = vec![UNKNOWN_NUMBER];
    match context.rng.random_range(0..16) {
        0 => to_write(&draw_overdraft(context)),
        1 => Body::Write { keys, operations: Bytes::from_static(&[0xff; 3]) },
        2 => {
            let resolved = draw_overdraft(context).resolve_with_unlocked_keys(&keys);
            let (unlocked_keys, operations) = resolved.expect("the keys are valid");
            let (operations, refunds) = (operations.as_bytes().to_vec().into(), Bytes::new());
            Body::AddKeys(AddKeys {
                delegation,
                keys,
                unlocked_keys,
                operations,
                refunds,
                request_id: String::new(),
            })
        }
        3 => Body::Extend(vec![(UNKNOWN_NUMBER, context.checker.get_height() + 100)]),
        4 => Body::Extend(vec![(delegation, Height(u64::MAX))]),
        5 => Body::Revoke(unknown),
        6 => Body::Resume {
            delegations: unknown,
            placement: Placement::default(),
            program_change: Default::default(),
        },
        7 => Body::Close(unknown),
        8 => Body::CloseSlots { delegation: UNKNOWN_NUMBER, slots: 1 },
        9 => Body::DeployProgram(Bytes::from_static(b"\0asm\x01\0\0\0")),
        10 => Body::RemoveProgram(UNKNOWN_PROGRAM),
        11 => Body::RetireNames { prefix: String::new() },
        12 => Body::Cordon { executor: String::new(), is_cordoned: true },
        13 => Body::SetQuota(QuotaChange::Principal { name: "none".into(), limit_bytes: Some(0) }),
        14 => {
            // The second key belongs to another principal.
            let keys = [PROCESS_COUNT, context.cluster.executors.start].map(get_key);
            let changes = keys.map(|key| PrincipalChange::AddKey(key.get_public_key())).into();
            Body::Administer { principal: get_principal_name(PROCESS_COUNT), changes }
        }
        _ => Body::Expire(Expiry::Lease(LeaseId(1))),
    }
}

/// Returns a body that only an executor may sign.
fn draw_executor_body(context: &mut Context) -> Body {
    let state = context.checker.get_state();
    let leases = state.iterate_leases().map(|lease| lease.info.id);
    let (lease, height) = (leases.choose(&mut context.rng), state.get_height());
    let lease = lease.unwrap_or(LeaseId(1));
    let change =
        GroupChange { group: GroupId(1), epoch: GroupEpoch(0), action: GroupAction::Detach };
    let owner = leasehold_protocol::PrincipalId(0);
    let bodies = [
        Body::Register(leasehold_protocol::Registration {
            executor: get_executor_name(PROCESS_COUNT),
            address: "host:1".to_owned(),
            capacity: 1,
            capacity_bytes: 1,
            predecessor: Some(lease),
            region: None,
            zone: None,
            public_address: None,
            utilization_percent: 0,
            versions: leasehold_protocol::VersionRange::SUPPORTED,
            first_lease: None,
            is_draining: false,
        }),
        Body::Commit(Commit {
            lease,
            reference_height: height,
            is_draining: true,
            intake_limit: 0,
            commit_lag_ms: 0,
            confirms_allowances: false,
            checkpoints: Vec::new(),
            utilization_percent: 0,
        }),
        Body::PublishModel { lease, slot: ModelSlot::First, encoding: Bytes::new() },
        Body::Reconfigure { lease, changes: vec![change] },
        Body::RevokeUnreachable(UnreachableRevoke { lease, owner, height, numbers: None }),
    ];
    draw_element(&mut context.rng, &bodies)
}

impl Workload {
    pub(super) fn submit_invalid_request(&mut self, context: &mut Context, now: Time) {
        let mut key = self.key.clone();
        let body = match context.rng.random_range(0..20) {
            ..10 => Body::Delegate(draw_invalid_delegate(context)),
            10..16 => draw_invalid_owner_body(context),
            16..19 => draw_executor_body(context),
            _ => {
                key = Arc::new(get_key(PROCESS_COUNT));
                to_write(&Transaction::new().add(get_balance_key(0), 1))
            }
        };
        let (kind, options) = (body.get_kind(), Self::draw_request_options(context));
        let id = self.core.start_submission(now, key, body, options);
        self.requests.insert(id, Request::Invalid(kind));
    }
}
