//! Watches of random histories, for every kind of viewer.

use crate::fixture::*;
use crate::keys::{Match, create_addition};
use crate::random_requests::RequestGenerator;

const BLOCK_COUNT: usize = 30;

/// Makes every third delegation private, under a prefix that it shares with others.
fn add_private_prefix(signed: SignedTransaction) -> SignedTransaction {
    let mut transaction = signed.transaction;
    if let Body::Delegate(request) = &mut transaction.body
        && transaction.nonce.is_multiple_of(3)
    {
        let prefix = &request.keys.get_key(0)[.."other/1".len()];
        request.private_prefixes = KeyList::new([prefix]).unwrap();
    }
    transaction.leave_unsigned()
}

fn check_history(seed: u64) {
    let mut generator = RequestGenerator::new(seed, 4);
    let principals = create_genesis(Parameters::default()).principals;
    let readable = KeySet::from_prefix("other/1");
    for _ in 0..BLOCK_COUNT {
        let parent = generator.ledger.state.clone();
        let transactions = generator.create_transactions(40).into_iter().map(add_private_prefix);
        generator.ledger.run_block(&Vec::from_iter(transactions));

        let mut viewers = vec![Viewer::Anonymous, Viewer::Unrestricted];
        viewers.extend(
            (1..).zip(&principals[1..]).map(|(id, it)| Viewer::Principal(PrincipalId(id), it)),
        );
        let infos = list_live_delegations(&parent);
        for info in infos.iter().filter(|info| !info.private_prefixes.is_empty()).rev().take(2) {
            let origin = info.assignment.origin;
            viewers.extend([None, Some(&readable)].map(|readable| Viewer::Holder {
                origin,
                readable,
                reset: None,
            }));
        }
        for viewer in viewers {
            check_watches(&parent, generator.ledger.get_effects(), viewer);
        }
    }
}

#[test]
fn previous_read_and_watch_block_equal_the_next_read() {
    (0..24).for_each(check_history);
}

/// The random checkpoints delete no record.
#[test]
fn reports_deletions_by_a_checkpoint() {
    for private_prefixes in [&[][..], &["p/", "added"]] {
        let mut ledger = Ledger::new();
        ledger.register_lease("first");
        for key in ["p/old", "added"] {
            ledger.submit(OWNER, create_put(key, "1")).unwrap();
        }
        let request = Delegate {
            prefixes: KeyList::new(["p/"]).unwrap(),
            private_prefixes: KeyList::new(private_prefixes).unwrap(),
            ..create_delegate("match", &["a"])
        };
        let assignment = ledger.submit_delegate(request).unwrap();
        let mut game = Match::load(&ledger, assignment);
        ledger
            .submit(OWNER, Body::AddKeys(create_addition(assignment.number, &["added"])))
            .unwrap();
        let parent = ledger.state.clone();
        game.load_additions(&ledger);
        game.apply(&[("added", None), ("p/old", None)], &[]).unwrap();
        game.commit(&mut ledger, None);
        assert_eq!(ledger.read_record("added"), (None, Some(assignment.number)));
        check_watches(&parent, ledger.get_effects(), Viewer::Unrestricted);
    }
}
