//! Groups: their epochs, the promotion of a standby, and the expiry of either lease.

use crate::fixture::*;
use crate::revoke_authors::{create_withdrawal, revoke_automatically};

/// One delegation of the key `a`, whose group has an attached standby.
struct Pair {
    ledger: Ledger,
    number: DelegationNumber,
    primary: LeaseId,
    standby: LeaseId,
}

fn delegate_with_standby(ledger: &mut Ledger, key: &str) -> Assignment {
    ledger.submit_delegate(Delegate { has_standby: true, ..create_delegate(key, &[key]) }).unwrap()
}

fn submit_change(
    ledger: &mut Ledger,
    lease: LeaseId,
    group: GroupInfo,
    action: GroupAction,
) -> Result<Effect, Error> {
    let changes = vec![GroupChange { group: group.id, epoch: group.epoch, action }];
    ledger.submit(EXECUTOR, Body::Reconfigure { lease, changes })
}

pub fn list_candidates(ledger: &Ledger, id: GroupId) -> Vec<LeaseId> {
    let Answer::Group(Some(report)) = ledger.answer_query(Query::Group(id)) else { panic!() };
    report.candidates.iter().map(|info| info.id).collect()
}

impl Pair {
    fn new() -> Self {
        let mut ledger = Ledger::new();
        let [primary, standby] = ["first", "second"].map(|name| ledger.register_lease(name));
        let number = delegate_with_standby(&mut ledger, "a").number;
        let mut pair = Self { ledger, number, primary, standby };
        pair.change_group(primary, GroupAction::Attach(standby)).unwrap();
        pair
    }

    fn get_info(&self) -> DelegationInfo {
        self.ledger.find_info(self.number).unwrap()
    }

    fn get_group(&self) -> GroupInfo {
        self.get_info().group.unwrap()
    }

    fn change_group(&mut self, lease: LeaseId, action: GroupAction) -> Result<Effect, Error> {
        let group = self.get_group();
        submit_change(&mut self.ledger, lease, group, action)
    }
}

#[test]
fn promotes_the_standby_with_the_committed_checkpoint_and_the_same_number() {
    let mut pair = Pair::new();
    assert_eq!(pair.get_info().standby.as_deref(), Some("second"));
    pair.ledger.commit_value(pair.get_info().assignment, "1", None);
    let (before, late) = (pair.get_info(), pair.ledger.create_update(pair.number, "late", None));
    pair.change_group(pair.standby, GroupAction::Promote).unwrap();

    let (info, group) = (pair.get_info(), pair.get_group());
    assert_eq!(info.assignment, Assignment { lease: pair.standby, ..before.assignment });
    assert_eq!((info.executor.as_str(), info.standby, info.end), ("second", None, None));
    assert_eq!((group.epoch.0, group.term.0, group.primary), (2, 2, pair.standby));
    assert_eq!(pair.ledger.get_events(pair.primary), [LeaseEvent::GroupChanged(group)]);
    let events = pair.ledger.get_events(pair.standby);
    let [LeaseEvent::OwnerKeys { .. }, LeaseEvent::Promoted { members, .. }] = &events[..] else {
        panic!("{events:?}")
    };
    assert_matches!(
        &members[..],
        [member] if member.notice.number == pair.number
            && member.committed_sequence == 1
            && member.committed_height == before.committed_height
    );
    let base = pair.ledger.state.find_grant(pair.standby, pair.number).unwrap();
    assert_eq!(base.records.get_value(0), Some(&b"1"[..]));
    let loads =
        pair.ledger.state.iterate_leases().map(|it| (it.info.delegation_count, it.info.byte_count));
    assert_eq!(loads.collect::<Vec<_>>(), [(0, 0), (1, 1)]);

    let result = pair.ledger.commit_checkpoint(pair.primary, late);
    assert_eq!(result, Err(Error::StaleDelegation(pair.number)));
    pair.ledger.commit_value(info.assignment, "2", create_finish(""));
    pair.ledger.assert_record("a", "2", None);
}

#[test]
fn switches_the_roles_and_replaces_a_standby_in_one_epoch_each() {
    let mut pair = Pair::new();
    let (first, second, third) = (pair.primary, pair.standby, pair.ledger.register_lease("third"));
    let late = pair.ledger.create_update(pair.number, "late", None);
    pair.change_group(second, GroupAction::Switch).unwrap();
    assert_eq!(pair.ledger.get_effects().list_promotions(), []);
    let group = pair.get_group();
    assert_eq!(
        (group.epoch.0, group.term.0, group.primary, group.standby),
        (2, 2, second, Some(first))
    );
    assert_eq!(pair.ledger.get_events(first), [LeaseEvent::GroupChanged(group)]);
    assert_matches!(pair.ledger.get_events(second).last(), Some(LeaseEvent::Promoted { members, .. }) if members.len() == 1);
    assert_eq!(
        pair.ledger.commit_checkpoint(first, late),
        Err(Error::StaleDelegation(pair.number))
    );

    for (standby, epoch) in [(first, 3), (third, 4)] {
        pair.change_group(second, GroupAction::Attach(standby)).unwrap();
        let group = pair.get_group();
        assert_eq!((group.epoch.0, group.term.0, group.standby), (epoch, 2, Some(standby)));
        assert_eq!(pair.ledger.get_events(first), [LeaseEvent::GroupChanged(group)]);
    }
    assert_matches!(pair.change_group(first, GroupAction::Promote), Err(Error::Invalid(_)));
}

#[test]
fn applies_only_the_first_change_of_an_epoch_and_only_from_the_right_lease() {
    let mut pair = Pair::new();
    let (primary, standby, attached) = (pair.primary, pair.standby, pair.get_group());
    for (lease, action) in [
        (primary, GroupAction::Promote),
        (primary, GroupAction::Switch),
        (standby, GroupAction::Attach(primary)),
    ] {
        assert_matches!(pair.change_group(lease, action), Err(Error::Invalid(_)));
    }
    pair.change_group(primary, GroupAction::Detach).unwrap();
    let detached = pair.get_group();
    assert_eq!(pair.ledger.get_events(standby), [LeaseEvent::GroupChanged(detached)]);

    // Without a standby, a detachment cancels an attachment that is on its way.
    pair.change_group(primary, GroupAction::Detach).unwrap();
    let result = submit_change(&mut pair.ledger, primary, detached, GroupAction::Attach(standby));
    assert_matches!(result, Err(Error::Invalid(_)));
    assert_matches!(pair.change_group(primary, GroupAction::Attach(primary)), Err(_));
    assert_matches!(pair.change_group(primary, GroupAction::Attach(LeaseId(9))), Err(_));
    pair.change_group(primary, GroupAction::Attach(standby)).unwrap();
    let result = submit_change(&mut pair.ledger, standby, attached, GroupAction::Promote);
    assert_matches!(result, Err(Error::Invalid(_)));
    assert_eq!((pair.get_group().epoch.0, pair.get_group().term.0), (4, 0));

    let changes = vec![GroupChange {
        group: attached.id,
        epoch: GroupEpoch(4),
        action: GroupAction::Promote,
    }];
    let result = pair.ledger.submit(OWNER, Body::Reconfigure { lease: standby, changes });
    assert_matches!(result, Err(Error::Unauthorized(_)));
}

#[test]
fn refuses_a_checkpoint_of_an_earlier_term_of_the_same_lease() {
    let mut pair = Pair::new();
    let checkpoint = pair.ledger.create_update(pair.number, "old term", None);
    let delayed = pair.ledger.create_commit(pair.primary, vec![checkpoint]);
    pair.change_group(pair.standby, GroupAction::Promote).unwrap();
    pair.change_group(pair.standby, GroupAction::Attach(pair.primary)).unwrap();
    pair.change_group(pair.primary, GroupAction::Promote).unwrap();
    assert_eq!(
        pair.ledger.submit_batch(EXECUTOR, delayed),
        Err(Error::StaleDelegation(pair.number))
    );
    pair.ledger.commit_value(pair.get_info().assignment, "new term", None);
}

#[test]
fn keeps_the_deadline_of_a_revoke_across_a_promotion() {
    let mut pair = Pair::new();
    pair.ledger.submit_batch(OWNER, Body::Revoke(vec![pair.number])).unwrap();
    let deadline = pair.ledger.get_height() + TTL + revoke_budget::STANDBY_EXTENSION_BLOCKS;
    pair.change_group(pair.standby, GroupAction::Promote).unwrap();
    assert_matches!(
        pair.ledger.get_events(pair.standby).last(),
        Some(LeaseEvent::Promoted { members, .. }) if members[0].is_revoked
    );
    pair.ledger.advance_blocks(30);
    assert_eq!(pair.get_info().end.unwrap().height, deadline);
}

/// Its 15 s began when the writers lost the executor.
#[test]
fn does_not_extend_an_automatic_revoke_that_the_owner_repeats() {
    let mut pair = Pair::new();
    let assignment = pair.get_info().assignment;
    let deadline = revoke_automatically(&mut pair.ledger, assignment) + TTL;
    pair.ledger.submit_batch(OWNER, Body::Revoke(vec![pair.number])).unwrap();
    pair.ledger.advance_blocks(30);
    assert_eq!(pair.get_info().end.unwrap().height, deadline);
}

#[test]
fn survives_the_expiry_of_either_lease_and_reverts_after_both() {
    for is_primary_first in [true, false] {
        let mut pair = Pair::new();
        let [first, second] = match is_primary_first {
            true => [pair.primary, pair.standby],
            false => [pair.standby, pair.primary],
        };
        pair.ledger.expire_lease(first);
        assert_eq!((pair.get_group().primary, pair.get_group().standby), (second, None));
        assert_eq!(pair.get_info().assignment.lease, second);
        pair.ledger.expire_lease(second);
        let end = (true, EndReason::LeaseExpired, Continuation::Recoverable);
        assert_eq!(pair.ledger.get_end(pair.number), end);
        assert_eq!(pair.ledger.state.iterate_groups().count(), 0);

        pair.ledger.register_lease("third");
        let successor = pair.ledger.resume_delegation(pair.number).unwrap();
        assert_eq!(pair.ledger.find_info(successor.number).unwrap().group.unwrap().member_count, 1);
    }
}

#[test]
fn places_nothing_on_a_deposed_primary_until_it_renews() {
    let mut pair = Pair::new();
    pair.ledger.advance_blocks(1);
    pair.change_group(pair.standby, GroupAction::Promote).unwrap();
    assert_eq!(delegate_with_standby(&mut pair.ledger, "b").lease, pair.standby);
    assert_eq!(list_candidates(&pair.ledger, pair.get_group().id), []);
    pair.ledger.advance_blocks(1);
    assert_eq!(delegate_with_standby(&mut pair.ledger, "c").lease, pair.primary);
}

#[test]
fn spreads_standbys_evenly_over_other_hosts_and_ends_inherited_groups() {
    let mut ledger = Ledger::new();
    let register = |index: u32| {
        (EXECUTOR, create_located_register(&format!("executor-{index}"), index / 2, None))
    };
    ledger.submit_all((0..8).map(register).collect());
    ledger.healthy_leases = (1..=8).map(LeaseId).collect();
    let delegate = |index: usize| {
        let key = index.to_string();
        (OWNER, Body::Delegate(Delegate { has_standby: true, ..create_delegate(&key, &[&key]) }))
    };
    ledger.submit_all((0..8 * 64).map(delegate).collect());
    assert_eq!(ledger.state.iterate_groups().count(), 8 * 2, "few delegations need few streams");
    for start in [8 * 64, 8 * 160] {
        ledger.submit_all((start..start + 8 * 96).map(delegate).collect());
    }
    ledger.advance_blocks(1);
    let attach = |group: GroupInfo| {
        let action = GroupAction::Attach(list_candidates(&ledger, group.id)[0]);
        let changes = vec![GroupChange { group: group.id, epoch: group.epoch, action }];
        (EXECUTOR, Body::Reconfigure { lease: group.primary, changes })
    };
    ledger.submit_all(ledger.state.iterate_groups().map(attach).collect());
    let groups: Vec<_> = ledger.state.iterate_groups().collect();
    let pairs: std::collections::BTreeSet<_> =
        groups.iter().map(|group| (group.primary.0, group.standby.unwrap().0)).collect();
    assert!(pairs.len() == 32 && groups.iter().all(|group| group.member_count == 64));
    assert!(pairs.iter().all(|(primary, standby)| (primary - 1) / 2 != (standby - 1) / 2));
    for lease in 1..=8 {
        let count = pairs.iter().filter(|(_, standby)| *standby == lease).count();
        assert!((3..=5).contains(&count), "lease {lease} stands by for {count} groups");
    }

    ledger.expire_lease(LeaseId(8));
    assert_eq!(ledger.state.iterate_groups().count(), 32);
    for lease in ledger.healthy_leases.clone() {
        let infos = (1..=8 * 256).filter_map(|number| ledger.find_info(DelegationNumber(number)));
        let own = infos.filter(|info| info.assignment.lease == lease);
        let finishes =
            own.map(|info| ledger.create_update(info.assignment.number, "", create_finish("")));
        ledger.submit(EXECUTOR, ledger.create_commit(lease, finishes.collect())).unwrap();
    }
    assert!(ledger.state.iterate_groups().all(|group| group.member_count == 0));
    assert_eq!(ledger.state.iterate_groups().count(), 7 * 3, "each keeps a spare group");
}

#[test]
fn promotes_the_standby_when_the_primarys_executor_restarts() {
    let mut pair = Pair::new();
    let mut register = create_register("first", 100);
    let Body::Register(Registration { predecessor, .. }) = &mut register else { unreachable!() };
    *predecessor = Some(pair.primary);
    pair.ledger.submit(EXECUTOR, register).unwrap();
    assert_eq!((pair.get_info().assignment.lease, pair.get_info().end), (pair.standby, None));
}

#[test]
fn standbys_of_a_large_fleet_are_on_other_hosts_and_spread_over_all_leases() {
    const LEASE_COUNT: usize = 320;
    let mut ledger = Ledger::new();
    let create_registration = |index: usize| {
        (EXECUTOR, create_located_register(&format!("executor-{index}"), index as u32 / 16, None))
    };
    ledger.submit_all((0..LEASE_COUNT).map(create_registration).collect());
    let create_request = |index: usize| {
        let key = index.to_string();
        (OWNER, Body::Delegate(Delegate { has_standby: true, ..create_delegate(&key, &[&key]) }))
    };
    ledger.submit_all((0..LEASE_COUNT).map(create_request).collect());
    let get_host = |id| ledger.state.find_lease(id).unwrap().info.get_host();
    let (mut counts, group_count) = ([0; LEASE_COUNT], ledger.state.iterate_groups().count());
    for group in ledger.state.iterate_groups() {
        let candidate = list_candidates(&ledger, group.id)[0];
        assert_ne!(get_host(candidate), get_host(group.primary));
        counts[candidate.0 as usize - 1] += 1;
    }
    assert!(group_count >= LEASE_COUNT);
    assert!(counts.iter().all(|&count| count <= 4), "{counts:?}");
}

#[test]
fn offers_every_lease_to_a_group_whose_attempts_fail() {
    let mut ledger = Ledger::new();
    let register = |index| (EXECUTOR, create_located_register(&format!("e{index}"), index, None));
    ledger.submit_all((0..9).map(register).collect());
    let leases: Vec<_> = (1..=9).map(LeaseId).collect();
    ledger.healthy_leases = leases.clone();
    let primary = delegate_with_standby(&mut ledger, "a").lease;
    let mut offered = std::collections::BTreeSet::from([primary]);
    for _ in 0..4 {
        ledger.advance_blocks(1);
        let group = ledger.state.iterate_groups().next().unwrap();
        offered.extend(list_candidates(&ledger, group.id));
        submit_change(&mut ledger, primary, group, GroupAction::Detach).unwrap();
    }
    assert_eq!(Vec::from_iter(offered), leases);
}

#[test]
fn restores_no_group_that_a_promotion_of_the_same_expiry_has_ended() {
    let mut ledger = Ledger::new();
    let register = |index| (EXECUTOR, create_located_register(&format!("e{index}"), index, None));
    ledger.submit_all((0..4).map(register).collect());
    ledger.healthy_leases = (1..=4).map(LeaseId).collect();
    let assignments = ["a", "b"].map(|key| delegate_with_standby(&mut ledger, key));
    let [first, second] = assignments.map(|assignment| assignment.lease);
    for group in ledger.state.iterate_groups().collect::<Vec<_>>() {
        let standby = if group.primary == first { second } else { first };
        submit_change(&mut ledger, group.primary, group, GroupAction::Attach(standby)).unwrap();
    }
    for assignment in assignments {
        ledger.commit_value(assignment, "1", Some(Ending::new_finish(&[], &[])));
    }
    ledger.expire_lease(first);
    let get_ended = |event| if let LeaseEvent::GroupEnded(id) = event { Some(id) } else { None };
    let ended: Vec<_> = ledger.get_events(second).into_iter().filter_map(get_ended).collect();
    assert!(!ended.is_empty() && ledger.state.iterate_groups().all(|it| !ended.contains(&it.id)));
}

#[test]
fn addition_may_use_the_capacity_that_a_failover_grants() {
    let mut ledger = Ledger::new();
    for name in ["first", "second"] {
        let mut body = create_register(name, 10);
        let Body::Register(Registration { capacity_bytes, .. }) = &mut body else { unreachable!() };
        *capacity_bytes = 1000;
        ledger.submit(EXECUTOR, body).unwrap();
    }
    let [promoted, own] = ["a", "b"].map(|key| {
        let game = delegate_with_standby(&mut ledger, key);
        ledger.commit_value(game, &"x".repeat(600), None);
        game
    });
    assert_ne!(promoted.lease, own.lease);
    for (lease, action) in
        [(promoted.lease, GroupAction::Attach(own.lease)), (own.lease, GroupAction::Promote)]
    {
        let group = ledger.find_info(promoted.number).unwrap().group.unwrap();
        submit_change(&mut ledger, lease, group, action).unwrap();
    }
    let mut add_record = |length| {
        let operations =
            encode_operations(&[Operation::Put { record: 0, value: &vec![0; length] }]);
        let request = AddKeys { operations, ..crate::keys::create_addition(own.number, &["c"]) };
        ledger.submit(OWNER, Body::AddKeys(request))
    };
    assert_matches!(add_record(401), Err(Error::Overloaded { .. }));
    add_record(400).unwrap();
}

#[test]
fn executors_revoke_omits_an_unnamed_delegation_that_was_promoted_after_its_height() {
    let create_bodies = |lease, height| {
        let (owner, first, last) = (OWNER_ID, DelegationNumber(0), DelegationNumber(u64::MAX));
        [
            Body::RevokeUnreachable(UnreachableRevoke { lease, owner, height, numbers: None }),
            Body::RevokeRange { lease, owner, height, first, last, kept: Vec::new() },
        ]
    };
    for form in 0..2 {
        let mut pair = Pair::new();
        let stale = create_bodies(pair.standby, pair.ledger.get_height())[form].clone();
        pair.change_group(pair.standby, GroupAction::Promote).unwrap();
        let current = create_bodies(pair.standby, pair.ledger.get_height())[form].clone();
        assert_matches!(pair.ledger.submit(EXECUTOR, stale), Err(Error::NotFound(_)));
        pair.ledger.submit_batch(EXECUTOR, current).unwrap();
        assert!(pair.ledger.state.is_revoked(pair.number));
    }
}

#[test]
fn only_the_new_primary_withdraws_a_revoke_and_only_once_it_has_seen_the_promotion() {
    let mut pair = Pair::new();
    let (number, before) = (pair.number, pair.get_info().assignment);
    let height = revoke_automatically(&mut pair.ledger, before);
    pair.change_group(pair.standby, GroupAction::Promote).unwrap();
    let events = pair.ledger.get_events(pair.standby);
    assert_eq!(events[1], LeaseEvent::RevokedAutomatically { number, height });
    assert_matches!(&events[2], LeaseEvent::Promoted { members, .. } if members[0].is_revoked);

    let (after, promotion_height) = (pair.get_info().assignment, pair.ledger.get_height());
    for body in [create_withdrawal(before, promotion_height), create_withdrawal(after, height)] {
        assert_matches!(pair.ledger.submit(EXECUTOR, body), Err(Error::NotFound(_)));
    }
    pair.ledger.submit(EXECUTOR, create_withdrawal(after, promotion_height)).unwrap();
    assert_eq!(pair.ledger.get_events(pair.standby), [LeaseEvent::RevokeWithdrawn(number)]);
}
