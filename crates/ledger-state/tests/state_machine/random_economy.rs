//! Random payments among few keys, on the ledger and on executors. After each step the total is
//! unchanged, an active delegation has the lock of each of its keys, and a version has one value.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::credits::*;
use crate::fixture::*;
use crate::keys::Match;
use crate::refunds::create_paid_join;
use crate::settlement::{audit_block, create_funded_ledger};

const PREFIXES: [&str; 4] = ["a/", "b/", "c/", "d/"];

struct Economy {
    random: StdRng,
    ledger: Ledger,
    keys: Vec<String>,
    games: Vec<Match>,
    /// By key and version.
    seen_values: BTreeMap<(String, String), Vec<u8>>,
}

impl Economy {
    fn new(seed: u64) -> Self {
        let mut ledger = create_funded_ledger();
        let mut keys = Vec::from_iter((0..24).map(|index| format!("wallet/{index}")));
        let credits = Vec::from_iter(keys.iter().map(|key| create_credit(0, key, 100)));
        ledger.submit(OWNER, create_write(&["bank"], &credits)).unwrap();
        keys.extend(PREFIXES.iter().flat_map(|it| [0, 1].map(|index| format!("{it}{index}"))));
        let random = StdRng::seed_from_u64(seed);
        Self { random, ledger, keys, games: Vec::new(), seen_values: BTreeMap::new() }
    }

    /// Returns the kind of the step, if it succeeded.
    fn run_step(&mut self) -> Option<&'static str> {
        self.keys.shuffle(&mut self.random);
        let keys = [0, 1, 2].map(|index| self.keys[index].clone());
        let (keys, amount) = (keys.each_ref().map(String::as_str), self.random.random_range(1..9));
        let (kind, operation) = match self.random.random_range(0..20) {
            0 => ("transfer", create_transfer(0, 1, amount)),
            1..3 => ("credit", create_credit(0, keys[2], amount)),
            3..6 => return self.start_match(keys, amount),
            _ => return self.run_match_step(keys, amount),
        };
        self.ledger.submit(OWNER, create_write(&keys[..2], &[operation])).ok().map(|_| kind)
    }

    fn start_match(&mut self, [pool, wallet, target]: [&str; 3], fee: u64) -> Option<&'static str> {
        let prefix = *PREFIXES.choose(&mut self.random)?;
        let remainders = vec![Remainder { prefix: prefix.into(), target: target.into() }];
        let temporary = TemporaryRecords { prefixes: vec![prefix.into()], remainders };
        let request = Delegate {
            name: format!("match-{}", self.ledger.get_height()),
            // Only the second key can be released, because it pays no refund.
            keys: KeyList::new([pool, &self.keys[3]]).unwrap(),
            operations: encode_operations(&[create_transfer(2, 0, fee)]),
            prefixes: KeyList::new([prefix]).unwrap(),
            temporary: if self.random.random() { temporary } else { Default::default() },
            unlocked_keys: KeyList::new([wallet]).unwrap(),
            refunds: encode_operations(&[create_credit(0, wallet, fee)]),
            ..create_match(pool, fee)
        };
        let assignment = self.ledger.submit_delegate(request).ok()?;
        self.games.push(Match::load(&self.ledger, assignment));
        Some("delegate")
    }

    fn run_match_step(&mut self, keys: [&str; 3], amount: u64) -> Option<&'static str> {
        let Self { random, ledger, games, .. } = self;
        games.shuffle(random);
        let game = games.first_mut()?;
        let Assignment { number, lease, .. } = game.assignment;
        if !ledger.state.is_active(number) {
            if random.random() {
                return ledger.submit(OWNER, Body::Close(vec![number])).ok().map(|_| "close");
            }
            let successor = ledger.resume_delegation(number).unwrap();
            *game = Match::load(ledger, successor);
            return Some("resume");
        }
        let table = game.machine.get_keys().clone();
        let mut held = (self.keys.iter().map(String::as_str))
            .filter(|key| table.find_key(key).is_some() || table.find_prefix(key).is_some());
        let (names, record) = ([held.next_back()?, held.next_back()?], FIRST_NAMED_ID);
        let value =
            table.find_key(names[0]).and_then(|it| game.machine.get_records().get_value(it));
        let balance = decode_balance(value).unwrap();
        match random.random_range(0..16) {
            0..5 => {
                let keys = [keys[0], keys[1], names[0]];
                let fees = [(1, 0, amount), (random.random_range(0..2), 2, amount / 2 + 1)];
                let join = create_paid_join(game, (&keys, 1), &fees);
                ledger.submit(OWNER, join).ok().map(|_| "join")
            }
            5..8 => {
                game.load_additions(ledger);
                Some("load")
            }
            8..11 => {
                let operations =
                    [create_transfer(record, record + 1, balance), Operation::Delete { record }];
                game.apply_named(&names, &operations, None).ok().map(|()| "apply")
            }
            11 => game.apply(&[], &names[..1]).ok().map(|()| "release"),
            12..14 => {
                game.apply_operations(&[], None).unwrap();
                game.commit(ledger, None);
                Some("checkpoint")
            }
            14 => {
                let credit = create_credit(record, keys[0], balance / 2);
                game.apply_named(&names, &[credit], Some(b"")).unwrap();
                game.commit(ledger, game.machine.get_ending().cloned());
                Some("finish")
            }
            _ => {
                revert_delegations(ledger, lease);
                Some("revert")
            }
        }
    }

    fn check_invariants(&mut self) {
        let Self { ledger, games, keys, seen_values, .. } = self;
        audit_block(ledger);
        let mut check_version = |key: &str, version: Option<Version>, value: Option<&[u8]>| {
            let Some((version, value)) = version.zip(value) else { return };
            let entry = seen_values.entry((key.to_owned(), version.to_string()));
            assert_eq!(entry.or_insert(value.to_vec()), value, "{key} at version {version}");
        };
        let Records { values, metadata } = ledger.read_records(keys);
        for ((key, value), record) in keys.iter().zip(values.iter()).zip(metadata) {
            check_version(key, record.version, value);
        }
        for game in games.iter().filter(|it| ledger.state.is_active(it.assignment.number)) {
            let (snapshot, number) = (game.machine.take_snapshot(), game.assignment.number);
            let records = snapshot.keys.get_keys().iter().zip(snapshot.records.iter());
            for ((key, value), version) in records.zip(snapshot.versions) {
                check_version(key, Some(version), value);
            }
            // A read of several keys would infer a lock from that of the preceding key.
            for key in &crate::keys::list_keys(ledger, number) {
                assert_eq!(ledger.read_record(key).1, Some(number), "the lock of {key}");
            }
        }
    }
}

#[test]
fn random_payments_keep_the_total_the_locks_and_one_value_per_version() {
    let mut step_counts = BTreeMap::<_, u32>::new();
    for seed in 0..40 {
        println!("seed {seed}");
        let mut economy = Economy::new(seed);
        economy.ledger.checks_prefetching = seed < 10;
        for _ in 0..400 {
            *step_counts.entry(economy.run_step().unwrap_or("refusal")).or_default() += 1;
            economy.check_invariants();
            economy.ledger.advance_blocks(1);
            economy.games.retain(|game| {
                let end = economy.ledger.find_info(game.assignment.number).unwrap().end;
                end.is_none_or(|end| end.continuation == Continuation::Resumable)
            });
        }
    }
    assert!(step_counts.len() == 13 && step_counts.values().all(|&it| it > 10), "{step_counts:?}");
}
