//! Delegations, their standbys and their successors stay in one region.

use crate::fixture::*;
use crate::groups::list_candidates;

/// Returns a ledger whose leases 1, 2, ... are in `regions`, each on its own host.
fn create_ledger(regions: &[&str]) -> Ledger {
    let mut ledger = Ledger::new();
    regions.iter().for_each(|region| register_lease(&mut ledger, region));
    ledger
}

fn register_lease(ledger: &mut Ledger, region: &str) {
    let host = ledger.get_height().0 as u32;
    let effect = ledger
        .submit(EXECUTOR, create_located_register(&format!("executor-{host}"), host, Some(region)));
    let Ok(Effect::Registered { lease, .. }) = effect else { panic!("{effect:?}") };
    ledger.healthy_leases.push(lease);
    ledger.advance_blocks(1);
}

fn create_request(name: &str, region: Option<&str>) -> Delegate {
    let placement = Placement { region: region.map(str::to_owned), ..Placement::default() };
    Delegate { placement, reassigns: true, ..create_delegate(name, &[name]) }
}

fn get_latest(ledger: &Ledger, first: Assignment) -> DelegationInfo {
    let Answer::Delegations(mut infos) =
        ledger.answer_query(Query::DelegationByOrigin(first.origin))
    else {
        panic!()
    };
    infos.remove(0).unwrap()
}

fn move_latest(ledger: &mut Ledger, first: Assignment) -> u64 {
    ledger.advance_blocks(1);
    ledger.commit_value(get_latest(ledger, first).assignment, "", Some(Ending::Moved));
    get_latest(ledger, first).assignment.lease.0
}

#[test]
fn successors_stay_in_the_region_while_it_has_an_executor_and_return_to_it() {
    for region in [Some("eu"), None] {
        let mut ledger = create_ledger(&["eu", "us", "eu", "us"]);
        // The other region stays the less loaded.
        let mut other = create_request("other", Some("eu"));
        other.placement.executor = Some("executor-4".to_owned());
        assert_eq!(ledger.submit_delegate(other).unwrap().lease.0, 3);
        let first = ledger.submit_delegate(create_request("match", region)).unwrap();
        assert_eq!(first.lease.0, 1);
        assert_eq!([(); 2].map(|()| move_latest(&mut ledger, first)), [3, 1]);
        ledger.expire_lease(LeaseId(1));
        assert_eq!(get_latest(&ledger, first).assignment.lease.0, 3);

        ledger.expire_lease(LeaseId(3));
        let info = get_latest(&ledger, first);
        assert_eq!(
            (info.assignment.lease.0 % 2, info.end, info.region.as_deref()),
            (0, None, Some("eu"))
        );
        register_lease(&mut ledger, "eu");
        assert_eq!(move_latest(&mut ledger, first), 5);
    }
}

#[test]
fn unknown_region_is_refused_and_one_without_executors_is_not() {
    let mut ledger = create_ledger(&["eu", "us"]);
    let error = ledger.submit_delegate(create_request("match", Some("ue"))).unwrap_err();
    assert_matches!(error, Error::NotFound(subject) if subject.contains("\"ue\""));
    ledger.expire_lease(LeaseId(1));
    assert_eq!(ledger.submit_delegate(create_request("match", Some("eu"))).unwrap().lease.0, 2);
}

#[test]
fn saturated_region_refuses_its_matches_instead_of_sending_them_elsewhere() {
    let mut ledger = create_ledger(&["eu", "us"]);
    let mut report = ledger.create_commit(LeaseId(1), Vec::new());
    let Body::Commit(commit) = &mut report else { unreachable!() };
    commit.utilization_percent = 100;
    ledger.submit(EXECUTOR, report).unwrap();
    let error = ledger.submit_delegate(create_request("match", Some("eu"))).unwrap_err();
    assert_matches!(error, Error::Overloaded { reason, .. } if reason.contains("region \"eu\""));
    assert_eq!(ledger.submit_delegate(create_request("match", None)).unwrap().lease.0, 2);
}

#[test]
fn resume_keeps_the_region_unless_it_names_another() {
    let mut ledger = create_ledger(&["eu", "us"]);
    let mut latest = ledger.submit_delegate(create_request("match", Some("us"))).unwrap();
    for (region, expected_lease) in [(None, 2), (Some("eu"), 1), (None, 1)] {
        ledger.submit_batch(OWNER, Body::Revoke(vec![latest.number])).unwrap();
        ledger.commit_value(latest, "", Some(Ending::Revoked));
        ledger.advance_blocks(1);
        let mut resume = create_resume(&[latest.number]);
        let Body::Resume { placement, .. } = &mut resume else { unreachable!() };
        placement.region = region.map(str::to_owned);
        ledger.submit(OWNER, resume).unwrap();
        latest = get_latest(&ledger, latest).assignment;
        assert_eq!(latest.lease.0, expected_lease);
    }
}

#[test]
fn standby_is_in_another_region_only_if_that_is_allowed_and_its_own_has_none() {
    let mut ledger = create_ledger(&["eu", "us"]);
    let groups = [false, true].map(|is_allowed| {
        let mut request = create_request(&is_allowed.to_string(), Some("eu"));
        (request.has_standby, request.placement.allows_remote_standby) = (true, is_allowed);
        let first = ledger.submit_delegate(request).unwrap();
        get_latest(&ledger, first).group.unwrap().id
    });
    assert_eq!(groups.map(|id| list_candidates(&ledger, id)), [vec![], vec![LeaseId(2)]]);
    register_lease(&mut ledger, "eu");
    let expected = [vec![LeaseId(3)], vec![LeaseId(3), LeaseId(2)]];
    assert_eq!(groups.map(|id| list_candidates(&ledger, id)), expected);
}

#[test]
fn rebalanced_delegation_stays_on_its_lease_unless_its_region_has_another() {
    for (regions, expected) in [(&["eu"][..], 1), (&["eu", "us"], 1), (&["eu", "us", "eu"], 3)] {
        let mut ledger = create_ledger(regions);
        let first = ledger.submit_delegate(create_request("match", Some("eu"))).unwrap();
        ledger.commit_value(first, "moved", Some(Ending::Rebalanced));
        let info = get_latest(&ledger, first);
        assert_eq!((info.assignment.lease.0, info.end), (expected, None));
        ledger.assert_record("match", "moved", Some(info.assignment.number));
    }
}

#[test]
fn only_a_failure_of_its_host_makes_a_successor_avoid_a_lease_of_its_region() {
    let host_failure = format!("{HOST_FAILURE_PREFIX}out of memory");
    for (error, expected) in [("the program rejected the call", [3, 1]), (&host_failure, [3, 2])] {
        let mut ledger = create_ledger(&["eu", "us", "eu"]);
        let first = ledger.submit_delegate(create_request("match", Some("eu"))).unwrap();
        let leases = [(); 2].map(|()| {
            let Assignment { number, lease, .. } = get_latest(&ledger, first).assignment;
            let status = ProgramStatus { error: Some(error.to_owned()), ..Default::default() };
            let moved = ledger.create_update(number, "", Some(Ending::Moved));
            let checkpoint = Checkpoint { program_status: Some(Box::new(status)), ..moved };
            ledger.commit_checkpoint(lease, checkpoint).unwrap();
            get_latest(&ledger, first).assignment.lease.0
        });
        assert_eq!(leases, expected, "{error}");
    }
}
