//! Zones, the failure domains above hosts.

use std::collections::BTreeMap;

use leasehold_protocol::{Body, Delegate, LeaseId};

use crate::fixture::*;
use crate::groups::list_candidates;

const ZONE_COUNT: usize = 3;

/// Registers the zones one after another, with a host for each executor.
fn create_fleet(zone_size: usize) -> Ledger {
    let create_registration = |index: usize| {
        let mut body = create_located_register(&format!("executor-{index}"), index as u32, None);
        let Body::Register(registration) = &mut body else { unreachable!() };
        registration.zone = Some(format!("zone-{}", index / zone_size));
        (EXECUTOR, body)
    };
    let mut ledger = Ledger::new();
    ledger.submit_all((0..ZONE_COUNT * zone_size).map(create_registration).collect());
    ledger
}

#[test]
fn standbys_are_in_other_zones_and_spread_over_all_leases() {
    for zone_size in [2, 110] {
        let mut ledger = create_fleet(zone_size);
        let create_request = |index: usize| {
            let key = index.to_string();
            let delegate = Delegate { has_standby: true, ..create_delegate(&key, &[&key]) };
            (OWNER, Body::Delegate(delegate))
        };
        ledger.submit_all((0..ZONE_COUNT * zone_size).map(create_request).collect());
        let get_zone_index = |lease: LeaseId| (lease.0 as usize - 1) / zone_size;
        let mut counts = BTreeMap::<_, usize>::new();
        for group in ledger.state.iterate_groups() {
            let candidate = list_candidates(&ledger, group.id)[0];
            assert_ne!(get_zone_index(candidate), get_zone_index(group.primary));
            *counts.entry(candidate).or_default() += 1;
        }
        assert!(
            counts.len() >= zone_size && counts.values().all(|&count| count <= 6),
            "{counts:?}"
        );
    }
}
