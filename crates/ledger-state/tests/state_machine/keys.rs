//! Keys that are added and released, and owned prefixes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_machine::{DelegationMachine, Submission, Transition};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::snapshots::write_snapshot;

/// An executor's side of one delegation, without its scheduling.
pub struct Match {
    pub assignment: Assignment,
    pub machine: DelegationMachine,
    /// Follows `machine` by its log, as a standby does.
    replica: DelegationMachine,
}

impl Match {
    pub fn load(ledger: &Ledger, assignment: Assignment) -> Self {
        let grant = ledger.state.find_grant(assignment.lease, assignment.number).unwrap();
        let mut machine = DelegationMachine::new(&grant);
        let claim = wire::SlotClaim { slot: 0, holder_id: 1, attempt: 0, rank: None };
        machine.claim_slot(&claim).unwrap();
        Self { assignment, replica: machine.clone(), machine }
    }

    pub fn load_additions(&mut self, ledger: &Ledger) {
        let Assignment { lease, number, .. } = self.assignment;
        let get_next = |machine: &DelegationMachine| machine.get_keys().get_addition_count() + 1;
        while let Some(addition) =
            ledger.state.find_addition(lease, number, get_next(&self.machine))
        {
            let buffer = &mut Vec::new();
            let entry =
                self.machine.apply_addition(&addition, MAX_DELEGATION_BYTES, buffer).unwrap();
            self.replica
                .replay_entry(&mut Transition::default(), &LogEntry::Addition(entry))
                .unwrap();
        }
    }

    /// Applies `operations`, which name original keys. `result` makes it the last transaction.
    pub fn apply_operations(
        &mut self,
        operations: &[Operation<'_>],
        result: Option<&[u8]>,
    ) -> Result<(), Error> {
        self.apply_encoded(&encode_operations(operations), result)
    }

    /// Sets each key to its value, or deletes it, and then releases `released`.
    pub fn apply(
        &mut self,
        values: &[(&str, Option<&str>)],
        released: &[&str],
    ) -> Result<(), Error> {
        let (mut preamble, mut encoding) = (KeyPreamble::default(), Vec::new());
        for (key, value) in values {
            let record = preamble.push_name(key)?;
            match value {
                Some(value) => Operation::Put { record, value: value.as_bytes() },
                None => Operation::Delete { record },
            }
            .encode(&mut encoding);
        }
        for key in released {
            let record = preamble.push_name(key)?;
            preamble.releases.push(record);
        }
        let mut operations = Vec::new();
        preamble.encode(&mut operations);
        operations.extend(encoding);
        self.apply_encoded(&operations, None)
    }

    /// Applies `operations`, in which `FIRST_NAMED_ID` is the first of `names`.
    pub fn apply_named(
        &mut self,
        names: &[&str],
        operations: &[Operation<'_>],
        result: Option<&[u8]>,
    ) -> Result<(), Error> {
        let mut encoding = Vec::new();
        KeyPreamble { names: names.into(), ..KeyPreamble::default() }.encode(&mut encoding);
        encoding.extend(encode_operations(operations));
        self.apply_encoded(&encoding, result)
    }

    fn apply_encoded(&mut self, operations: &[u8], result: Option<&[u8]>) -> Result<(), Error> {
        let number = self.machine.get_slots()[0].get_count() + 1;
        let submission = Submission { number, operations, result };
        let (slot, transition) = (self.machine.find_slot(0).unwrap(), &mut Transition::default());
        let result = self.machine.apply_transaction(transition, slot, &submission, |_| Ok(()));
        let result = result.map(|it| {
            self.replica
                .replay_entry(&mut Transition::default(), &LogEntry::Transaction(it.entry))
                .unwrap()
        });
        assert_eq!(self.replica, self.machine);
        result
    }

    pub fn create_checkpoint(&self, ledger: &Ledger, ending: Option<Ending>) -> Checkpoint {
        let Assignment { lease, number, .. } = self.assignment;
        let base = ledger.state.find_grant(lease, number).unwrap();
        let (key_changes, sources) = self.machine.compare_keys(&base.keys, base.sequence).unzip();
        let mut base_records = RecordSet::clone(&base.records);
        sources.iter().for_each(|sources| base_records.select_records(sources));
        let records = (&base_records, self.machine.get_records());
        let transaction_count = self.machine.get_sequence() - base.sequence;
        let checkpoint = create_checkpoint(number, base.sequence, records, ending);
        Checkpoint { key_changes, transaction_count, ..checkpoint }
    }

    pub fn commit(&mut self, ledger: &mut Ledger, ending: Option<Ending>) {
        let checkpoint = self.create_checkpoint(ledger, ending);
        ledger.commit_checkpoint(self.assignment.lease, checkpoint).unwrap();
        if let Some(entry) = self.machine.complete_releases(self.machine.get_sequence()) {
            self.replica.replay_entry(&mut Transition::default(), &entry).unwrap();
        }
        ledger.state = State::read_snapshot(&write_snapshot(&ledger.state)[..]).unwrap();
    }
}

pub fn create_addition(number: DelegationNumber, keys: &[impl AsRef<str>]) -> AddKeys {
    let (keys, unlocked_keys) = (KeyList::new(keys).unwrap(), KeyList::default());
    AddKeys {
        delegation: number,
        keys,
        unlocked_keys,
        operations: Bytes::new(),
        refunds: Bytes::new(),
        request_id: String::new(),
    }
}

fn add_keys(
    ledger: &mut Ledger,
    number: DelegationNumber,
    keys: &[impl AsRef<str>],
) -> Result<(), Error> {
    ledger.submit(OWNER, Body::AddKeys(create_addition(number, keys))).map(drop)
}

pub fn delegate_prefix(ledger: &mut Ledger, name: &str, prefix: &str) -> Result<Assignment, Error> {
    let prefixes = KeyList::new([prefix]).unwrap();
    ledger.submit_delegate(Delegate { prefixes, ..create_delegate(name, &[] as &[&str]) })
}

pub fn list_keys(ledger: &Ledger, number: DelegationNumber) -> Vec<String> {
    let query = Query::Delegations { numbers: vec![number], with_keys: true };
    let Answer::Delegations(mut infos) = ledger.answer_query(query) else { panic!() };
    let keys = infos.remove(0).unwrap().keys.unwrap();
    keys.iter().map(str::to_owned).collect()
}

#[track_caller]
fn assert_locked<T: std::fmt::Debug>(result: Result<T, Error>, expected_key: &str) {
    assert_matches!(result, Err(Error::Delegated { key, .. }) if key == expected_key);
}

#[test]
fn added_key_is_locked_at_once_and_unlocked_by_its_release() {
    let (mut ledger, first) = Ledger::with_delegation();
    let mut game = Match::load(&ledger, first);
    ledger.submit(OWNER, create_put("item", "sword")).unwrap();
    add_keys(&mut ledger, first.number, &["item"]).unwrap();
    ledger.assert_record("item", "sword", Some(first.number));
    assert_locked(ledger.submit(OWNER, create_put("item", "copy")), "item");
    assert_locked(add_keys(&mut ledger, first.number, &["new", "item"]), "item");
    assert_eq!(ledger.read_record("new"), (None, None));
    assert_matches!(game.apply(&[("item", Some("early"))], &[]), Err(Error::Invalid(_)));

    // This checkpoint predates the addition.
    game.apply(&[("a", Some("1"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    game.load_additions(&ledger);
    game.apply(&[("item", Some("axe"))], &["a"]).unwrap();
    ledger.assert_record("a", "1", Some(first.number));
    game.commit(&mut ledger, None);
    ledger.assert_record("a", "1", None);
    ledger.assert_record("item", "axe", Some(first.number));
    assert_eq!(list_keys(&ledger, first.number), ["b", "item"]);

    ledger.submit(OWNER, create_put("a", "2")).unwrap();
    add_keys(&mut ledger, first.number, &["a"]).unwrap();
    game.load_additions(&ledger);
    game.apply(&[("item", Some("bow"))], &["item"]).unwrap();
    game.commit(&mut ledger, None);
    ledger.assert_record("item", "bow", None);
    ledger.assert_record("a", "2", Some(first.number));
    assert_eq!(list_keys(&ledger, first.number), ["a", "b"]);
}

#[test]
fn revert_keeps_an_addition_and_undoes_a_release() {
    let (mut ledger, first) = Ledger::with_delegation();
    let mut game = Match::load(&ledger, first);
    ledger.submit(OWNER, create_put("item", "sword")).unwrap();
    add_keys(&mut ledger, first.number, &["item"]).unwrap();
    game.load_additions(&ledger);
    game.apply(&[("item", Some("lost"))], &["a"]).unwrap();
    ledger.expire_lease(first.lease);
    ledger.assert_record("item", "sword", None);
    assert_eq!(list_keys(&ledger, first.number), ["a", "b", "item"]);
    assert_matches!(add_keys(&mut ledger, first.number, &["late"]), Err(Error::StaleDelegation(_)));

    ledger.register_lease("second");
    let second = ledger.resume_delegation(first.number).unwrap();
    ledger.assert_record("item", "sword", Some(second.number));
    ledger.assert_record("a", "0", Some(second.number));
    // The first number still names the match, and a final checkpoint may predate any addition.
    add_keys(&mut ledger, first.number, &["late"]).unwrap();
    Match::load(&ledger, second).commit(&mut ledger, create_finish(""));
    ledger.assert_record("item", "sword", None);
    ledger.advance_blocks(RESUMABLE_BLOCKS + 1);
    ledger.assert_record("item", "sword", None);
    assert_eq!(ledger.state.get_key_count(), 2, "a lock remains");
}

#[test]
fn addition_that_no_longer_fits_is_returned_unchanged() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let assignment = delegate_prefix(&mut ledger, "match", "unit/").unwrap();
    let mut game = Match::load(&ledger, assignment);
    let keys: Vec<_> = (0..=MAX_RECORDS).map(|index| format!("unit/{index}")).collect();
    let values: Vec<_> = keys.iter().map(|key| (key.as_str(), Some("unit"))).collect();
    game.apply(&values[..MAX_RECORDS], &[]).unwrap();
    let error = game.apply(&values[MAX_RECORDS..], &[]).unwrap_err();
    assert!(error.to_string().contains("\"unit/1024\""), "{error}");

    ledger.submit(OWNER, create_put("item", "sword")).unwrap();
    add_keys(&mut ledger, assignment.number, &["item"]).unwrap();
    game.commit(&mut ledger, None);
    ledger.assert_record("item", "sword", Some(assignment.number));
    let error = add_keys(&mut ledger, assignment.number, &["more"]).unwrap_err();
    assert_matches!(error, Error::TooLarge { subject, .. } if subject.contains("\"more\""));

    game.load_additions(&ledger);
    let checkpoint = game.create_checkpoint(&ledger, None);
    ledger.commit_checkpoint(assignment.lease, checkpoint.clone()).unwrap();
    ledger.assert_record("item", "sword", None);
    assert!(ledger.commit_checkpoint(assignment.lease, checkpoint).is_err());
    // The limit counts live records.
    game.apply(&[("unit/0", None), ("unit/new", Some("unit"))], &[]).unwrap();
    game.commit(&mut ledger, None);
    assert_eq!(ledger.state.get_key_count(), MAX_RECORDS + 1);
}

#[test]
fn prefix_locks_present_and_absent_keys_until_the_hand_back() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    for key in ["m/1/old", "m/1/kept", "m/10", "m/1"] {
        ledger.submit(OWNER, create_put(key, "before")).unwrap();
    }
    ledger.advance_blocks(1);
    let assignment = delegate_prefix(&mut ledger, "match", "m/1/").unwrap();
    let lock = Some(assignment.number);
    assert_eq!(ledger.read_record("m/1/absent"), (None, lock));
    assert_locked(ledger.submit(OWNER, create_put("m/1/absent", "")), "m/1/absent");
    assert_locked(ledger.submit_delegate(create_delegate("key", &["m/1/x"])), "m/1/x");
    for overlapping in ["m/", "m/1/", "m/1/u/"] {
        assert_locked(delegate_prefix(&mut ledger, overlapping, overlapping), overlapping);
    }
    ledger.submit(OWNER, create_put("m/10", "after")).unwrap();
    ledger.advance_blocks(1);
    ledger.delegate_keys("neighbor", &["m/2/absent"]);
    assert_locked(delegate_prefix(&mut ledger, "late", "m/2/"), "m/2/absent");

    let mut game = Match::load(&ledger, assignment);
    game.apply(&[("m/1/old", None), ("m/1/new", Some("unit")), ("m/1/brief", Some(""))], &[])
        .unwrap();
    game.apply(&[("m/1/brief", None)], &[]).unwrap();
    assert_matches!(game.apply(&[], &["m/1/new"]), Err(Error::Invalid(_)));
    assert_matches!(game.apply(&[("m/10", None)], &[]), Err(Error::Invalid(_)));
    let checkpoint = game.create_checkpoint(&ledger, None);
    ledger.commit_checkpoint(assignment.lease, checkpoint).unwrap();
    for filter in [WatchFilter::Prefix("m/".into()), WatchFilter::Delegation(assignment.number)] {
        assert_eq!(
            ledger.get_effects().to_watch_block(&filter, Viewer::Anonymous).keys,
            ["m/1/new", "m/1/old"]
        );
    }
    let query = Query::ListRecords { prefix: "m/1/".into(), after: None, limit: 9 };
    let Answer::Listing { keys, .. } = ledger.answer_query(query) else { panic!() };
    assert_eq!(keys, KeyList::new(["m/1/kept", "m/1/new"]).unwrap());
    assert_eq!(ledger.read_record("m/1/old"), (None, lock));

    game.commit(&mut ledger, create_finish(""));
    ledger.assert_record("m/1/new", "unit", None);
    ledger.submit(OWNER, create_put("m/1/absent", "")).unwrap();
    let next = delegate_prefix(&mut ledger, "next", "m/1").unwrap();
    assert_eq!(
        list_keys(&ledger, next.number),
        ["m/1", "m/1/absent", "m/1/kept", "m/1/new", "m/10"]
    );
}

#[test]
fn prefix_counts_only_live_records() {
    // The second count exceeds what one request clears.
    for (match_count, expected_refusals) in [(1, 0), (9, 1)] {
        let mut ledger = Ledger::new();
        let lease = ledger.register_lease("first");
        ledger.submit(OWNER, create_put("a/0/0", "live")).unwrap();
        for name in 0..match_count {
            let keys: Vec<_> = (0..1000).map(|index| format!("a/{name}/{index}")).collect();
            ledger.submit_delegate(create_delegate(&name.to_string(), &keys)).unwrap();
            ledger.advance_blocks(1);
        }
        ledger.expire_lease(lease);
        ledger.register_lease("second");
        ledger.submit_batch(OWNER, Body::Close(vec![DelegationNumber(1)])).unwrap();

        for _ in 0..expected_refusals {
            assert_matches!(
                delegate_prefix(&mut ledger, "zone", "a/"),
                Err(Error::Overloaded { .. })
            );
        }
        let assignment = delegate_prefix(&mut ledger, "zone", "a/").unwrap();
        assert_eq!(list_keys(&ledger, assignment.number), ["a/0/0"]);
        assert_locked(ledger.submit(OWNER, create_put("a/0/1", "")), "a/0/1");
        let keys: Vec<_> = (1..MAX_RECORDS).map(|index| format!("a/0/{index}")).collect();
        let mut game = Match::load(&ledger, assignment);
        game.apply(&Vec::from_iter(keys.iter().map(|key| (key.as_str(), Some("unit")))), &[])
            .unwrap();
        game.commit(&mut ledger, create_finish(""));
        ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
        assert_eq!(ledger.state.get_key_count(), MAX_RECORDS);
    }
}

#[test]
fn block_takes_a_bounded_number_of_records_under_prefixes() {
    let mut ledger = Ledger::new();
    let prefixes: Vec<_> = (0..40).map(|index| format!("{index}/")).collect();
    let puts: Vec<_> = (0..1000).map(|record| Operation::Put { record, value: b"" }).collect();
    for prefix in &prefixes {
        let keys = KeyList::new((0..1000).map(|index| format!("{prefix}{index}"))).unwrap();
        ledger.submit(OWNER, Body::Write { keys, operations: encode_operations(&puts) }).unwrap();
    }
    ledger.register_lease("first");
    let delegate = |prefix: &str| {
        let prefixes = KeyList::new([prefix]).unwrap();
        (OWNER, Body::Delegate(Delegate { prefixes, ..create_delegate(prefix, &[] as &[&str]) }))
    };
    let requests: Vec<_> =
        prefixes.iter().map(|it| delegate(it)).chain([delegate("empty/")]).collect();
    let results = ledger.submit_all(requests.clone());
    assert_matches!(&results[39..], [Err(Error::Overloaded { .. }), Ok(_)]);
    assert!(ledger.submit_all(requests).iter().all(Result::is_ok));
}

#[test]
fn prefix_needs_its_permission_and_fits_the_limits() {
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let request = |prefixes: &[&str]| Delegate {
        prefixes: KeyList::new(prefixes).unwrap(),
        ..create_delegate("match", &["other/a"])
    };
    let result = ledger.submit(OTHER_OWNER, Body::Delegate(request(&["other"])));
    assert_matches!(result, Err(Error::Unauthorized(_)));
    assert_matches!(ledger.submit_delegate(request(&["a/b", "c", "a/"])), Err(Error::Invalid(_)));
    for index in 0..9 {
        ledger.submit(OWNER, create_put(&format!("large/{index}"), &"x".repeat(60_000))).unwrap();
    }
    for keys in (0..MAX_RECORDS).collect::<Vec<_>>().chunks(512) {
        ledger.submit_all(
            keys.iter().map(|i| (OWNER, create_put(&format!("many/{i}"), ""))).collect(),
        );
    }
    for prefix in ["large/", "many/"] {
        let error = ledger.submit_delegate(request(&[prefix])).unwrap_err();
        assert_matches!(error, Error::TooLarge { subject, .. } if subject.contains(prefix));
    }
}

#[test]
fn taking_a_resumable_prefix_abandons_it_and_locks_what_its_end_pays() {
    let mut ledger = Ledger::new();
    let lease = ledger.register_lease("first");
    let [first, second] = ["a/", "b/"].map(|it| delegate_prefix(&mut ledger, it, it).unwrap());
    let operations = [
        Operation::Add { record: 0, offset: 0, delta: 7 },
        Operation::Credit { record: 0, target: "a/prize", amount: 7 },
    ];
    ledger.submit(OWNER, create_write(&["bank"], &operations)).unwrap();
    let query = Query::ListRecords { prefix: "a".into(), after: None, limit: 9 };
    let Answer::Listing { records, .. } = ledger.answer_query(query) else { panic!() };
    assert_eq!((records.values.get_value(0), records.metadata[0].held_credit), (None, 7));
    ledger.expire_lease(lease);
    ledger.register_lease("second");

    let next = delegate_prefix(&mut ledger, "next", "a").unwrap();
    assert_eq!(
        ledger.find_checkpoint(next.number).unwrap().records.get_value(0),
        Some(&7_u64.to_le_bytes()[..])
    );
    assert_matches!(ledger.resume_delegation(first.number), Err(Error::ResumeConflict { .. }));
    ledger.submit(OWNER, create_put("b/absent", "")).unwrap();
    assert_matches!(ledger.resume_delegation(second.number), Err(Error::ResumeConflict { .. }));
}

#[test]
fn credit_lands_with_a_release_and_a_refund_keeps_its_source() {
    let (mut ledger, first) = Ledger::with_delegation();
    let mut game = Match::load(&ledger, first);
    let fund = Operation::Add { record: 1, offset: 0, delta: 10 };
    let fee = Operation::Transfer { record: 1, offset: 0, target: 0, target_offset: 0, amount: 4 };
    let request = AddKeys {
        unlocked_keys: KeyList::new(["wallet"]).unwrap(),
        operations: encode_operations(&[
            fund,
            fee,
            Operation::Credit { record: 1, target: "b", amount: 1 },
        ]),
        refunds: encode_operations(&[Operation::Credit { record: 0, target: "wallet", amount: 4 }]),
        ..create_addition(first.number, &["stake"])
    };
    ledger.submit(OWNER, Body::AddKeys(request)).unwrap();
    let get_integer = |ledger: &Ledger, key| {
        let records = ledger.read_records(&[key]);
        records.values.get_value(0).map(|value| u64::from_le_bytes(value.try_into().unwrap()))
    };
    assert_eq!(
        ["wallet", "stake", "b"].map(|key| get_integer(&ledger, key)),
        [Some(5), Some(4), None]
    );

    game.load_additions(&ledger);
    assert_matches!(game.apply(&[], &["stake"]), Err(Error::Invalid(message)) if message.contains("refund"));
    game.apply(&[], &["b"]).unwrap();
    game.commit(&mut ledger, None);
    assert_eq!(get_integer(&ledger, "b"), Some(1));
    assert!(Match::load(&ledger, first).apply(&[], &["stake"]).is_err());
    ledger.expire_lease(first.lease);
    ledger.submit_batch(OWNER, Body::Close(vec![first.number])).unwrap();
    assert_eq!(["wallet", "stake"].map(|key| get_integer(&ledger, key)), [Some(9), Some(0)]);
}

/// The records of one match and the keys that it locks, as the ledger or its executor has them.
#[derive(Clone, Default)]
struct Holdings {
    values: BTreeMap<&'static str, String>,
    /// Without those under the prefix.
    locked: BTreeSet<&'static str>,
}

#[test]
fn random_key_changes_and_reverts_agree_with_a_model() {
    const KEYS: [&str; 9] = ["z", "a", "m", "b", "y", "u/1", "u/2", "u/3", "u/"];
    let mut random = StdRng::seed_from_u64(1);
    let mut ledger = Ledger::new();
    ledger.register_lease("first");
    let prefixes = KeyList::new(["u/"]).unwrap();
    let request = Delegate { prefixes, ..create_delegate("match", &["z", "u/2", "a"]) };
    let assignment = ledger.submit_delegate(request).unwrap();
    let mut game = Match::load(&ledger, assignment);
    let mut committed = Holdings { locked: ["z", "a"].into(), ..Holdings::default() };
    // `unloaded` are the added keys that the executor has yet to read.
    let (mut applied, mut unloaded, mut commit_count) = (committed.clone(), Vec::new(), 0);
    for step in 0..1500 {
        let [key, released] = [(); 2].map(|()| *KEYS.choose(&mut random).unwrap());
        let is_held =
            |holdings: &Holdings, key: &str| key.starts_with("u/") || holdings.locked.contains(key);
        match random.random_range(0..20) {
            0..10 => {
                let value = step.to_string().repeat(*[1, 1, 3000].choose(&mut random).unwrap());
                let value = Some(value).filter(|_| random.random_bool(0.7));
                let released = Vec::from_iter(Some(released).filter(|_| random.random_bool(0.2)));
                let is_valid =
                    is_held(&applied, key) && released.iter().all(|it| applied.locked.contains(it));
                assert_eq!(game.apply(&[(key, value.as_deref())], &released).is_ok(), is_valid);
                if is_valid {
                    applied.values.remove(key);
                    applied.values.extend(value.map(|value| (key, value)));
                    applied.locked.retain(|key| !released.contains(key));
                }
            }
            10..14 => {
                let is_added = add_keys(&mut ledger, game.assignment.number, &[key]).is_ok();
                assert_eq!(is_added, !is_held(&committed, key));
                committed.locked.extend(is_added.then_some(key));
                unloaded.extend(is_added.then_some(key));
            }
            14..16 => {
                game.load_additions(&ledger);
                applied.locked.extend(unloaded.drain(..));
            }
            16..19 if game.create_checkpoint(&ledger, None).transaction_count > 0 => {
                game.commit(&mut ledger, None);
                committed = applied.clone();
                committed.locked.extend(&unloaded);
                commit_count += 1;
            }
            19 => {
                ledger.expire_lease(game.assignment.lease);
                ledger.register_lease("next");
                let successor = ledger.resume_delegation(game.assignment.number).unwrap();
                game = Match::load(&ledger, successor);
                game.load_additions(&ledger);
                (applied, unloaded) = (committed.clone(), Vec::new());
            }
            _ => {}
        }
        ledger.advance_blocks(1);
        for key in KEYS {
            let lock = is_held(&committed, key).then_some(game.assignment.number);
            assert_eq!(
                ledger.read_record(key),
                (committed.values.get(key).cloned(), lock),
                "{key}"
            );
        }
    }
    assert!(commit_count > 50, "{commit_count}");
}
