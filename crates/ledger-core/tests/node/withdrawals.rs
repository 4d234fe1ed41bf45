//! The deadline of the delegations that a withdrawal revokes.

use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::*;

use crate::fixture::*;

const MATCH_COUNT: u64 = 8;
const TTL_BLOCKS: u64 = 15;

/// Bob owns the delegations from 1 to `MATCH_COUNT`.
fn start_matches() -> (Node, LeaseId) {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    (0..MATCH_COUNT).for_each(|it| node.submit_body(BOB, create_delegate(&format!("match/{it}"))));
    run_blocks(&mut node, lease, 5);
    (node, lease)
}

fn change_permission(node: &mut Node, to_change: fn(Permission) -> PrincipalChange) {
    let changes = vec![to_change(Permission::Write(String::new()))];
    node.submit_body(ALICE, Body::Administer { principal: format!("principal-{BOB}"), changes });
}

fn run_blocks(node: &mut Node, lease: LeaseId, block_count: u64) {
    for _ in 0..block_count {
        node.send_renewal(lease);
        node.run_block();
    }
}

pub fn hand_back(node: &mut Node, lease: LeaseId, number: u64) {
    let records = RecordSet::copy_values([None].into_iter());
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(&records, &records, &mut delta);
    let checkpoint = Checkpoint {
        delegation: DelegationNumber(number),
        base_sequence: Sequence(0),
        transaction_count: 0,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        checksum: truncate_checksum(records.compute_checksum()),
        ending: Some(Ending::Revoked),
        key_changes: None,
        model: None,
        delta: delta.into(),
    };
    let commit = Commit {
        lease,
        reference_height: node.get_view().get_height(),
        is_draining: false,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: vec![checkpoint],
        utilization_percent: 0,
    };
    let transaction = node.sign_body(EXECUTOR, Body::Commit(commit));
    node.send_request(
        EXECUTOR,
        LedgerRequest::Commit { id: number, transaction, is_renewal: false },
    );
}

/// Returns the numbers of the delegations that have ended with that `is_reverted`.
fn list_ended(node: &Node, is_reverted: bool) -> Vec<u64> {
    let numbers = (1..=MATCH_COUNT).map(DelegationNumber).collect();
    let answer =
        node.get_view().state.answer_query(&Query::Delegations { numbers, with_keys: false });
    let Ok(Answer::Delegations(infos)) = answer else { panic!("expected delegations: {answer:?}") };
    let infos = infos.into_iter().map(Option::unwrap);
    let ended =
        infos.filter(|it| it.end.as_ref().is_some_and(|end| end.is_reverted == is_reverted));
    ended.map(|info| info.assignment.number.0).collect()
}

#[test]
fn reverts_withdrawn_delegations_only_one_ttl_after_the_last_hand_back() {
    let (mut node, lease) = start_matches();
    change_permission(&mut node, PrincipalChange::Withdraw);
    for number in 1..=6 {
        run_blocks(&mut node, lease, TTL_BLOCKS - 1);
        hand_back(&mut node, lease, number);
        if number == 3 {
            change_permission(&mut node, PrincipalChange::Grant);
        }
    }
    run_blocks(&mut node, lease, TTL_BLOCKS);
    assert_eq!((list_ended(&node, false), list_ended(&node, true)), ((1..=6).collect(), vec![]));
    run_blocks(&mut node, lease, 1);
    assert_eq!(list_ended(&node, true), [7, 8]);
    assert_eq!(node.get_view().state.count_pending_reclaims(), 0);
}

#[test]
fn explicit_revokes_keep_their_deadline_during_a_withdrawal() {
    let (mut node, lease) = start_matches();
    node.submit_body(BOB, Body::Revoke(vec![DelegationNumber(7)]));
    change_permission(&mut node, PrincipalChange::Withdraw);
    run_blocks(&mut node, lease, 10);
    hand_back(&mut node, lease, 1);
    node.submit_body(ALICE, Body::Revoke(vec![DelegationNumber(8)]));
    run_blocks(&mut node, lease, TTL_BLOCKS + 1 - 10);
    assert_eq!((list_ended(&node, false), list_ended(&node, true)), (vec![1], vec![7, 8]));
}

/// Bug 371. The standby's extension follows the TTL after the last hand-back.
#[test]
fn extends_the_deadline_of_a_withdrawn_delegation_with_a_standby() {
    for hand_back_blocks in [1, 12] {
        let mut node = Node::start_leading();
        let lease = node.register_lease();
        for name in ["first", "second"] {
            let Body::Delegate(request) = create_delegate(name) else { unreachable!() };
            node.submit_body(BOB, Body::Delegate(Delegate { has_standby: true, ..request }));
        }
        run_blocks(&mut node, lease, 5);
        change_permission(&mut node, PrincipalChange::Withdraw);
        run_blocks(&mut node, lease, hand_back_blocks);
        hand_back(&mut node, lease, 1);
        run_blocks(&mut node, lease, TTL_BLOCKS + revoke_budget::STANDBY_EXTENSION_BLOCKS);
        assert!(!node.get_view().state.is_active(DelegationNumber(1)));
        assert!(node.get_view().state.is_active(DelegationNumber(2)), "{hand_back_blocks}");
        run_blocks(&mut node, lease, 1);
        assert!(!node.get_view().state.is_active(DelegationNumber(2)), "{hand_back_blocks}");
    }
}
