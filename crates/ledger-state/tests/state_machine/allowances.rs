//! Executors that use every allowance in full, and commit late, keep the usage within its bound.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::permissions::create_administer;

const LIMIT: u64 = 400_000;
const MAX_FEED_LAG: usize = 5;

#[derive(Default)]
struct Executor {
    /// The blocks that it has not processed, each with its allowance and its committed growth.
    feed: VecDeque<(Height, Option<u64>, u64)>,
    height: Height,
    allowance: u64,
    /// Includes the growth in `feed`.
    applied_bytes: u64,
    matches: Vec<DelegationNumber>,
}

impl Executor {
    fn count_uncommitted_bytes(&self) -> u64 {
        self.applied_bytes - self.feed.iter().map(|block| block.2).sum::<u64>()
    }

    fn process_blocks(&mut self, remaining_count: usize) {
        while self.feed.len() > remaining_count {
            let (height, allowance, committed_bytes) = self.feed.pop_front().unwrap();
            (self.height, self.allowance) = (height, allowance.unwrap_or(self.allowance));
            self.applied_bytes = self.allowance.max(self.applied_bytes - committed_bytes);
        }
    }

    /// Returns a commit with up to `max_bytes` of growth, and that growth.
    fn create_commit(&self, ledger: &Ledger, lease: LeaseId, max_bytes: u64) -> (Body, u64) {
        let growth = self.matches.iter().find_map(|&number| {
            let length = ledger.find_checkpoint(number)?.records.get_value_bytes() as u64;
            let byte_count = self.count_uncommitted_bytes().min(max_bytes).min(60_000 - length);
            let value = "x".repeat((length + byte_count) as usize);
            (byte_count > 0).then(|| (ledger.create_update(number, &value, None), byte_count))
        });
        let (checkpoint, byte_count) = growth.unzip();
        let Body::Commit(commit) = ledger.create_commit(lease, Vec::from_iter(checkpoint)) else {
            unreachable!()
        };
        let confirms_allowances = self.applied_bytes <= self.allowance;
        let commit = Commit { reference_height: self.height, confirms_allowances, ..commit };
        (Body::Commit(commit), byte_count.unwrap_or(0))
    }
}

/// Returns the greatest sum of the usage and the uncommitted growth.
fn run_history(seed: u64, is_chain: bool) -> u64 {
    let (random, mut ledger) = (&mut StdRng::seed_from_u64(seed), Ledger::new());
    let change = if is_chain { QuotaChange::Chain(LIMIT) } else { QuotaChange::Default(LIMIT) };
    ledger.submit(ADMINISTRATOR, Body::SetQuota(change)).unwrap();
    let (mut executors, mut max_bytes) = (Vec::<(LeaseId, Executor)>::new(), 0);
    for step in 0..70 {
        let (mut requests, mut committed) = (Vec::new(), Vec::new());
        for (lease, executor) in &mut executors {
            executor.process_blocks(random.random_range(0..=MAX_FEED_LAG));
            let max_bytes = if random.random_ratio(step, 150) { 20_000 } else { 0 };
            let (commit, byte_count) = executor.create_commit(&ledger, *lease, max_bytes);
            requests.push((EXECUTOR, commit));
            committed.push(byte_count);
        }
        let name = format!("{step}");
        requests.push(match random.random_range(0..4) {
            0 if executors.len() < 6 => {
                (EXECUTOR, create_register(&format!("executor-{}", executors.len()), 100))
            }
            1 => (OWNER, create_put(&name, &"x".repeat(random.random_range(0..60_000)))),
            _ => (OWNER, Body::Delegate(create_delegate(&name, &[&name]))),
        });
        let mut results = ledger.submit_all(requests);
        match results.pop().unwrap() {
            Ok(Effect::Registered { lease, .. }) => {
                executors
                    .push((lease, Executor { height: ledger.get_height(), ..Default::default() }));
            }
            Ok(Effect::Delegated { assignment, .. }) => {
                let holder = executors.iter_mut().find(|(lease, _)| *lease == assignment.lease);
                holder.unwrap().1.matches.push(assignment.number);
            }
            _ => {}
        }
        assert!(results.iter().all(|result| *result == Ok(Effect::Done)), "{results:?}");
        for ((lease, executor), byte_count) in executors.iter_mut().zip(committed) {
            let allowance = match ledger.get_effects().to_feed_block(*lease).events.pop() {
                Some(LeaseEvent::Allowances(Allowances {
                    owners,
                    shared_bytes,
                    reserved_bytes,
                    ..
                })) => Some(owners[0].1.min(shared_bytes.max(reserved_bytes))),
                _ => None,
            };
            executor.feed.push_back((ledger.get_height(), allowance, byte_count));
        }
        let quota = match is_chain {
            true => ledger.state.get_chain_quota(),
            false => ledger.state.get_quota(OWNER_ID),
        };
        // No quota refuses the receipts of commits.
        let used_bytes = quota.usage.get_total_bytes() - quota.usage[UsageKind::Receipts];
        let growth = executors.iter().map(|(_, executor)| executor.count_uncommitted_bytes());
        max_bytes = max_bytes.max(used_bytes + growth.sum::<u64>());
    }
    max_bytes
}

#[test]
fn usage_and_uncommitted_growth_exceed_a_limit_by_at_most_one_pool() {
    let peaks = Vec::from_iter((0..16).map(|seed| run_history(seed, seed % 2 == 0)));
    assert!(peaks.iter().all(|&byte_count| byte_count <= 2 * LIMIT), "{peaks:?}");
    assert!(peaks.iter().any(|&byte_count| byte_count > 2 * LIMIT - LIMIT / 8), "{peaks:?}");
}

#[test]
fn a_reduced_allowance_is_reserved_until_its_executor_confirms_it() {
    let mut ledger = Ledger::new();
    ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Default(80_000))).unwrap();
    for name in ["a", "b", "c"] {
        ledger.register_lease(name);
        let placement = Placement { executor: Some(name.to_owned()), ..Placement::default() };
        ledger.submit_delegate(Delegate { placement, ..create_delegate(name, &[name]) }).unwrap();
    }
    let write = create_put("direct", &"x".repeat(60_000));
    assert_matches!(ledger.submit(OWNER, write.clone()), Err(Error::Overloaded { .. }));
    ledger.advance_blocks(2 * RENEWAL_BLOCKS);
    ledger.submit(OWNER, write).unwrap();
}

/// Each of 20 owners has protected delegations on all 5 leases. Returns the result of a small write
/// after the first lease's four groups have failed over.
fn write_after_failover(version: BlockVersion) -> Result<Effect, Error> {
    let mut ledger = Ledger::with_version(version);
    ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(128 << 20))).unwrap();
    // The fixture checks the watches of small ledgers, and knows only its own owners.
    ledger.submit_all((0..65).map(|index| (OWNER, create_put(&index.to_string(), ""))).collect());
    let leases = Vec::from_iter((0..5).map(|index| ledger.register_lease(&format!("e{index}"))));
    for owner in 0..20 {
        let key = PublicKey([100 + owner; 32]);
        let permission = Permission::Write(String::new());
        let changes = [PrincipalChange::AddKey(key), PrincipalChange::Grant(permission)];
        let mut requests = vec![(ADMINISTRATOR, create_administer(&format!("o{owner}"), &changes))];
        for (position, index) in [0; 12].into_iter().chain(1..leases.len()).enumerate() {
            let name = format!("{owner}/{position}");
            let placement = Placement { executor: Some(format!("e{index}")), ..Default::default() };
            let request = create_delegate(&name, &[&name]);
            requests
                .push((key, Body::Delegate(Delegate { placement, has_standby: true, ..request })));
        }
        requests.extend(leases.iter().map(|&id| (EXECUTOR, ledger.create_commit(id, Vec::new()))));
        let results = ledger.submit_all(requests);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }
    let groups = ledger.state.iterate_groups().filter(|group| group.primary == leases[0]);
    let mut promotions = Vec::new();
    for (group, &standby) in Vec::from_iter(groups).into_iter().zip(&leases[1..]) {
        let create_change = |lease, epoch, action| {
            let changes = vec![GroupChange { group: group.id, epoch: GroupEpoch(epoch), action }];
            Body::Reconfigure { lease, changes }
        };
        ledger.submit(EXECUTOR, create_change(leases[0], 0, GroupAction::Attach(standby))).unwrap();
        promotions.push((EXECUTOR, create_change(standby, 1, GroupAction::Promote)));
    }
    ledger.advance_blocks(3 * RENEWAL_BLOCKS);
    assert_eq!(ledger.submit_all(promotions), [const { Ok(Effect::Done) }; 4]);
    ledger.submit(OWNER, create_put("direct", "1"))
}

#[test]
fn failover_refuses_no_growth_far_below_a_limit() {
    assert_matches!(write_after_failover(BlockVersion::Six), Err(Error::Overloaded { .. }));
    write_after_failover(BlockVersion::Seven).unwrap();
}
