//! The choice of a lease.

use std::collections::BTreeSet;

use crate::fixture::*;

fn place_delegation(ledger: &mut Ledger, placement: Placement) -> Result<LeaseId, Error> {
    ledger.advance_blocks(1);
    let name = ledger.get_height().to_string();
    let request = Delegate { placement, ..create_delegate(&name, &[&name]) };
    ledger.submit_delegate(request).map(|assignment| assignment.lease)
}

fn name_executor(executor: &str, is_required: bool) -> Placement {
    Placement { executor: Some(executor.to_owned()), is_required, ..Placement::default() }
}

fn list_counts(ledger: &Ledger) -> Vec<u32> {
    ledger.state.iterate_leases().map(|lease| lease.info.delegation_count).collect()
}

fn create_delegates(count: usize) -> Vec<(PublicKey, Body)> {
    let names = (0..count).map(|index| format!("match/{index}"));
    names.map(|name| (OWNER, Body::Delegate(create_delegate(&name, &[&name])))).collect()
}

#[test]
fn fills_leases_in_proportion_to_their_capacity_until_they_are_full() {
    let mut ledger = Ledger::with_parameters(Parameters { max_leases: 2, ..Parameters::default() });
    let registers = [10, 30, 1].map(|capacity| (EXECUTOR, create_register("name", capacity)));
    assert_matches!(
        &ledger.submit_all(registers.to_vec())[..],
        [Ok(_), Ok(_), Err(Error::Overloaded { .. })]
    );
    ledger.submit_all(create_delegates(20));
    assert_eq!(list_counts(&ledger), [5, 15]);
    let results = ledger.submit_all(create_delegates(41));
    assert_matches!(&results[39..], [Ok(_), Err(Error::Overloaded { .. })]);
    assert_eq!(list_counts(&ledger), [10, 30]);
}

#[test]
fn skips_draining_cordoned_and_late_leases() {
    let mut ledger = Ledger::new();
    let cordon = |is_cordoned| Body::Cordon { executor: "cordoned".to_owned(), is_cordoned };
    ledger.submit(ADMINISTRATOR, cordon(true)).unwrap();
    let [draining, cordoned, usable, late] =
        ["draining", "cordoned", "usable", "late"].map(|name| ledger.register_lease(name));
    ledger.healthy_leases.retain(|&lease| lease != late);
    let drain = Commit {
        lease: draining,
        reference_height: Height(1),
        is_draining: true,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: vec![],
        utilization_percent: 0,
    };
    ledger.submit(EXECUTOR, Body::Commit(drain)).unwrap();
    ledger.advance_blocks(3);
    for name in ["late", "draining", "cordoned"] {
        let required = place_delegation(&mut ledger, name_executor(name, true));
        assert_matches!(required, Err(Error::Overloaded { .. }));
        assert_eq!(place_delegation(&mut ledger, name_executor(name, false)), Ok(usable));
    }
    let unknown = place_delegation(&mut ledger, name_executor("unknown", true));
    assert_matches!(unknown, Err(Error::NotFound(_)));
    ledger.submit(ADMINISTRATOR, cordon(false)).unwrap();
    assert_eq!(place_delegation(&mut ledger, Placement::default()), Ok(cordoned));
}

#[test]
fn prefers_the_newest_lease_of_a_name_and_uses_an_avoided_lease_last() {
    let mut ledger = Ledger::new();
    let [old, new] = ["name", "name"].map(|name| ledger.register_lease(name));
    assert_eq!(place_delegation(&mut ledger, name_executor("name", true)), Ok(new));
    let avoid = |avoid| Placement { avoid, ..Placement::default() };
    assert_eq!(place_delegation(&mut ledger, avoid(vec![old])), Ok(new));
    assert_eq!(place_delegation(&mut ledger, avoid(vec![old, new])), Ok(old));
}

#[test]
fn resume_batch_spreads_over_the_other_leases() {
    let mut ledger = Ledger::new();
    let first = ledger.register_lease("first");
    ledger.submit_all(create_delegates(600));
    ledger.submit_batch(OWNER, Body::RevokeLease(first)).unwrap();
    for name in ["second", "third", "fourth"] {
        ledger.register_lease(name);
    }
    ledger.advance_blocks(TTL);
    assert_eq!(list_counts(&ledger), [0; 4]);
    let numbers: Vec<_> = (1..=600).map(DelegationNumber).collect();
    ledger.submit(OWNER, create_resume(&numbers)).unwrap();
    assert_eq!(list_counts(&ledger), [0, 200, 200, 200]);
}

/// Stores `count` records of the maximum size, and returns a request to delegate each.
fn create_large_delegates(ledger: &mut Ledger, count: usize) -> Vec<(PublicKey, Body)> {
    let value = "x".repeat(limits::MAX_RECORD_BYTES);
    for index in 0..count {
        ledger.submit(OWNER, create_put(&format!("match/{index}"), &value)).unwrap();
    }
    create_delegates(count)
}

#[test]
fn balances_and_limits_the_bytes_of_each_lease() {
    let mut ledger = Ledger::new();
    let requests = create_large_delegates(&mut ledger, 9);
    let register = |record_count: u64| {
        let capacity_bytes = record_count * limits::MAX_RECORD_BYTES as u64 + 100;
        let (executor, address) = (record_count.to_string(), "host:1".to_owned());
        (
            EXECUTOR,
            Body::Register(Registration {
                executor,
                address,
                capacity: 1000,
                capacity_bytes,
                predecessor: None,
                region: None,
                zone: None,
                public_address: None,
                utilization_percent: 0,
                versions: VersionRange::SUPPORTED,
                first_lease: None,
                is_draining: false,
            }),
        )
    };
    ledger.submit_all(vec![register(2), register(6)]);
    ledger.submit_all(requests[..4].to_vec());
    assert_eq!(list_counts(&ledger), [1, 3]);
    assert_matches!(
        &ledger.submit_all(requests[4..].to_vec())[3..],
        [Ok(_), Err(Error::Overloaded { .. })]
    );
    assert_eq!(list_counts(&ledger), [2, 6]);
    ledger.delegate_keys("small", &["small"]);
}

#[test]
fn paces_large_grants_by_the_intake_limit_and_leaves_room_for_small_ones() {
    let mut ledger = Ledger::new();
    let requests = create_large_delegates(&mut ledger, 300);
    let lease = ledger.register_lease("first");
    let count_placed = |ledger: &mut Ledger| {
        let placed_count = list_counts(ledger)[0];
        ledger.submit_all(requests.clone());
        list_counts(ledger)[0] - placed_count
    };
    let placed_count = count_placed(&mut ledger);
    let events = ledger.get_events(lease);
    let Some(&LeaseEvent::Granted(GrantNotice { byte_count, .. })) = events.last() else {
        panic!()
    };
    assert_eq!(u64::from(placed_count), limits::INITIAL_INTAKE_BYTES.div_ceil(byte_count.into()));
    assert!(wire::encode_value(&events).len() < 32 * events.len());
    assert_eq!(count_placed(&mut ledger), 0);
    ledger.delegate_keys("small", &["small"]);

    let Body::Commit(renewal) = ledger.create_commit(lease, vec![]) else { panic!() };
    let intake_limit =
        ledger.state.find_lease(lease).unwrap().granted_bytes + 10 * u64::from(byte_count);
    ledger.submit(EXECUTOR, Body::Commit(Commit { intake_limit, ..renewal })).unwrap();
    assert_eq!(count_placed(&mut ledger), 10);

    // Each lease may move what the other one can take.
    let second = ledger.register_lease("second");
    let move_bytes = [lease, second].map(|id| ledger.get_effects().to_feed_block(id).move_bytes);
    assert_eq!(move_bytes, [limits::INITIAL_INTAKE_BYTES, 0]);
}

#[test]
fn keeps_each_client_on_few_executors_of_different_hosts_and_the_load_even() {
    let mut ledger = Ledger::new();
    let register = |index: u64| {
        let mut body = create_register(&format!("executor-{index}"), 100_000);
        let Body::Register(Registration { address, .. }) = &mut body else { unreachable!() };
        *address = format!("host-{}:{index}", index / 10);
        (EXECUTOR, body)
    };
    ledger.submit_all((0..200).map(register).collect());
    ledger.healthy_leases = (1..=200).map(LeaseId).collect();
    let (client_count, match_count) = (80, 20_000);
    for block in 0..match_count / 500 {
        let delegate = |index: u32| {
            let (name, affinity) = (index.to_string(), Some(Affinity(index % client_count)));
            (
                OWNER,
                Body::Delegate(Delegate {
                    affinity,
                    reassigns: true,
                    ..create_delegate(&name, &[&name])
                }),
            )
        };
        let renew = |&lease: &LeaseId| (EXECUTOR, ledger.create_commit(lease, vec![]));
        let renewals = ledger.healthy_leases.iter().map(renew);
        ledger.submit_all(renewals.chain((block * 500..(block + 1) * 500).map(delegate)).collect());
    }
    let list_client_leases = |ledger: &Ledger, client: u32| -> BTreeSet<u64> {
        let find_lease = |index: u32| {
            let query = Query::DelegationByOrigin(DelegationNumber(u64::from(index) + 1));
            let Answer::Delegations(infos) = ledger.answer_query(query) else { panic!() };
            infos[0].as_ref().unwrap().assignment.lease.0
        };
        (client..match_count).step_by(client_count as usize).map(find_lease).collect()
    };
    for client in 0..client_count {
        let leases = list_client_leases(&ledger, client);
        let hosts: BTreeSet<_> = leases.iter().map(|lease| (lease - 1) / 10).collect();
        assert!(
            leases.len() <= 16 && hosts.len() == leases.len() && hosts.len() >= 2,
            "{leases:?}"
        );
    }
    let max_count = list_counts(&ledger).into_iter().max().unwrap();
    assert!(max_count <= 100 * 5 / 4 + 33, "{max_count}");

    let failed = *list_client_leases(&ledger, 0).first().unwrap();
    ledger.expire_lease(LeaseId(failed));
    let leases = list_client_leases(&ledger, 0);
    assert!(leases.len() <= 16 && !leases.contains(&failed), "{leases:?}");
}
