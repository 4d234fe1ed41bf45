//! A block's results are a function of the parent state and the block.

use std::collections::BTreeSet;

use leasehold_ledger_state::{BlockEffects, PendingBlock, State};
use proptest::prelude::{ProptestConfig, proptest};
use rand::Rng;
use rand::rngs::StdRng;

use crate::fixture::*;
use crate::random_requests::RequestGenerator;
use crate::snapshots::write_snapshot;

const BLOCK_COUNT: usize = 40;

/// The codes of the refusals, and the kinds of the included transactions.
#[derive(Default)]
struct Coverage {
    refusals: BTreeSet<&'static str>,
    kinds: BTreeSet<&'static str>,
}

/// Applies `transactions` in batches of random lengths, and returns the refusals.
fn apply_batches(
    pending: &mut PendingBlock,
    transactions: &[SignedTransaction],
    random: &mut StdRng,
) -> Vec<Error> {
    let max_length = [1, 4, 100][random.random_range(0..3)];
    let (mut rest, mut refusals) = (transactions.iter().peekable(), Vec::new());
    while rest.peek().is_some() {
        let batch: Vec<_> = rest.by_ref().take(random.random_range(1..=max_length)).collect();
        refusals.extend(pending.apply_transactions(&batch).into_iter().filter_map(Result::err));
    }
    refusals
}

/// Builds a block as a leader does, with the expiries and reassignments at a random index.
fn build_block(generator: &mut RequestGenerator, coverage: &mut Coverage) -> (Block, BlockEffects) {
    let mut pending = generator.ledger.state.begin_block();
    let transactions = generator.create_transactions(40);
    let random = &mut generator.random;
    let (first, second) = transactions.split_at(random.random_range(0..=transactions.len()));
    let mut refusals = apply_batches(&mut pending, first, random);
    let expiries = pending.list_due_expiries(0);
    refusals.extend(apply_batches(&mut pending, &expiries, random));
    let reassignments = pending.list_reassignments(10);
    refusals.extend(apply_batches(&mut pending, &reassignments, random));
    refusals.extend(apply_batches(&mut pending, second, random));
    refusals.extend(apply_batches(&mut pending, &first[..first.len().min(2)], random));
    let (_, block, effects) = pending.finish(0);
    coverage.refusals.extend(refusals.iter().map(Error::get_code));
    coverage.kinds.extend(effects.get_transactions().iter().map(|it| it.kind.get_name()));
    (block, effects)
}

#[track_caller]
fn assert_same_results(parent: &State, leader: &BlockEffects, follower: &BlockEffects) {
    let list_receipts = |effects: &BlockEffects| -> Vec<_> {
        effects.get_transactions().iter().map(|it| (it.id, it.receipt.clone())).collect()
    };
    assert_eq!(list_receipts(leader), list_receipts(follower));
    for lease in parent.iterate_leases().chain(leader.get_state().iterate_leases()) {
        assert_eq!(leader.to_feed_block(lease.info.id), follower.to_feed_block(lease.info.id));
    }
    let filter = WatchFilter::Prefix(String::new());
    assert_eq!(
        leader.to_watch_block(&filter, Viewer::Anonymous),
        follower.to_watch_block(&filter, Viewer::Anonymous)
    );
    assert_eq!(leader.get_state().get_hash(), follower.get_state().get_hash());
}

fn compare_executions(seed: u64, executor_count: usize, coverage: &mut Coverage) {
    let mut generator = RequestGenerator::new(seed, executor_count);
    for _ in 0..BLOCK_COUNT {
        let parent = generator.ledger.state.clone();
        let (block, leader) = build_block(&mut generator, coverage);

        // A follower that has just loaded a snapshot has no cache.
        let loaded = State::read_snapshot(&write_snapshot(&parent)[..]).unwrap();
        let (_, follower) = loaded.apply_block(&Block::decode(&block.encode()).unwrap()).unwrap();
        assert_same_results(&parent, &leader, &follower);

        // A prefix that is executed in parts changes nothing, and neither does a wrong one.
        let mut prefix = parent.begin_prefix(block.version);
        let mut previewed = block.transactions.clone();
        previewed.truncate(generator.random.random_range(0..=previewed.len()));
        if generator.random.random_bool(0.3) {
            previewed.reverse();
        }
        previewed.chunks(3).for_each(|part| prefix.apply_transactions(part).unwrap());
        assert_same_results(
            &parent,
            &leader,
            &parent.continue_block(Some(prefix), &block).unwrap().1,
        );

        let included = block.transactions.into_iter().map(SignedTransaction::decode);
        let included: Vec<_> = included.map(Result::unwrap).collect();
        let mut pending = parent.begin_block();
        assert_eq!(apply_batches(&mut pending, &included, &mut generator.random), []);
        assert_same_results(&parent, &leader, &pending.finish(0).2);

        generator.follow_block(&leader);
    }
    assert_usage(&generator.ledger.state);
}

#[test]
fn random_blocks_have_every_kind_of_transaction_and_of_refusal() {
    let mut coverage = Coverage::default();
    (0..8).for_each(|seed| compare_executions(seed, 12, &mut coverage));
    let expected_refusals = "delegated expired invalid lease_ended name_conflict \
        name_used not_found operation_failed overloaded quota_exceeded stale_delegation too_large \
        unauthorized";
    let expected_kinds = "write delegate add_keys extend revoke resume close close_slots register \
        commit reassign reconfigure expire administer cordon publish_model set_quota \
        report_unreachable withdraw_revoke retire_names deploy_program remove_program \
        decline_recoveries";
    for (expected, seen) in
        [(expected_refusals, coverage.refusals), (expected_kinds, coverage.kinds)]
    {
        let missing: Vec<_> = expected.split(' ').filter(|name| !seen.contains(name)).collect();
        assert!(missing.is_empty(), "{missing:?} are not among {seen:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn refusals_and_batching_change_no_result(seed: u64, executor_count in 1..=40usize) {
        compare_executions(seed, executor_count, &mut Coverage::default());
    }
}
