//! What funds a refund.

use bytes::Bytes;

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition, delegate_prefix};
use crate::settlement::{audit_block, create_funded_ledger, revert_matches};

/// Returns the operations and the refunds. A fee has indexes of `keys` for its source and target.
fn encode_fees(keys: &[&str], fees: &[(RecordIndex, RecordIndex, u64)]) -> (Bytes, Bytes) {
    let (transfers, refunds): (Vec<_>, Vec<_>) = (fees.iter())
        .map(|&(source, target, amount)| {
            let refund = create_credit(target, keys[usize::from(source)], amount);
            (create_transfer(source, target, amount), refund)
        })
        .unzip();
    (encode_operations(&transfers), encode_operations(&refunds))
}

/// Adds the first `added_count` of `keys`. `fees` are as for `encode_fees`.
pub fn create_paid_join(
    game: &Match,
    (keys, added_count): (&[&str], usize),
    fees: &[(RecordIndex, RecordIndex, u64)],
) -> Body {
    let (operations, refunds) = encode_fees(keys, fees);
    Body::AddKeys(AddKeys {
        unlocked_keys: KeyList::new(&keys[added_count..]).unwrap(),
        operations,
        refunds,
        ..create_addition(game.assignment.number, &keys[..added_count])
    })
}

#[test]
fn queued_refund_does_not_debit_the_next_match_under_its_prefix() {
    let mut ledger = create_funded_ledger();
    let mut numbers = revert_matches(&mut ledger, 250);
    let first = delegate_prefix(&mut ledger, "first", "table/").unwrap();
    let mut game = Match::load(&ledger, first);
    let join = create_paid_join(&game, (&["seat", "bank", "table/stake"], 1), &[(1, 2, 10)]);
    ledger.submit(OWNER, join).unwrap();
    game.load_additions(&ledger);
    let record = FIRST_NAMED_ID;
    let operations = [create_transfer(record, record + 1, 10), Operation::Delete { record }];
    game.apply_named(&["table/stake", "seat"], &operations, None).unwrap();
    game.commit(&mut ledger, None);
    revert_delegations(&mut ledger, first.lease);

    numbers.push(first.number);
    let second = Delegate {
        prefixes: KeyList::new(["table/"]).unwrap(),
        unlocked_keys: KeyList::new(["bank"]).unwrap(),
        ..create_match("table/stake", 10)
    };
    ledger.submit_all(vec![(OWNER, Body::Close(numbers)), (OWNER, Body::Delegate(second))]);
    for _ in 0..5 {
        ledger.advance_blocks(1);
        audit_block(&ledger);
        assert_eq!(read_balance(&ledger, "table/stake"), (10, 0));
        assert_eq!(ledger.read_record("table/stake").1, Some(DelegationNumber(first.number.0 + 1)));
    }
}

#[test]
fn join_that_does_not_happen_refunds_fees_that_were_paid_from_each_other() {
    for cause in ["decline", "finish", "abandonment"] {
        let mut ledger = create_ledger();
        let assignment = ledger.delegate_keys("match", &["pool"]);
        let mut game = Match::load(&ledger, assignment);
        let keys = ["stack", "bet", "bank", "pool"];
        let join = create_paid_join(&game, (&keys, 2), &[(2, 0, 100), (0, 1, 30), (1, 3, 10)]);
        ledger.submit(OWNER, join).unwrap();
        match cause {
            "decline" => {
                game.apply(&[("pool", Some("short"))], &[]).unwrap();
                game.load_additions(&ledger);
                game.commit(&mut ledger, None);
            }
            "finish" => game.commit(&mut ledger, create_finish("")),
            _ => {
                revert_delegations(&mut ledger, assignment.lease);
                ledger.submit_batch(OWNER, Body::Close(vec![assignment.number])).unwrap();
            }
        }
        let balances = keys.map(|key| read_balance(&ledger, key));
        assert_eq!(balances, [(0, 0), (0, 0), (100, 0), (0, 0)], "{cause}");
    }
}

#[test]
fn outcome_refunds_fees_that_were_paid_from_each_other() {
    for kind in ["initial", "temporary", "committed join"] {
        let mut ledger = create_ledger();
        let (keys, fees) =
            (["m/stack", "m/bet", "m/pool", "bank"], [(3, 0, 100), (0, 1, 30), (1, 2, 10)]);
        let (operations, refunds) = encode_fees(&keys, &fees);
        let mut request = Delegate {
            unlocked_keys: KeyList::new(["bank"]).unwrap(),
            operations,
            refunds,
            ..create_delegate("match", &keys[..3])
        };
        if kind == "temporary" {
            let remainders = vec![Remainder { prefix: "m/".into(), target: "house".into() }];
            request.prefixes = KeyList::new(["m/"]).unwrap();
            request.temporary = TemporaryRecords { prefixes: vec!["m/".into()], remainders };
        } else if kind == "committed join" {
            request = create_delegate("match", &["m/pool"]);
        }
        let assignment = ledger.submit_delegate(request).unwrap();
        if kind == "committed join" {
            let mut game = Match::load(&ledger, assignment);
            ledger.submit(OWNER, create_paid_join(&game, (&keys, 2), &fees)).unwrap();
            game.load_additions(&ledger);
            game.commit(&mut ledger, None);
        }
        revert_delegations(&mut ledger, assignment.lease);
        ledger.submit_batch(OWNER, Body::Close(vec![assignment.number])).unwrap();
        let balances = keys.map(|key| read_balance(&ledger, key));
        assert_eq!(balances, [(0, 0), (0, 0), (0, 0), (100, 0)], "{kind}");
        assert_eq!(read_balance(&ledger, "house"), (0, 0), "{kind}");
    }
}
