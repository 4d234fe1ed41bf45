//! Admission and rebalancing, in a loop with executors that report the load of their delegations.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::groups::list_candidates;

const MINUTE_BLOCKS: usize = 150;
/// A report is the mean load of these blocks before it: the window, and the start of a match.
const REPORT_AGES: std::ops::Range<usize> = 2..7;

struct Fleet {
    ledger: Ledger,
    random: StdRng,
    /// The load of each name, in percent.
    costs: BTreeMap<String, f64>,
    /// The loads after each block, the latest first.
    history: VecDeque<BTreeMap<LeaseId, f64>>,
    /// The requested standby of each group that is being moved, and whether to switch to it.
    targets: BTreeMap<GroupId, (LeaseId, bool)>,
    draining_lease: Option<LeaseId>,
    /// Multiplies the reports of an executor whose core is slow at present.
    slowdowns: BTreeMap<LeaseId, f64>,
    /// If there are several, the hosts that are added are dealt to them in turn.
    zone_count: u32,
    request_count: usize,
}

impl Fleet {
    /// Takes the host of each executor.
    fn new(hosts: &[u32]) -> Self {
        let mut fleet = Self {
            ledger: Ledger::new(),
            random: StdRng::seed_from_u64(1),
            costs: BTreeMap::new(),
            history: VecDeque::new(),
            targets: BTreeMap::new(),
            draining_lease: None,
            slowdowns: BTreeMap::new(),
            zone_count: 1,
            request_count: 0,
        };
        hosts.iter().for_each(|&host| fleet.add_executor(host));
        fleet
    }

    fn add_executor(&mut self, host: u32) {
        let name = format!("executor-{}", self.ledger.healthy_leases.last().map_or(0, |it| it.0));
        let mut registration = create_located_register(&name, host, None);
        let Body::Register(Registration { utilization_percent, zone, .. }) = &mut registration
        else {
            unreachable!()
        };
        *utilization_percent = 1;
        *zone = (self.zone_count > 1).then(|| (host % self.zone_count).to_string());
        let Ok(Effect::Registered { lease, .. }) =
            self.run_block(vec![(EXECUTOR, registration)]).remove(0)
        else {
            panic!("{name} has no lease")
        };
        self.ledger.healthy_leases.push(lease);
    }

    fn list_active(&self) -> Vec<DelegationInfo> {
        let mut infos: Vec<DelegationInfo> = Vec::new();
        loop {
            let after = infos.last().map(|info| info.assignment.number);
            let query = Query::ListDelegations { owner: OWNER_ID, after, limit: u32::MAX };
            let Answer::DelegationPage { delegations, has_more } = self.ledger.answer_query(query)
            else {
                panic!()
            };
            infos.extend(delegations);
            if !has_more {
                return infos.into_iter().filter(|info| info.end.is_none()).collect();
            }
        }
    }

    fn get_max_load(&self) -> f64 {
        self.history[0].values().copied().fold(0.0, f64::max)
    }

    fn get_mean_load(&self) -> f64 {
        self.history[0].values().sum::<f64>() / self.ledger.healthy_leases.len() as f64
    }

    fn create_report(&mut self, lease: LeaseId, checkpoints: Vec<Checkpoint>) -> Body {
        let loads = REPORT_AGES.filter_map(|age| self.history.get(age)?.get(&lease));
        let load = loads.sum::<f64>() / REPORT_AGES.len() as f64
            * self.slowdowns.get(&lease).unwrap_or(&1.0);
        let noisy_load = (load * self.random.random_range(0.96..1.04)).min(99.0);
        let mut body = self.ledger.create_commit(lease, checkpoints);
        let Body::Commit(commit) = &mut body else { unreachable!() };
        commit.utilization_percent = if load > 100.0 { 100 } else { noisy_load.max(1.0) as u8 };
        commit.is_draining = self.draining_lease == Some(lease);
        body
    }

    /// Returns the moves that the last block asked of `lease`, and notes the requested switches.
    fn follow_requests(&mut self, lease: LeaseId) -> Vec<Checkpoint> {
        let mut moves = Vec::new();
        for event in self.ledger.get_events(lease) {
            match event {
                LeaseEvent::GroupMoveRequested { group, target } => {
                    _ = self.targets.insert(group, (target.id, true))
                }
                LeaseEvent::StandbyMoveRequested { group, target } => {
                    _ = self.targets.insert(group, (target.id, false))
                }
                LeaseEvent::MovesRequested { load_permille, max_count } => {
                    let mut remaining = self.history[0][&lease] * f64::from(load_permille) / 1000.0;
                    let own =
                        self.list_active().into_iter().filter(|it| it.assignment.lease == lease);
                    for info in own.filter(|info| !info.terms.has_standby) {
                        if self.costs[&info.name] <= remaining && moves.len() < max_count as usize {
                            remaining -= self.costs[&info.name];
                            moves.push(self.ledger.create_update(
                                info.assignment.number,
                                "",
                                Some(Ending::Moved),
                            ));
                        }
                    }
                }
                _ => continue,
            }
            self.request_count += 1;
        }
        moves
    }

    /// Takes one step toward a standby for the group, or toward its requested primary.
    fn change_group(&mut self, group: GroupInfo) -> Option<Body> {
        let (lease, action) = match (group.standby, self.targets.get(&group.id).copied()) {
            (Some(standby), Some((target, is_switch))) if standby == target => {
                self.targets.remove(&group.id);
                is_switch.then_some((standby, GroupAction::Switch))?
            }
            (Some(standby), None)
                if self.ledger.state.find_lease(group.primary)?.info.is_draining =>
            {
                (standby, GroupAction::Switch)
            }
            (Some(standby), None) if Some(standby) == self.draining_lease => {
                (group.primary, GroupAction::Detach)
            }
            (_, Some((target, _))) => (group.primary, GroupAction::Attach(target)),
            (None, None) => (
                group.primary,
                GroupAction::Attach(*list_candidates(&self.ledger, group.id).first()?),
            ),
            (Some(_), None) => return None,
        };
        let changes = vec![GroupChange { group: group.id, epoch: group.epoch, action }];
        Some(Body::Reconfigure { lease, changes })
    }

    /// Returns the results of `requests`, which follow the executors' transactions.
    fn run_block(&mut self, requests: Vec<(PublicKey, Body)>) -> Vec<Result<Effect, Error>> {
        let mut bodies = Vec::new();
        for lease in self.ledger.healthy_leases.clone() {
            let moves = self.follow_requests(lease);
            bodies.push(self.create_report(lease, moves));
        }
        let groups: Vec<_> = self.ledger.state.iterate_groups().collect();
        bodies.extend(groups.into_iter().filter_map(|group| self.change_group(group)));
        let own_count = bodies.len();
        let own = bodies.into_iter().map(|body| (EXECUTOR, body));
        let results = self.ledger.submit_all(own.chain(requests).collect()).split_off(own_count);
        let mut loads = BTreeMap::new();
        for info in self.list_active() {
            *loads.entry(info.assignment.lease).or_default() += self.costs[&info.name];
        }
        self.history.push_front(loads);
        self.history.truncate(REPORT_AGES.end);
        results
    }

    fn run_blocks(&mut self, block_count: usize) {
        (0..block_count).for_each(|_| drop(self.run_block(Vec::new())));
    }

    /// Drains the oldest executor, and returns the greatest load of any executor meanwhile.
    fn drain_oldest(&mut self) -> f64 {
        let lease = *self.draining_lease.insert(self.ledger.healthy_leases[0]);
        let loads = (0..8).map(|_| {
            self.run_blocks(1);
            self.get_max_load()
        });
        let max_load = loads.fold(0.0, f64::max);
        assert_eq!(self.history[0].get(&lease), None);
        self.ledger.healthy_leases.remove(0);
        max_load
    }

    /// Offers matches of 0.2% until the executors have `mean_load`, and lets the reports follow.
    fn fill_executors(&mut self, mean_load: f64, configure: fn(&mut Delegate)) {
        while self.get_mean_load() < mean_load {
            self.offer_matches(&[0.2; 20], configure);
        }
        self.run_blocks(20);
    }

    /// Offers one delegation per cost in one block, and returns the number that were refused.
    fn offer_matches(&mut self, costs: &[f64], configure: fn(&mut Delegate)) -> usize {
        let create_request = |&cost: &f64| {
            let name = self.costs.len().to_string();
            let mut request = create_delegate(&name, &[&name]);
            configure(&mut request);
            self.costs.insert(name, cost);
            (OWNER, Body::Delegate(request))
        };
        let requests = costs.iter().map(create_request).collect();
        let errors = self.run_block(requests).into_iter().filter_map(Result::err);
        errors.inspect(|error| assert_matches!(error, Error::Overloaded { .. })).count()
    }
}

const CONFIGURATIONS: [fn(&mut Delegate); 3] =
    [|_| {}, |request| request.reassigns = true, |request| request.has_standby = true];

#[test]
fn unprotected_matches_are_admitted_until_the_executors_are_saturated() {
    let mut fleet = Fleet::new(&[0, 1]);
    let refused_count: usize =
        (0..80).map(|_| fleet.offer_matches(&[0.1; 50], CONFIGURATIONS[0])).sum();
    assert!(refused_count > 1800, "{refused_count} were refused");
    assert!((92.0..=104.0).contains(&fleet.get_max_load()), "{:?}", fleet.history[0]);
}

#[test]
fn burst_on_an_empty_cluster_is_admitted_only_as_fast_as_it_is_measured() {
    for (cost, block_count, expected_loads) in [(0.2, 40, 85.0..=101.0), (0.002, 20, 4.0..=8.0)] {
        let mut fleet = Fleet::new(&[0, 1]);
        (0..block_count).for_each(|_| _ = fleet.offer_matches(&[cost; 400], CONFIGURATIONS[0]));
        assert!(expected_loads.contains(&fleet.get_max_load()), "{:?}", fleet.history[0]);
    }
}

#[test]
fn protected_matches_leave_the_survivors_of_any_host_unsaturated() {
    for (hosts, survivor_count, min_mean) in
        [([0, 0, 0, 0], 3, 60.0), ([0, 1, 2, 3], 3, 60.0), ([0, 0, 1, 1], 2, 40.0)]
    {
        for configure in &CONFIGURATIONS[1..] {
            let mut fleet = Fleet::new(&hosts);
            (0..60).for_each(|_| _ = fleet.offer_matches(&[0.1; 100], *configure));
            assert!(fleet.ledger.state.find_min_headroom().unwrap() < 0.05);
            assert!(fleet.get_mean_load() > min_mean, "{:?}", fleet.history[0]);
            assert!(
                fleet.offer_matches(&[0.1; 100], CONFIGURATIONS[0]) > 50,
                "the reserve is kept"
            );

            let count_protected = |fleet: &Fleet| {
                fleet
                    .list_active()
                    .iter()
                    .filter(|it| it.terms.has_standby || it.terms.reassigns)
                    .count()
            };
            let protected_count = count_protected(&fleet);
            fleet.ledger.healthy_leases.truncate(survivor_count);
            fleet.run_blocks(TTL as usize + 5);
            assert_eq!(count_protected(&fleet), protected_count, "a successor is never refused");
            assert_eq!(fleet.history[0].len(), survivor_count);
            assert!(fleet.get_max_load() < 100.0, "{hosts:?}: {:?}", fleet.history[0]);
        }
    }
}

#[test]
fn new_executor_takes_its_share_within_a_minute_and_then_nothing_moves() {
    for configure in CONFIGURATIONS {
        let mut fleet = Fleet::new(&[0, 1, 2, 3, 4]);
        while fleet.get_mean_load() < 70.0 {
            let costs: Vec<_> =
                (0..20).map(|_| if fleet.random.random() { 0.6 } else { 0.06 }).collect();
            fleet.offer_matches(&costs, configure);
        }
        fleet.run_blocks(30);
        fleet.add_executor(5);
        assert!((55.0..65.0).contains(&fleet.get_mean_load()), "{:?}", fleet.history[0]);
        fleet.run_blocks(MINUTE_BLOCKS);
        assert!(fleet.get_max_load() < 1.2 * fleet.get_mean_load(), "{:?}", fleet.history[0]);
        assert!(fleet.history[0].len() == 6 && fleet.request_count > 0);

        fleet.run_blocks(MINUTE_BLOCKS);
        let request_count = fleet.request_count;
        fleet.run_blocks(MINUTE_BLOCKS);
        assert_eq!(fleet.request_count, request_count, "{:?}", fleet.history[0]);
    }
}

#[test]
fn executor_below_half_of_its_time_keeps_its_delegations() {
    let mut fleet = Fleet::new(&[0]);
    assert_eq!(fleet.offer_matches(&[0.5; 90], CONFIGURATIONS[0]), 0);
    fleet.add_executor(1);
    fleet.run_blocks(MINUTE_BLOCKS);
    assert_eq!(fleet.request_count, 0);
}

#[test]
fn new_matches_go_to_the_executor_with_the_least_load_although_it_has_more() {
    let mut fleet = Fleet::new(&[0]);
    fleet.offer_matches(&[4.5; 10], CONFIGURATIONS[0]);
    fleet.add_executor(1);
    fleet.run_blocks(20);
    (0..20).for_each(|_| assert_eq!(fleet.offer_matches(&[0.01; 2], CONFIGURATIONS[0]), 0));
    let counts = fleet.ledger.state.iterate_leases().map(|lease| lease.info.delegation_count);
    assert_eq!(counts.collect::<Vec<_>>(), [10, 40]);
}

/// Prefers the first of four executors for a third of the matches.
fn prefer_unevenly(request: &mut Delegate) {
    let index = request.name.parse::<usize>().unwrap() % 9 % 4;
    request.placement.executor = Some(format!("executor-{index}"));
}

#[test]
fn uneven_preferences_cause_no_moves() {
    for mean_load in [45.0, 60.0, 75.0] {
        let mut fleet = Fleet::new(&[0, 1, 2, 3]);
        while fleet.get_mean_load() < mean_load {
            fleet.offer_matches(&[0.5; 2], prefer_unevenly);
        }
        fleet.run_blocks(MINUTE_BLOCKS);
        assert_eq!(fleet.request_count, 0, "{:?}", fleet.history[0]);
    }
}

#[test]
fn slow_core_causes_moves_only_if_its_load_stays_high() {
    for (slowdown, block_count, expects_moves) in
        [(1.3, 100, false), (1.8, 15, false), (1.8, 50, true)]
    {
        let mut fleet = Fleet::new(&[0, 1, 2, 3]);
        fleet.fill_executors(50.0, CONFIGURATIONS[0]);
        for lease in fleet.ledger.healthy_leases.clone() {
            fleet.slowdowns = [(lease, slowdown)].into();
            fleet.run_blocks(block_count);
        }
        assert_eq!(fleet.request_count > 0, expects_moves, "{slowdown} for {block_count} blocks");
    }
}

#[test]
fn rolling_restart_and_a_later_failure_keep_the_loads_even() {
    // The intervals make a drain start at various times after a round.
    for interval_blocks in [3, 14, 17, 23] {
        let mut fleet = Fleet::new(&[0, 0, 0, 0]);
        fleet.fill_executors(55.0, CONFIGURATIONS[2]);
        let limit = 1.2 * fleet.get_mean_load() * 4.0 / 3.0;
        for _ in 0..4 {
            let max_load = fleet.drain_oldest();
            assert!(max_load < limit, "{max_load} in a drain after {interval_blocks} blocks");
            fleet.run_blocks(10);
            fleet.add_executor(0);
            fleet.run_blocks(interval_blocks);
        }
        fleet.run_blocks(MINUTE_BLOCKS / 2);
        let request_count = fleet.request_count;
        fleet.run_blocks(MINUTE_BLOCKS / 2);
        assert_eq!(fleet.request_count, request_count, "a steady cluster moves nothing");

        let mut failover_loads = BTreeMap::new();
        for group in fleet.ledger.state.iterate_groups() {
            let standby = group.standby.unwrap();
            *failover_loads
                .entry((group.primary, standby))
                .or_insert(fleet.history[0][&standby]) += 0.2 * f64::from(group.member_count);
        }
        assert!(failover_loads.values().all(|&load| load < limit), "{failover_loads:?}");
    }
}

#[test]
fn burst_within_one_block_leaves_the_reserve_for_its_own_failover() {
    let mut fleet = Fleet::new(&[0, 1]);
    fleet.offer_matches(&[0.3; 40], CONFIGURATIONS[1]);
    fleet.run_blocks(20);
    assert!(fleet.offer_matches(&[0.3; 500], CONFIGURATIONS[1]) > 0);
    assert!((30.0..=45.0).contains(&fleet.get_mean_load()), "{:?}", fleet.history[0]);
}

#[test]
fn admission_leaves_room_for_the_loss_of_a_zone() {
    let measure_full_load = |zone_count| {
        let mut fleet = Fleet { zone_count, ..Fleet::new(&[]) };
        (0..6).for_each(|host| fleet.add_executor(host));
        for _ in 0..30 {
            fleet.offer_matches(&[0.5; 40], CONFIGURATIONS[1]);
            fleet.run_blocks(10);
        }
        fleet.get_mean_load()
    };
    let loads = [1, 3].map(measure_full_load);
    assert!(loads[0] > 65.0 && (50.0..=61.0).contains(&loads[1]), "{loads:?}");
}

#[test]
fn rebalancing_keeps_each_group_in_two_zones() {
    let mut fleet = Fleet { zone_count: 2, ..Fleet::new(&[]) };
    (0..2).for_each(|host| fleet.add_executor(host));
    fleet.fill_executors(35.0, CONFIGURATIONS[2]);
    (2..6).for_each(|host| fleet.add_executor(host));
    fleet.costs.values_mut().for_each(|cost| *cost *= 2.5);
    for _ in 0..MINUTE_BLOCKS {
        fleet.run_blocks(1);
        let state = &fleet.ledger.state;
        for group in state.iterate_groups() {
            let get_zone = |id| &state.find_lease(id).unwrap().info.zone;
            assert_ne!(group.standby.map(get_zone), Some(get_zone(group.primary)));
        }
    }
    assert!(fleet.request_count > 0);
}
