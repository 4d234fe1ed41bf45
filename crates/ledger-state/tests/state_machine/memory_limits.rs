//! The limits on the part of the state that is in memory, and the defaults of all limits.

use crate::fixture::*;
use crate::history::{create_request_with_fee, finish_request};
use crate::quotas::get_allowances;

const LIMIT: u64 = 300_000;

fn change_quota(ledger: &mut Ledger, change: QuotaChange) {
    ledger.submit(ADMINISTRATOR, Body::SetQuota(change)).unwrap();
}

#[test]
fn full_memory_refuses_delegations_and_no_record() {
    let own_limit = QuotaChange::PrincipalMemory { name: "owner".into(), limit_bytes: Some(LIMIT) };
    for change in [own_limit, QuotaChange::DefaultMemory(LIMIT)] {
        let mut ledger = Ledger::new();
        let lease = ledger.register_lease("first");
        change_quota(&mut ledger, change);
        let (value, mut assignments) = ("x".repeat(40_000), Vec::new());
        let keys = Vec::from_iter((0..20).map(|index| format!("record/{index}")));
        let mut start_match = |key: &String| {
            ledger.submit(OWNER, create_put(key, &value)).unwrap();
            ledger.advance_blocks(1);
            let result = ledger.submit_delegate(create_delegate(key, &[key]));
            result.map(|assignment| assignments.push(assignment)).err()
        };
        let errors = Vec::from_iter(keys.iter().filter_map(&mut start_match));
        assert_eq!(errors.len(), 13);
        assert!(
            errors[0].to_string().starts_with("the state of principal \"owner\" in memory"),
            "{}",
            errors[0]
        );

        ledger.submit(EXECUTOR, ledger.create_commit(lease, vec![])).unwrap();
        let Allowances { owners, shared_bytes, reserved_bytes, .. } =
            get_allowances(&ledger, lease);
        assert!(owners[0].1.min(shared_bytes + reserved_bytes) < 20_000);
        ledger.commit_value(assignments[0], &value, create_finish(""));
        ledger.advance_blocks(FEED_RETENTION_BLOCKS);
        ledger.delegate_keys("again", &["record/19"]);
    }
}

/// Bug 246.
#[test]
fn refuses_a_limit_on_the_chains_memory_that_no_node_can_keep() {
    let mut ledger = Ledger::new();
    let result = ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::ChainMemory(64 << 20)));
    assert_matches!(result, Err(Error::Invalid(message)) if message.ends_with("below 1073741824"));
    change_quota(&mut ledger, QuotaChange::ChainMemory(1 << 30));
    assert_eq!(ledger.state.get_chain_quota().memory_limit_bytes, 1 << 30);
    assert_eq!(ledger.state.get_copy_quotas().transaction_bytes, (1 << 30) / 176);
}

/// Bug 304: what a match leaves for a day used to count toward the quota of 8 GiB.
#[test]
fn default_limits_hold_a_day_of_short_matches_beside_500_million_records() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    for number in 0..100 {
        finish_request(&mut ledger, OWNER, create_request_with_fee(&format!("match/{number:014}")));
    }
    ledger.skip_blocks(2 * RECEIPT_RETENTION_BLOCKS);
    let (match_count, record_bytes) = (100_000 * 24 * 12, 500_000_000 * (20 + 64 + 32));
    let quota = ledger.state.get_quota(OWNER_ID);
    assert_eq!(quota.usage.get_memory_bytes(), 0);
    let total_bytes = quota.usage.get_total_bytes() / 100 * match_count + record_bytes;
    for quota in [quota, ledger.state.get_chain_quota()] {
        assert!(total_bytes < quota.limit_bytes / 5 * 4, "{total_bytes} bytes fire the alert");
        assert!(quota.memory_limit_bytes <= 16 << 30);
    }
}

#[test]
fn greater_state_limit_of_a_new_chain_allows_no_more_memory() {
    let (max_state_bytes, default_quota_bytes) = (1 << 40, 1 << 30);
    let parameters = Parameters { max_state_bytes, default_quota_bytes, ..Parameters::default() };
    let mut ledger = Ledger::with_parameters(parameters);
    ledger.advance_blocks(1);
    let quotas = [ledger.state.get_chain_quota(), ledger.state.get_quota(OWNER_ID)];
    let limits = quotas.map(|quota| (quota.limit_bytes, quota.memory_limit_bytes));
    assert_eq!(limits, [(1 << 40, 16 << 30), (1 << 30, 1 << 30)]);
}
