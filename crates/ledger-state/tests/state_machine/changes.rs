//! The causes and principals of settled changes. The fixture checks P8 on every block of every test.

use leasehold_ledger_state::{PrefixKeys, SettledView};

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};
use crate::refunds::create_paid_join;

/// Describes each change of the last block as its key, value, lock and cause.
#[track_caller]
fn assert_changes(ledger: &Ledger, expected: &[&str]) {
    let describe = |change: &Change| {
        let value = change.value.as_deref().map_or("-".into(), String::from_utf8_lossy);
        let lock = change.delegation.map_or(String::new(), |origin| format!(" @{origin}"));
        format!("{}={value}{lock} {}", change.key, change.cause.get_name())
    };
    assert_eq!(Vec::from_iter(ledger.changes.iter().map(describe)), expected);
}

fn start_match(request: Delegate) -> (Ledger, Match) {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    ledger.register_lease("second");
    for key in ["a", "b", "p/old"] {
        ledger.submit(OWNER, create_put(key, "0")).unwrap();
    }
    let prefixes = KeyList::new(["p/", "t/"]).unwrap();
    let assignment = ledger.submit_delegate(Delegate { prefixes, ..request }).unwrap();
    let game = Match::load(&ledger, assignment);
    (ledger, game)
}

#[test]
fn a_write_names_its_signer_also_when_it_deletes() {
    let mut ledger = Ledger::new();
    ledger.submit(OWNER, create_put("other/a", "1")).unwrap();
    assert_eq!(ledger.changes[0].principal, Some(OWNER_ID));
    ledger
        .submit(OTHER_OWNER, create_write(&["other/a"], &[Operation::Delete { record: 0 }]))
        .unwrap();
    assert_changes(&ledger, &["other/a=- write"]);
    assert_eq!(ledger.changes[0].principal, Some(OTHER_OWNER_ID));
}

#[test]
fn checkpoints_and_moves_show_nothing_until_the_return() {
    let (mut ledger, mut game) = start_match(create_delegate("match", &["a", "absent"]));
    assert_changes(&ledger, &["a=0 @1 lock", "p/old=0 @1 lock"]);
    game.apply(&[("a", Some("1")), ("p/old", None), ("p/new", Some("1"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    assert_changes(&ledger, &[]);
    // A move needs a lease that has renewed.
    ledger.advance_blocks(1);
    game.commit(&mut ledger, Some(Ending::Moved));
    assert_changes(&ledger, &[]);
    let successor = list_live_delegations(&ledger.state).remove(0).assignment;
    Match::load(&ledger, successor).commit(&mut ledger, create_finish("done"));
    assert_changes(&ledger, &["a=1 return", "p/new=1 return", "p/old=- return"]);
}

#[test]
fn a_release_or_a_join_settles_the_whole_delegation() {
    let (mut ledger, mut game) = start_match(create_delegate("match", &["a"]));
    game.apply(&[("a", Some("item"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    ledger.submit(OWNER, Body::AddKeys(create_addition(game.assignment.number, &["b"]))).unwrap();
    assert_changes(&ledger, &["a=item @1 checkpoint", "b=0 @1 lock"]);
    game.load_additions(&ledger);
    game.apply(&[("a", Some("none")), ("b", Some("item")), ("p/old", None)], &[]).unwrap();
    game.commit(&mut ledger, None);
    assert_changes(&ledger, &[]);
    game.apply(&[], &["b"]).unwrap();
    game.commit(&mut ledger, None);
    assert_changes(&ledger, &["a=none @1 checkpoint", "b=item release", "p/old=- checkpoint"]);
}

#[test]
fn a_settlement_does_not_scan_the_settled_view_for_the_keys_of_a_prefix() {
    struct LastChanges(Vec<Change>);
    impl SettledView for LastChanges {
        fn find_record(&self, key: &str) -> std::io::Result<Option<Change>> {
            Ok(self.0.iter().find(|change| change.key == key).cloned())
        }

        fn list_keys(&self, prefix: &str) -> std::io::Result<Vec<String>> {
            panic!("{prefix} was scanned")
        }
    }
    let (mut ledger, mut game) = start_match(create_delegate("match", &["a"]));
    let mut prefix_keys = PrefixKeys::default();
    let locks = prefix_keys.compute_changes(ledger.get_effects(), &LastChanges(Vec::new()));
    game.apply(&[("p/old", None)], &[]).unwrap();
    game.commit(&mut ledger, create_finish("done"));
    assert_changes(&ledger, &["a=0 return", "p/old=- return"]);
    let changes = prefix_keys.compute_changes(ledger.get_effects(), &LastChanges(locks.unwrap()));
    assert_eq!(changes.unwrap(), ledger.changes);
}

#[test]
fn a_revert_and_an_outcome_publish_private_records_and_delete_temporary_ones() {
    let (mut ledger, mut game) = start_match(Delegate {
        private_prefixes: KeyList::new(["p/"]).unwrap(),
        temporary: TemporaryRecords { prefixes: vec!["t/".to_owned()], ..Default::default() },
        ..create_delegate("match", &["a"])
    });
    assert_changes(&ledger, &["a=0 @1 lock", "p/old=- private"]);
    game.apply(&[("p/old", None), ("p/secret", Some("1")), ("t/unit", Some("1"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    ledger.expire_lease(game.assignment.lease);
    assert_changes(&ledger, &["a=0 revert", "t/unit=1 revert"]);
    ledger.submit(OWNER, Body::Close(vec![game.assignment.number])).unwrap();
    assert_changes(&ledger, &["p/secret=1 public", "t/unit=- cleanup"]);
}

#[test]
fn a_late_fee_is_held_beside_the_settled_value_until_its_checkpoint() {
    let mut ledger = create_ledger();
    let assignment = ledger.submit_delegate(create_match("pool", 50)).unwrap();
    let mut game = Match::load(&ledger, assignment);
    let describe_pool = |ledger: &Ledger| {
        let change = ledger.changes.iter().find(|change| change.key == "pool").unwrap();
        (decode_balance(change.value.as_deref()), change.held_credit, change.cause)
    };
    let join = create_paid_join(&game, (&["seat", "bank", "pool"], 1), &[(1, 2, 10)]);
    ledger.submit(OWNER, join).unwrap();
    assert_eq!(describe_pool(&ledger), (Some(50), 10, ChangeCause::Payment));
    game.load_additions(&ledger);
    game.commit(&mut ledger, None);
    assert_eq!(describe_pool(&ledger), (Some(60), 0, ChangeCause::Checkpoint));
}
