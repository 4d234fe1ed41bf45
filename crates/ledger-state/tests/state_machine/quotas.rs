//! The chain's state limit, principals' quotas, and growth allowances.

use crate::credits::*;
use crate::fixture::*;

const LIMIT: u64 = 300_000;

fn set_quota(ledger: &mut Ledger, name: &str, limit_bytes: Option<u64>) {
    let change = QuotaChange::Principal { name: name.to_owned(), limit_bytes };
    ledger.submit(ADMINISTRATOR, Body::SetQuota(change)).unwrap();
}

/// Writes ever smaller records until not even an empty one fits. Returns the last error.
fn fill_quota(ledger: &mut Ledger) -> Error {
    let mut length = MAX_RECORD_BYTES;
    loop {
        let key = format!("fill/{}", ledger.get_height());
        match ledger.submit(OWNER, create_put(&key, &"x".repeat(length))) {
            Ok(_) => {}
            Err(error) if length == 0 => return error,
            Err(_) => length /= 4,
        }
    }
}

pub fn get_allowances(ledger: &Ledger, lease: LeaseId) -> Allowances {
    match ledger.get_effects().to_feed_block(lease).events.pop() {
        Some(LeaseEvent::Allowances(allowances)) => allowances,
        other => panic!("{other:?}"),
    }
}

#[test]
fn full_quota_refuses_only_the_growth_of_its_principal() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.submit(OWNER, create_put("large", &"x".repeat(50_000))).unwrap();
    set_quota(&mut ledger, "owner", Some(LIMIT));
    ledger.healthy_leases.clear();
    let error = fill_quota(&mut ledger);
    assert!(
        error.to_string().starts_with("the state of principal \"owner\" would take"),
        "{error}"
    );
    let used_bytes = ledger.state.get_quota(OWNER_ID).usage.get_total_bytes();
    assert!((LIMIT - 300..=LIMIT).contains(&used_bytes), "{used_bytes}");

    ledger.expire_lease(first.lease);
    ledger.register_lease("second");
    let request = create_delegate("new", &["c"]);
    assert_matches!(ledger.submit_delegate(request), Err(Error::QuotaExceeded { .. }));
    ledger.submit(OTHER_OWNER, create_put("other/a", &"x".repeat(60_000))).unwrap();
    ledger.submit(OWNER, create_put("large", &"y".repeat(50_000))).unwrap();
    ledger.submit(OWNER, create_put("other/a", &"y".repeat(60_000))).unwrap();
    let second = ledger.resume_delegation(first.number).unwrap();
    assert_eq!(get_allowances(&ledger, second.lease).owners, [(OWNER_ID, 0)]);
    ledger.commit_value(second, "applied before the quota was full", None);
    ledger.submit_batch(OWNER, Body::Revoke(vec![second.number])).unwrap();
    ledger.commit_value(second, "final", Some(Ending::Revoked));
    ledger.submit(OWNER, create_write(&["a"], &[Operation::Delete { record: 0 }])).unwrap();

    ledger.submit(OWNER, create_write(&["large"], &[Operation::Delete { record: 0 }])).unwrap();
    ledger.submit(OWNER, create_put("again", &"x".repeat(40_000))).unwrap();
    assert!(ledger.submit(OWNER, create_put("more", &"x".repeat(40_000))).is_err());
    set_quota(&mut ledger, "owner", None);
    ledger.submit(OWNER, create_put("more", &"x".repeat(40_000))).unwrap();
}

#[test]
fn full_chain_refuses_every_principal_until_its_limit_is_raised() {
    let parameters = Parameters { max_state_bytes: LIMIT, ..Parameters::default() };
    let mut ledger = Ledger::with_parameters(parameters);
    assert!(fill_quota(&mut ledger).to_string().starts_with("the chain's state would take"));
    let write = create_put("other/a", "value");
    assert_matches!(ledger.submit(OTHER_OWNER, write.clone()), Err(Error::QuotaExceeded { .. }));
    ledger.register_lease("first");
    let raise = Body::SetQuota(QuotaChange::Chain(2 * LIMIT));
    assert_matches!(ledger.submit(OWNER, raise.clone()), Err(Error::Unauthorized(_)));
    ledger.submit(ADMINISTRATOR, raise).unwrap();
    ledger.submit(OTHER_OWNER, write).unwrap();
}

#[test]
fn retention_fills_a_quota_and_is_refunded_when_it_expires() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    set_quota(&mut ledger, "owner", Some(20_000));
    let mut match_count = 0;
    while let Ok(assignment) =
        ledger.submit_delegate(create_delegate(&format!("match-{match_count}"), &["a"]))
    {
        ledger.commit_value(assignment, "value", create_finish("result"));
        match_count += 1;
    }
    assert!((20..40).contains(&match_count), "{match_count}");
    let usage = ledger.state.get_quota(OWNER_ID).usage;
    let kinds = [UsageKind::Names, UsageKind::Outcomes, UsageKind::Receipts];
    assert!(kinds.iter().all(|&kind| usage[kind] > 100 * match_count), "{usage:?}");

    ledger.expire_lease(lease);
    ledger.submit(OWNER, create_write(&["a"], &[Operation::Delete { record: 0 }])).unwrap();
    ledger.skip_blocks(OUTCOME_RETENTION_BLOCKS + 1);
    assert_eq!(ledger.state.get_chain_quota().usage, Usage::default());
    assert_eq!(ledger.state.get_quota(OWNER_ID).usage, Usage::default());
}

#[test]
fn receipts_of_failing_batches_are_bounded() {
    let mut ledger = Ledger::new();
    set_quota(&mut ledger, "owner", Some(0));
    let revoke = Body::Revoke((1..=4096).map(DelegationNumber).collect());
    let accepted_count = (0..1000).take_while(|_| ledger.submit(OWNER, revoke.clone()).is_ok());
    assert!((1..1000).contains(&accepted_count.count()));
    assert!(ledger.state.get_quota(OWNER_ID).usage.get_total_bytes() <= 16 << 20);
    ledger.submit(OWNER, Body::Revoke([1, 2].map(DelegationNumber).into())).unwrap();
}

/// Returns the growth of `owner` while no other owner grows.
fn count_allowed_bytes(allowances: &Allowances, owner: PrincipalId) -> u64 {
    let (_, own_bytes) = allowances.owners.iter().find(|entry| entry.0 == owner).unwrap();
    allowances.shared_bytes.max(allowances.reserved_bytes).min(*own_bytes)
}

#[test]
fn idle_matches_and_leases_leave_any_match_its_whole_size_limit() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    for first in (0..10_000).step_by(500) {
        let delegate =
            |index| Body::Delegate(create_delegate(&format!("{index}"), &[format!("{index}")]));
        ledger.advance_blocks(1);
        ledger.submit_all((first..first + 500).map(|index| (OWNER, delegate(index))).collect());
    }
    ledger.submit(OTHER_OWNER, Body::Delegate(create_delegate("only", &["other/a"]))).unwrap();
    assert_eq!(ledger.state.get_active_delegation_count(), 10_001);
    set_quota(&mut ledger, "other", Some(100 << 20));
    ledger.submit_all(
        (0..200).map(|i| (EXECUTOR, create_register(&format!("idle-{i}"), 1))).collect(),
    );
    ledger.advance_blocks(1);

    let allowances = get_allowances(&ledger, lease);
    let max_bytes = MAX_DELEGATION_BYTES as u64;
    assert!(count_allowed_bytes(&allowances, OTHER_OWNER_ID) >= max_bytes, "{allowances:?}");
    assert_eq!(allowances.reserved_bytes, max_bytes);
}

#[test]
fn allowances_of_all_leases_fit_the_free_bytes() {
    let mut ledger = Ledger::new();
    let leases = [ledger.register_lease("first"), ledger.register_lease("second")];
    for name in ["a", "b", "c"] {
        ledger.delegate_keys(name, &[name]);
    }
    let renew_leases = |ledger: &mut Ledger| {
        ledger.advance_blocks(1);
        leases.map(|lease| count_allowed_bytes(&get_allowances(ledger, lease), OWNER_ID))
    };
    let unconstrained = renew_leases(&mut ledger);
    assert!(unconstrained.iter().all(|&bytes| bytes > 100 << 20), "{unconstrained:?}");

    set_quota(&mut ledger, "owner", Some(LIMIT));
    let total: u64 = renew_leases(&mut ledger).iter().sum();
    let free_bytes = ledger.state.get_quota(OWNER_ID).get_free_bytes();
    assert!((free_bytes - 8..=free_bytes).contains(&total), "{total} of {free_bytes}");

    ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(LIMIT / 2))).unwrap();
    let total: u64 = renew_leases(&mut ledger).iter().sum();
    let free_bytes = ledger.state.get_chain_quota().get_free_bytes();
    assert!((free_bytes - 8..=free_bytes).contains(&total), "{total} of {free_bytes}");
}

#[test]
fn returned_records_are_writable_and_closable_far_above_a_quota() {
    let mut ledger = create_ledger();
    for index in 0..300 {
        let put = create_put(&format!("fill/{index}"), &"x".repeat(MAX_RECORD_BYTES));
        ledger.submit(OWNER, put).unwrap();
        ledger.advance_blocks(1);
    }
    let [_, closed] = ["written", "closed"].map(|pool| {
        let refunds = encode_operations(&[create_credit(0, &format!("wallet/{pool}"), 1)]);
        let keys = KeyList::new([pool, &format!("{pool}/spare")]).unwrap();
        let operations = encode_operations(&[create_transfer(2, 0, 5), create_transfer(2, 1, 5)]);
        ledger
            .submit_delegate(Delegate { refunds, keys, operations, ..create_match(pool, 0) })
            .unwrap()
    });
    ledger.expire_lease(closed.lease);
    set_quota(&mut ledger, "owner", Some(1));

    let growth = ledger.submit(OWNER, create_put("written/spare", "nine byte"));
    assert_matches!(growth, Err(Error::QuotaExceeded { .. }));
    ledger.submit(OWNER, create_put("written/spare", "8 bytes.")).unwrap();
    ledger.submit_batch(OWNER, Body::Close(vec![closed.number])).unwrap();
    let operations =
        [Operation::Put { record: 0, value: &[1; 9] }, create_credit(0, "closed/spare", 0)];
    let growth = ledger.submit(OWNER, create_write(&["bank"], &operations));
    assert_matches!(growth, Err(Error::QuotaExceeded { .. }));
    pay_credit(&mut ledger, "closed/spare", 1);
}

/// Returns the usage of the owner after each of 8 moves, before which a record of 60 kB changes.
fn measure_moves(is_reverted: bool, limit_bytes: u64) -> Vec<u64> {
    let (mut ledger, mut game) = Ledger::with_delegation();
    if is_reverted {
        revert_delegations(&mut ledger, game.lease);
        game = ledger.resume_delegation(game.number).unwrap();
    }
    ledger.register_lease("third");
    set_quota(&mut ledger, "owner", Some(limit_bytes));
    let move_match = |index: u8| {
        ledger.commit_value(game, &index.to_string().repeat(60_000), Some(Ending::Moved));
        let Continuation::Successor(successor) = ledger.get_end(game.number).2 else { panic!() };
        game = successor;
        ledger.state.get_quota(OWNER_ID).usage.get_total_bytes()
    };
    (0..8).map(move_match).collect()
}

#[test]
fn moves_keep_earlier_values_only_for_a_recent_revert_and_within_the_quota() {
    let usages = measure_moves(false, u64::MAX);
    assert!(usages.iter().all(|&bytes| bytes < 70_000), "{usages:?}");
    let usages = measure_moves(true, LIMIT);
    assert!((LIMIT - 70_000..=LIMIT).contains(&usages[7]), "{usages:?}");
}

#[test]
fn reassignment_has_the_limit_of_a_resume() {
    let mut ledger = Ledger::new();
    for index in 0..300 {
        let put = create_put(&format!("fill/{index}"), &"x".repeat(MAX_RECORD_BYTES));
        ledger.submit(OWNER, put).unwrap();
        ledger.advance_blocks(1);
    }
    let lease = ledger.register_lease("first");
    let request = Delegate { reassigns: true, ..create_delegate("match", &["a"]) };
    let game = ledger.submit_delegate(request).unwrap();
    ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(1))).unwrap();
    revert_delegations(&mut ledger, lease);
    assert_eq!(ledger.get_end(game.number).2, Continuation::Resumable);
    ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(4 << 20))).unwrap();
    assert_matches!(ledger.get_end(game.number).2, Continuation::Successor(_));
}

#[test]
fn only_the_growth_of_final_credits_beyond_a_limit_uses_their_reserve() {
    let mut ledger = create_ledger();
    let [existing, absent, idle] = ["a", "b", "c"].map(|key| ledger.delegate_keys(key, &[key]));
    set_quota(&mut ledger, "owner", Some(1));
    let finish_match = |ledger: &mut Ledger, game, target| {
        let credits = encode_operations(&[create_credit(0, target, 1)]);
        commit_balance(ledger, game, 0, Some(Ending::new_finish(b"", &credits)));
        get_allowances(ledger, idle.lease).credit_bytes[0]
    };
    assert_eq!(finish_match(&mut ledger, existing, "bank"), 32 << 20);
    // The key, the balance and 32 bytes.
    assert_eq!(finish_match(&mut ledger, absent, "winner"), (32 << 20) - 46);
    set_quota(&mut ledger, "owner", Some(LIMIT));
    ledger.delegate_keys("d", &["d"]);
    assert_eq!(get_allowances(&ledger, idle.lease).credit_bytes, [32 << 20]);
}
