//! Runs random transactions against the state machine and the model, and compares every block.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_ledger_state::{PendingBlock, State};
use proptest::prelude::{ProptestConfig, proptest};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::model::{Model, ModelDelegation, Status};
use crate::snapshots::write_snapshot;

const BLOCK_COUNT: u64 = 120;

struct History {
    random: StdRng,
    keys: Vec<String>,
    ledger: Ledger,
    pending: PendingBlock,
    model: Model,
    /// Every other terminal delegation was abandoned.
    finished_numbers: BTreeSet<DelegationNumber>,
    /// How often each rare path was taken.
    coverage: BTreeMap<&'static str, u32>,
}

impl History {
    fn new(seed: u64) -> Self {
        let ledger = Ledger::new();
        Self {
            random: StdRng::seed_from_u64(seed),
            keys: (0..40).map(|index| format!("{}/é{index}", index / 10)).collect(),
            pending: ledger.state.begin_block(),
            ledger,
            model: Model::default(),
            finished_numbers: BTreeSet::new(),
            coverage: BTreeMap::new(),
        }
    }

    fn run_block(&mut self, transaction_count: usize) {
        self.model.height = self.pending.get_height();
        self.model.changed_keys.clear();
        for _ in 0..transaction_count {
            match self.random.random_range(0..20) {
                0..=2 => self.submit_write(),
                3..=6 => self.submit_delegate(),
                7..=13 => self.submit_commit(),
                14..=16 => self.submit_resume(),
                17 => self.submit_revoke(),
                18 => self.submit_close(),
                _ => self.submit_register(),
            }
        }
        for expiry in self.pending.list_due_expiries(0) {
            self.pending.apply_transaction(&expiry).unwrap();
            self.count_path("expiry");
        }
        self.model.finish_block();
        let pending = std::mem::replace(&mut self.pending, self.ledger.state.begin_block());
        let (state, block, effects) = pending.finish(0);
        // The follower goes on from a snapshot, whose reader recomputes the hash from the contents.
        let (follower, _) = self.ledger.state.apply_block(&block).unwrap();
        assert_eq!(follower.get_hash(), state.get_hash());
        self.pending = state.begin_block();
        (self.ledger.state, self.ledger.effects) = (follower, Some(effects));
        if transaction_count > 0 {
            self.ledger.state = State::read_snapshot(&write_snapshot(&state)[..]).unwrap();
            assert_usage(&state);
            self.compare_records();
            self.compare_delegations();
        }
    }

    fn count_path(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    /// Returns the transaction's index and effect.
    fn submit(&mut self, signer: PublicKey, body: Body) -> Result<(u32, Effect), Error> {
        let hash = self.pending.get_state().get_hash();
        let receipt = self.pending.apply_transaction(&self.ledger.create_transaction(signer, body));
        assert_eq!(receipt.is_err(), self.pending.get_state().get_hash() == hash);
        receipt.map(|receipt| (receipt.index, receipt.result.unwrap()))
    }

    fn choose_keys(&mut self) -> Vec<String> {
        let start = self.random.random_range(0..self.keys.len() - 3);
        let mut keys = self.keys[start..][..self.random.random_range(1..=4)].to_vec();
        keys.shuffle(&mut self.random);
        keys
    }

    fn choose_value(&mut self) -> Option<Vec<u8>> {
        let length = *[0, 8, 8, 8, 700, 9000].choose(&mut self.random).unwrap();
        self.random.random_bool(0.8).then(|| vec![self.random.random(); length])
    }

    /// Prefers the delegations for which `is_preferred` holds.
    fn choose_delegation(
        &mut self,
        is_preferred: impl Fn(Status) -> bool,
    ) -> Option<(DelegationNumber, ModelDelegation)> {
        let is_any = self.random.random_bool(0.2);
        let candidates =
            self.model.delegations.iter().filter(|(_, d)| is_any || is_preferred(d.status));
        candidates.choose(&mut self.random).map(|(&number, each)| (number, each.clone()))
    }

    fn submit_register(&mut self) {
        let result = self.submit(EXECUTOR, create_register("name", 5));
        let Ok((_, Effect::Registered { lease, .. })) = result else { panic!("{result:?}") };
        self.model.expiry_heights.insert(lease, self.model.height + TTL);
    }

    fn submit_write(&mut self) {
        let (keys, value) = (self.choose_keys(), self.choose_value());
        let operation = match &value {
            Some(value) => Operation::Put { record: 0, value },
            None => Operation::Delete { record: 0 },
        };
        let listed: Vec<_> = keys.iter().map(String::as_str).collect();
        let result = self.submit(OWNER, create_write(&listed, &[operation]));
        match self.model.find_lock(&keys[0]) {
            Some((delegation, _)) => {
                assert_eq!(result, Err(Error::Delegated { key: keys[0].clone(), delegation }))
            }
            None => {
                self.model.take_key(&keys[0]);
                self.model.set_value(&keys[0], value.as_deref(), result.unwrap().0);
            }
        }
    }

    fn submit_delegate(&mut self) {
        let (name, keys) = (self.random.random_range(0..300).to_string(), self.choose_keys());
        let named = self.model.delegations.iter().rfind(|(_, each)| each.name == name);
        let named = named.map(|(&number, each)| (number, each.keys == keys));
        let is_locked = keys.iter().any(|key| self.model.find_lock(key).is_some());
        let operations = encode_operations(&[Operation::Put { record: 0, value: b"fee" }]);
        let request = Delegate { operations, ..create_delegate(&name, &keys) };
        match (self.submit(OWNER, Body::Delegate(request)), named, is_locked) {
            (Ok((_, Effect::Delegated { assignment, is_new: false })), Some((number, true)), _) => {
                assert_eq!(assignment.number, number)
            }
            (Err(Error::NameConflict { .. }), Some((_, false)), _)
            | (Err(Error::Delegated { .. }), None, true)
            | (Err(Error::Overloaded { .. }), None, false) => {}
            (Ok((index, Effect::Delegated { assignment, is_new: true })), None, false) => {
                keys.iter().for_each(|key| self.model.take_key(key));
                self.model.set_value(&keys[0], Some(b"fee"), index);
                let (lease, status) = (assignment.lease, Status::Active);
                let template = ModelDelegation {
                    name,
                    keys,
                    lease,
                    sequence: Sequence(0),
                    revoke_height: None,
                    status,
                };
                self.model.start_delegation(assignment, template);
            }
            unexpected => panic!("{unexpected:?}"),
        }
    }

    fn submit_commit(&mut self) {
        let Some((number, row)) = self.choose_delegation(|status| status == Status::Active) else {
            return;
        };
        let base = self.model.read_records(&row.keys).values;
        let mut records = base.clone();
        let record = self.random.random_range(0..row.keys.len()) as RecordIndex;
        records.set_value(record, self.choose_value().as_deref());
        let ending = match self.random.random_range(0..12) {
            0 => create_finish("result"),
            1 => Some(Ending::Moved),
            2 => row.revoke_height.map(|_| Ending::Revoked),
            _ => None,
        };
        let checkpoint = create_checkpoint(number, row.sequence, (&base, &records), ending.clone());
        let result = self.submit(EXECUTOR, self.ledger.create_commit(row.lease, vec![checkpoint]));
        let Some(expiry_height) = self.model.expiry_heights.get_mut(&row.lease) else {
            assert_eq!(result, Err(Error::LeaseEnded(row.lease)));
            return self.count_path("ended lease");
        };
        *expiry_height = (self.model.height - 1 + TTL).max(*expiry_height);
        if row.status != Status::Active {
            assert_matches!(result, Ok((_, Effect::Batch { .. })) | Err(Error::StaleDelegation(_)));
            return self.count_path("stale checkpoint");
        }
        let Ok((index, Effect::Done)) = result else { panic!("{result:?}") };
        if records != base {
            self.model.set_value(&row.keys[usize::from(record)], records.get_value(record), index);
        }
        self.model.delegations.get_mut(&number).unwrap().sequence += 1;
        match ending {
            None => {}
            Some(Ending::Finished { .. }) => {
                self.finished_numbers.insert(number);
                self.model.set_status(number, Status::Terminal);
            }
            Some(_) => self.follow_hand_back(number),
        }
    }

    fn follow_hand_back(&mut self, number: DelegationNumber) {
        self.model.set_status(number, Status::Resumable { end_height: self.model.height });
        let end = Ledger::from_state(self.pending.get_state().clone()).get_end(number);
        if let (_, _, Continuation::Successor(successor)) = end {
            let row = &self.model.delegations[&number];
            assert!(row.revoke_height.is_none() && row.lease != successor.lease);
            self.start_successor(number, successor);
            self.count_path("move");
        }
    }

    fn start_successor(&mut self, number: DelegationNumber, successor: Assignment) {
        self.model.set_status(number, Status::Continued);
        self.model.start_delegation(successor, self.model.delegations[&number].clone());
    }

    fn submit_resume(&mut self) {
        let Some((number, row)) = self.choose_delegation(is_resumable) else { return };
        let result = self.submit(OWNER, create_resume(&[number])).and_then(|(_, effect)| {
            let Effect::Resumed(mut results) = effect else { panic!("{effect:?}") };
            results.remove(0)
        });
        match (row.status, result) {
            (Status::Resumable { .. }, Ok(successor)) => {
                self.start_successor(number, successor);
                self.count_path("resume");
            }
            (Status::Terminal, Err(Error::ResumeConflict { keys, .. })) => {
                assert!(!keys.is_empty() && keys.iter().all(|key| row.keys.contains(key)));
                self.count_path("conflict");
            }
            (Status::Resumable { .. }, Err(Error::Overloaded { .. }))
            | (Status::Continued, Ok(_))
            | (Status::Active | Status::Terminal, Err(Error::NotResumable { .. })) => {}
            unexpected => panic!("{unexpected:?}"),
        }
    }

    fn submit_revoke(&mut self) {
        let Some((number, row)) = self.choose_delegation(|status| status == Status::Active) else {
            return;
        };
        let is_recoverable = self.pending.get_state().iterate_holders(number).next().is_some();
        let result = self.submit(OWNER, Body::Revoke(vec![number]));
        if row.status == Status::Active || is_recoverable {
            result.unwrap();
            let height = self.model.height;
            self.model.delegations.get_mut(&number).unwrap().revoke_height.get_or_insert(height);
        } else {
            assert_eq!(result, Err(Error::StaleDelegation(number)));
        }
    }

    fn submit_close(&mut self) {
        let Some((number, row)) = self.choose_delegation(is_resumable) else { return };
        let result = self.submit(OWNER, Body::Close(vec![number])).map(|(_, effect)| effect);
        let is_finished = self.finished_numbers.contains(&number);
        let reason = match row.status {
            Status::Resumable { .. } | Status::Terminal if !is_finished => {
                assert_eq!(result, Ok(Effect::Batch { failures: Vec::new() }));
                if is_resumable(row.status) {
                    self.model.set_status(number, Status::Terminal);
                }
                return;
            }
            Status::Active => "it is still active",
            Status::Continued => "continues it",
            _ => "it finished",
        };
        assert_matches!(&result, Err(Error::Invalid(message)) if message.contains(reason));
    }

    fn compare_records(&self) {
        let (ledger, model) = (&self.ledger, &self.model);
        // A read of a delegation's keys in their order takes a shortcut.
        for keys in model.delegations.values().rev().take(20).map(|d| &d.keys).chain([&self.keys]) {
            assert_eq!(ledger.read_records(keys), model.read_records(keys));
        }
        let present: Vec<_> = model.records.keys().cloned().collect();
        let (keys, records) = (KeyList::new(&present).unwrap(), model.read_records(&present));
        let query = Query::ListRecords { prefix: String::new(), after: None, limit: 99 };
        assert_eq!(ledger.answer_query(query), Answer::Listing { keys, records, has_more: false });
        for prefix in ["", "1", "1/é", "2/é25"] {
            let block = ledger
                .get_effects()
                .to_watch_block(&WatchFilter::Prefix(prefix.to_owned()), Viewer::Anonymous);
            assert!(
                block.keys.iter().eq(model.changed_keys.iter().filter(|k| k.starts_with(prefix)))
            );
            assert_eq!(block.records, model.read_records(&block.keys));
        }
    }

    fn compare_delegations(&self) {
        let (ledger, model) = (&self.ledger, &self.model);
        let mut counts: BTreeMap<_, _> = model.expiry_heights.keys().map(|&id| (id, 0)).collect();
        let mut listed = Vec::new();
        for (&number, expected) in &model.delegations {
            let info = ledger.find_info(number).unwrap();
            let status = info.end.as_ref().map_or(Status::Active, |end| match end.continuation {
                Continuation::Resumable => Status::Resumable { end_height: end.height },
                Continuation::Successor(_) => Status::Continued,
                Continuation::Terminal(_) => Status::Terminal,
                Continuation::Recoverable if expected.revoke_height.is_some() => {
                    Status::Resumable { end_height: end.height }
                }
                _ => panic!("delegation {number} has no recovery timeout, but is recoverable"),
            });
            assert_eq!((status, info.committed_sequence), (expected.status, expected.sequence));
            if status == Status::Active {
                *counts.get_mut(&info.assignment.lease).unwrap() += 1;
            }
            listed.extend((status == Status::Active || is_resumable(status)).then_some(info));
        }
        let leases = ledger.state.iterate_leases().map(|l| (l.info.id, l.info.delegation_count));
        assert_eq!(leases.collect::<BTreeMap<_, _>>(), counts);
        let query = Query::ListDelegations { owner: OWNER_ID, after: None, limit: 999 };
        let expected = Answer::DelegationPage { delegations: listed, has_more: false };
        assert_eq!(ledger.answer_query(query), expected);
        let outcomes = ledger.list_outcomes();
        assert_eq!(
            outcomes.iter().map(|each| each.number).collect::<BTreeSet<_>>(),
            model.outcomes
        );
        let names: BTreeSet<_> = outcomes.iter().map(|each| &each.name).collect();
        assert_eq!(names.len(), outcomes.len(), "a name has two outcomes");
    }
}

fn is_resumable(status: Status) -> bool {
    matches!(status, Status::Resumable { .. })
}

/// The idle period lets cleanup archive the first half's delegations during the second half.
fn run_history(seed: u64) -> BTreeMap<&'static str, u32> {
    let mut history = History::new(seed);
    (0..BLOCK_COUNT).for_each(|_| history.run_block(6));
    (0..RESUMABLE_BLOCKS - BLOCK_COUNT).for_each(|_| history.run_block(0));
    (0..BLOCK_COUNT).for_each(|_| history.run_block(6));
    (0..TTL + RESUMABLE_BLOCKS).for_each(|_| history.run_block(0));
    history.compare_records();
    history.compare_delegations();
    let names: BTreeSet<_> = history.model.delegations.values().map(|each| &each.name).collect();
    assert_eq!(history.ledger.list_outcomes().len(), names.len(), "a name has no outcome");
    assert_eq!(history.ledger.state.get_key_count(), history.model.records.len(), "a lock remains");
    history.coverage
}

#[test]
fn random_history_reaches_the_rare_paths() {
    let paths: Vec<_> = run_history(1).into_keys().collect();
    assert_eq!(paths, ["conflict", "ended lease", "expiry", "move", "resume", "stale checkpoint"]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn state_agrees_with_the_model(seed: u64) {
        run_history(seed);
    }
}
