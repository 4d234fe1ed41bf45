//! How an administrator takes records back.

use PrincipalChange::{AddKey, Grant, RemoveKey, Withdraw};

use crate::fixture::*;
use crate::permissions::create_administer;

const RECLAIMED: Outcome = Outcome::Abandoned(AbandonCause::Reclaimed);

fn is_revoked(ledger: &Ledger, number: DelegationNumber) -> bool {
    ledger.find_info(number).unwrap().revoke_height.is_some()
}

#[test]
fn administrators_revoke_is_final_however_the_delegation_ends() {
    let endings: [fn(&mut Ledger, Assignment); 4] = [
        |ledger, first| ledger.commit_value(first, "1", Some(Ending::Revoked)),
        |ledger, first| ledger.commit_value(first, "1", Some(Ending::Moved)),
        |ledger, first| ledger.expire_lease(first.lease),
        |ledger, _| ledger.advance_blocks(Parameters::default().lease_ttl_blocks),
    ];
    for end_delegation in endings {
        let (mut ledger, first) = Ledger::with_delegation();
        ledger.register_lease("second");
        ledger.submit_batch(ADMINISTRATOR, Body::Revoke(vec![first.number])).unwrap();
        assert_eq!(ledger.get_events(first.lease), [LeaseEvent::Revoked(first.number)]);
        end_delegation(&mut ledger, first);
        ledger.assert_only_outcome(first.number, RECLAIMED);
        assert_matches!(ledger.resume_delegation(first.number), Err(Error::NotResumable { .. }));
        ledger.submit_batch(ADMINISTRATOR, Body::Revoke(vec![first.number])).unwrap();
        ledger.submit(OWNER, create_put("a", "2")).unwrap();
    }
}

#[test]
fn finish_that_crosses_an_administrators_revoke_keeps_its_outcome() {
    let (mut ledger, first) = Ledger::with_delegation();
    ledger.submit_batch(ADMINISTRATOR, Body::Revoke(vec![first.number])).unwrap();
    ledger.commit_value(first, "1", create_finish("won"));
    ledger.assert_only_outcome(first.number, Outcome::Finished { result: "won".into() });
}

#[test]
fn owner_cannot_evade_an_administrator_by_revoking_and_resuming() {
    for is_resumed in [false, true] {
        let (mut ledger, mut latest) = Ledger::with_delegation();
        let first = latest.number;
        ledger.submit_batch(OWNER, Body::Revoke(vec![first])).unwrap();
        ledger.commit_value(latest, "1", Some(Ending::Revoked));
        if is_resumed {
            latest = ledger.resume_delegation(first).unwrap();
        }
        ledger.submit_batch(ADMINISTRATOR, Body::Revoke(vec![first])).unwrap();
        if is_resumed {
            ledger.commit_value(latest, "2", Some(Ending::Revoked));
        }
        ledger.assert_only_outcome(latest.number, RECLAIMED);
    }
}

#[test]
fn withdrawn_prefix_revokes_the_delegations_that_need_it() {
    let (mut ledger, first) = Ledger::with_delegation();
    let kept = ledger.delegate_keys("kept", &["a/1", "a/2"]);
    let changes =
        [Withdraw(Permission::Write(String::new())), Grant(Permission::Write("a".to_owned()))];
    ledger.submit(ADMINISTRATOR, create_administer("owner", &changes)).unwrap();
    let (keys, write_prefixes) = (vec![OWNER], vec!["a".to_owned()]);
    let owner_event = LeaseEvent::OwnerKeys { owner: OWNER_ID, keys, write_prefixes };
    assert_eq!(ledger.get_events(first.lease), [owner_event, LeaseEvent::Revoked(first.number)]);
    let extend = Body::Extend(vec![(first.number, Height(99_999))]);
    assert_matches!(ledger.submit_batch(OWNER, extend), Err(Error::Ending(_)));
    ledger.commit_value(first, "1", Some(Ending::Revoked));
    assert_matches!(ledger.resume_delegation(first.number), Err(Error::Unauthorized(_)));
    ledger.submit_batch(OWNER, Body::Close(vec![first.number])).unwrap();
    assert!(!is_revoked(&ledger, kept.number));
}

#[test]
fn withdrawn_last_key_revokes_all_delegations_over_several_blocks() {
    let mut ledger = Ledger::new();
    let Ok(Effect::Registered { lease, .. }) =
        ledger.submit(EXECUTOR, create_register("first", 10_000))
    else {
        panic!("expected a lease")
    };
    ledger.healthy_leases.push(lease);
    for batch in 0..6 {
        let names = (0..750).map(|index| format!("{batch}/{index}"));
        let requests = names.map(|name| (OWNER, Body::Delegate(create_delegate(&name, &[&name]))));
        assert!(ledger.submit_all(requests.collect()).iter().all(Result::is_ok));
        ledger.advance_blocks(1);
    }
    let request = create_delegate("other", &["other/a"]);
    ledger.submit(OTHER_OWNER, Body::Delegate(request)).unwrap();
    let count_revoked = |ledger: &Ledger| {
        (1..=4501).filter(|&number| is_revoked(ledger, DelegationNumber(number))).count()
    };
    let spare_key = PublicKey([9; 32]);
    let rotation = [AddKey(spare_key), RemoveKey(OWNER)];
    ledger.submit(ADMINISTRATOR, create_administer("owner", &rotation)).unwrap();
    assert_eq!(count_revoked(&ledger), 0);
    ledger.submit(ADMINISTRATOR, create_administer("owner", &[RemoveKey(spare_key)])).unwrap();
    assert!((1..4500).contains(&count_revoked(&ledger)));
    ledger.advance_blocks(1);
    assert_eq!(count_revoked(&ledger), 4500);
    assert!(!is_revoked(&ledger, DelegationNumber(4501)));
}
