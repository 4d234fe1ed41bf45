//! The payments that follow an outcome are spread over blocks, and change no total or order.

use leasehold_ledger_state::State;

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, delegate_prefix, list_keys};

const TOTAL: u64 = 1_000_000;
/// A block makes 8,192 payments, and each changes up to two records.
const MAX_CHANGED_RECORDS: usize = 2 * (8192 + 2 * MAX_REFUNDS);

pub fn create_funded_ledger() -> Ledger {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.submit(OWNER, create_deposit("bank", TOTAL as i64)).unwrap();
    ledger
}

/// Checks the total and the last block's work, and returns the sum of the held credits.
#[track_caller]
pub fn audit_block(ledger: &Ledger) -> u64 {
    let changes =
        ledger.get_effects().to_watch_block(&WatchFilter::Prefix(String::new()), Viewer::Anonymous);
    // A watch also reports a held credit of which only the reason has changed, to `Queued`.
    let read_amounts = |state: &State, key: &String| {
        let answer = state.answer_query(&Query::Records(KeyList::new([key]).unwrap()));
        let Ok(Answer::Records(Records { values, metadata })) = answer else {
            panic!("{answer:?}")
        };
        (values, metadata[0].version, metadata[0].held_credit)
    };
    let is_only_queued = |(key, record): &(&String, &RecordMetadata)| {
        record.hold_reason == Some(CreditHold::Queued)
            && read_amounts(&ledger.parent, key) == read_amounts(&ledger.state, key)
    };
    let records = changes.keys.iter().zip(&changes.records.metadata);
    let changed_count = changes.keys.len() - records.filter(is_only_queued).count();
    assert!(changed_count <= MAX_CHANGED_RECORDS, "{changed_count} records changed");
    let (mut after, mut total, mut held) = (None, 0, 0);
    loop {
        let query = Query::ListRecords { prefix: String::new(), after, limit: u32::MAX };
        let Answer::Listing { keys, records, has_more } = ledger.answer_query(query) else {
            panic!()
        };
        total += records.values.iter().filter_map(decode_balance).sum::<u64>();
        held += records.metadata.iter().map(|record| record.held_credit).sum::<u64>();
        if !has_more {
            assert_eq!(total + held, TOTAL);
            return held;
        }
        after = keys.iter().last().map(str::to_owned);
    }
}

#[test]
fn credits_under_a_prefix_are_applied_over_several_blocks_and_before_a_write_or_a_lock() {
    let mut ledger = create_funded_ledger();
    let zone = delegate_prefix(&mut ledger, "zone", "p/").unwrap();
    let small = ledger.delegate_keys("small", &["winner"]);
    for batch in 0..40 {
        let targets: Vec<_> = (0..1000).map(|index| format!("p/{batch:02}/{index}")).collect();
        let credits: Vec<_> = targets.iter().map(|target| create_credit(0, target, 2)).collect();
        ledger.submit(OWNER, create_write(&["bank"], &credits)).unwrap();
        ledger.advance_blocks(1);
    }
    pay_credit(&mut ledger, "winner", 7);
    Match::load(&ledger, zone).commit(&mut ledger, create_finish(""));
    assert!(audit_block(&ledger) > 60_000);
    assert_eq!(read_balance(&ledger, "p/39/1"), (0, 2));
    assert_eq!(get_hold_reason(&ledger, "p/39/1"), Some(CreditHold::Queued));

    let withdrawal = create_write(&["p/39/1", "bank"], &[create_transfer(0, 1, 2)]);
    let guarded = create_write(
        &["p/39/2"],
        &[Operation::ExpectAbsent { record: 0 }, Operation::Delete { record: 0 }],
    );
    let create_zone = |prefix| {
        let prefixes = KeyList::new([prefix]).unwrap();
        Body::Delegate(Delegate { prefixes, ..create_delegate(prefix, &["p/39/3"]) })
    };
    let finish = Match::load(&ledger, small).create_checkpoint(&ledger, create_finish(""));
    let results = ledger.submit_all(vec![
        (OWNER, withdrawal),
        (OWNER, guarded),
        (OWNER, create_zone("p/3")),
        (OWNER, create_zone("p/38/99")),
        (EXECUTOR, ledger.create_commit(small.lease, vec![finish])),
    ]);
    assert_matches!(
        &results[..],
        [Ok(_), Err(Error::OperationFailed { .. }), Err(Error::TooLarge { .. }), Ok(_), Ok(_)]
    );
    let keys = ["p/39/1", "p/39/2", "p/39/3", "p/38/990", "winner"];
    assert_eq!(
        keys.map(|key| read_balance(&ledger, key)),
        [(0, 0), (2, 0), (2, 0), (2, 0), (7, 0)]
    );
    assert_eq!(list_keys(&ledger, DelegationNumber(3)).len(), 12);

    for _ in 0..4 {
        audit_block(&ledger);
        ledger.advance_blocks(1);
    }
    assert_eq!(audit_block(&ledger), 0);
}

/// Returns resumable matches. Each has `MAX_REFUNDS` in its pool, and as many refunds of 1.
pub fn revert_matches(ledger: &mut Ledger, match_count: usize) -> Vec<DelegationNumber> {
    let delegate = |index| {
        let targets: Vec<_> =
            (0..MAX_REFUNDS).map(|player| format!("wallet/{index}/{player}")).collect();
        let refunds: Vec<_> = targets.iter().map(|target| create_credit(0, target, 1)).collect();
        let request = Delegate {
            unlocked_keys: KeyList::new(["bank"]).unwrap(),
            refunds: encode_operations(&refunds),
            ..create_match(&format!("pool/{index}"), MAX_REFUNDS as u64)
        };
        (OWNER, Body::Delegate(request))
    };
    assert!(ledger.submit_all((1..=match_count).map(delegate).collect()).iter().all(Result::is_ok));
    revert_delegations(ledger, ledger.healthy_leases[0]);
    (1..=match_count as u64).map(DelegationNumber).collect()
}

#[test]
fn refunds_of_a_batch_run_over_several_blocks_and_before_their_source_changes() {
    let mut ledger = create_funded_ledger();
    let numbers = revert_matches(&mut ledger, 250);
    let results = ledger.submit_all(vec![
        (OWNER, Body::Close(numbers)),
        (OWNER, create_write(&["pool/250", "bank"], &[create_transfer(0, 1, 1)])),
        (OWNER, create_write(&["bank"], &[create_credit(0, "pool/249", 5)])),
    ]);
    assert_matches!(&results[..], [Ok(_), Err(Error::OperationFailed { .. }), Ok(_)]);
    assert_eq!(audit_block(&ledger), 5);
    assert_eq!(read_balance(&ledger, "pool/249"), (128, 5));

    let withdrawal = create_write(&["pool/250", "bank"], &[create_transfer(0, 1, 1)]);
    assert_matches!(ledger.submit(OWNER, withdrawal), Err(Error::OperationFailed { .. }));
    assert_eq!(read_balance(&ledger, "wallet/250/127"), (1, 0));
    for _ in 0..2 {
        audit_block(&ledger);
        ledger.advance_blocks(1);
    }
    assert_eq!(audit_block(&ledger), 0);
    for index in 1..=250 {
        let balances = [format!("pool/{index}"), format!("wallet/{index}/127")]
            .map(|key| read_balance(&ledger, &key).0);
        assert_eq!(balances, [if index == 249 { 5 } else { 0 }, 1], "match {index}");
    }
}

#[test]
fn writes_have_their_own_quota_of_payments_after_a_burst_of_outcomes() {
    let mut ledger = create_funded_ledger();
    let mut requests = vec![(OWNER, Body::Close(revert_matches(&mut ledger, 250)))];
    requests.extend((101..=165).map(|index| (OWNER, create_deposit(&format!("pool/{index}"), 1))));
    let mut results = ledger.submit_all(requests);
    assert_matches!(results.pop(), Some(Err(Error::Overloaded { .. })));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(["pool/164", "wallet/164/127"].map(|key| read_balance(&ledger, key)), [(1, 0); 2]);
}

#[test]
fn refunds_of_matches_that_are_not_resumed_run_before_their_rows_are_archived() {
    let mut ledger = create_funded_ledger();
    revert_matches(&mut ledger, 250);
    ledger.skip_blocks(RESUMABLE_BLOCKS + 100);
    ledger.submit_all(Vec::new());
    assert_eq!(audit_block(&ledger), 0);
    assert!((1..=250).all(|index| read_balance(&ledger, &format!("pool/{index}")) == (0, 0)));
}

#[test]
fn request_that_abandons_more_refunds_than_it_may_run_succeeds_on_its_retry() {
    let pools: Vec<_> = (1..=10).map(|index| format!("pool/{index}")).collect();
    let prefixes = KeyList::new(["pool/"]).unwrap();
    let by_prefix = Delegate { prefixes, ..create_delegate("all", &[] as &[&str]) };
    for request in [create_delegate("all", &pools), by_prefix] {
        let mut ledger = create_funded_ledger();
        revert_matches(&mut ledger, pools.len());
        assert_matches!(ledger.submit_delegate(request.clone()), Err(Error::Overloaded { .. }));
        ledger.submit_delegate(request).unwrap();
        assert_eq!(audit_block(&ledger), 0);
        assert!(pools.iter().all(|pool| read_balance(&ledger, pool) == (0, 0)));
    }
}

#[test]
fn final_credits_to_large_records_are_spread_over_blocks() {
    // The quota covers 1,024 of these.
    check_final_credits_per_block(None, 1024, 5);
}

#[test]
fn final_credits_copy_less_per_block_under_a_low_state_limit() {
    check_final_credits_per_block(Some(512 << 20), 128, 40);
}

fn check_final_credits_per_block(max_state_bytes: Option<u64>, max_count: u64, block_count: u32) {
    const MATCH_COUNT: usize = 40;
    const CREDIT_COUNT: usize = 100;
    let mut ledger = create_funded_ledger();
    let targets = Vec::from_iter((0..MATCH_COUNT * CREDIT_COUNT).map(|it| format!("large/{it}")));
    let put = [Operation::Put { record: 0, value: &[0; 32 * 1024] }];
    for keys in targets.chunks(80) {
        let writes = keys.iter().map(|key| (OWNER, create_write(&[key], &put)));
        assert!(ledger.submit_all(writes.collect()).iter().all(Result::is_ok));
        ledger.advance_blocks(1);
    }
    let mut games = Vec::new();
    for index in 0..MATCH_COUNT {
        let pool = format!("pool/{index}");
        ledger.submit(OWNER, create_deposit("bank", -(CREDIT_COUNT as i64))).unwrap();
        ledger.submit(OWNER, create_deposit(&pool, CREDIT_COUNT as i64)).unwrap();
        games.push(ledger.delegate_keys(&pool, &[&pool]));
        ledger.advance_blocks(1);
    }
    if let Some(byte_count) = max_state_bytes {
        ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(byte_count))).unwrap();
    }
    let finish = |(game, targets): (&Assignment, &[String])| {
        let credits = Vec::from_iter(targets.iter().map(|target| create_credit(0, target, 1)));
        let ending = Ending::FinishedWithCredits {
            result: Default::default(),
            credits: encode_operations(&credits),
        };
        ledger.create_update(game.number, "\0\0\0\0\0\0\0\0", Some(ending))
    };
    let checkpoints = games.iter().zip(targets.chunks(CREDIT_COUNT)).map(finish).collect();
    ledger.submit_batch(EXECUTOR, ledger.create_commit(games[0].lease, checkpoints)).unwrap();

    let mut held_count = targets.len() as u64;
    for _ in 0..block_count {
        let previous_count = std::mem::replace(&mut held_count, audit_block(&ledger));
        // The step that exhausts the quota is completed.
        assert!(
            previous_count - held_count <= max_count + CREDIT_COUNT as u64,
            "{held_count} are held"
        );
        ledger.advance_blocks(1);
    }
    assert_eq!(held_count, 0);
    assert!(targets.iter().all(|target| read_balance(&ledger, target) == (1, 0)));
}

#[test]
fn queued_refunds_and_waiting_lists_advance_while_new_outcomes_fill_each_block() {
    const BLOCK_OUTCOMES: usize = 80;
    let mut ledger = create_funded_ledger();
    let numbers = revert_matches(&mut ledger, 3 * BLOCK_OUTCOMES);
    ledger.register_lease("second");
    let zone = delegate_prefix(&mut ledger, "zone", "p/").unwrap();
    for batch in 0..12 {
        let targets: Vec<_> = (0..1000).map(|index| format!("p/{batch}/{index}")).collect();
        let credits: Vec<_> = targets.iter().map(|target| create_credit(0, target, 1)).collect();
        ledger.submit(OWNER, create_write(&["bank"], &credits)).unwrap();
        ledger.advance_blocks(1);
    }
    Match::load(&ledger, zone).commit(&mut ledger, create_finish(""));
    let mut held_amount = audit_block(&ledger);
    assert!(held_amount > 1024, "{held_amount}");

    for (index, batch) in numbers.chunks(BLOCK_OUTCOMES).enumerate() {
        ledger.submit(OWNER, Body::Close(batch.to_vec())).unwrap();
        let is_refunded =
            |number: &DelegationNumber| read_balance(&ledger, &format!("wallet/{number}/0")).0 == 1;
        let closed = &numbers[..(index + 1) * BLOCK_OUTCOMES];
        let refunded_count = closed.iter().take_while(|number| is_refunded(number)).count();
        assert!((55 * (index + 1)..closed.len()).contains(&refunded_count), "{refunded_count}");
        assert!(!closed[refunded_count..].iter().any(is_refunded), "a refund overtook another");
        let previous_amount = std::mem::replace(&mut held_amount, audit_block(&ledger));
        assert!(held_amount < previous_amount || held_amount == 0, "{held_amount} stays held");
    }
}
