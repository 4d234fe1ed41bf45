//! Searches everything that an outsider can get for the marker bytes of secret keys and values.

use std::collections::BTreeMap;
use std::io;

use leasehold_ledger_state::SettledView;

use crate::credits::*;
use crate::fixture::*;
use crate::keys::{Match, create_addition};

const MARKER: &str = "Xq7marker";
const SECRET_KEY: &str = "other/m/army/Xq7marker";
/// Its name is public, and its value has the marker.
const PLAN_KEY: &str = "other/m/army/plan";
const ABSENT_KEY: &str = "other/m/army/absent";
const PUBLIC_KEY: &str = "other/m/table";
/// Their refunds fill the payments of two blocks.
const BACKLOG_MATCH_COUNT: u64 = 130;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Termination {
    Finish,
    Close,
    ForeignWrite,
    ProgramFailure,
}

#[derive(Default)]
struct Feed(BTreeMap<String, Change>);

impl SettledView for Feed {
    fn find_record(&self, key: &str) -> io::Result<Option<Change>> {
        Ok(self.0.get(key).cloned())
    }

    fn list_keys(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.0.keys().filter(|key| key.starts_with(prefix)).cloned().collect())
    }
}

/// A recorded match with private temporary records, and reverted matches with many refunds.
struct Scenario {
    ledger: Ledger,
    game: Match,
    feed: Feed,
    /// The interfaces that have shown the marker.
    leaks: Vec<&'static str>,
}

impl Scenario {
    fn start(version: BlockVersion) -> Self {
        let mut ledger = Ledger::with_version(version);
        // The fixture requires the feed to equal a listing, and the feed of version 6 has the leak.
        ledger.checks_changes = version > BlockVersion::Six;
        let lease = ledger.register_lease("first");
        let refunds = encode_operations(&vec![create_credit(0, "bank", 0); MAX_REFUNDS]);
        let delegate = |index| {
            let pool = format!("pool/{index}");
            let request = Delegate { refunds: refunds.clone(), ..create_delegate(&pool, &[&pool]) };
            (OWNER, Body::Delegate(request))
        };
        let results = ledger.submit_all((0..BACKLOG_MATCH_COUNT).map(delegate).collect());
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        revert_delegations(&mut ledger, lease);
        ledger.submit(OWNER, Body::DeployProgram("\0asm\x01\0\0\0".into())).unwrap();
        let prefix = "other/m/army/".to_owned();
        let remainders = vec![Remainder { prefix: format!("{prefix}pot/"), target: "bank".into() }];
        let request = Delegate {
            is_recorded: true,
            program: Some(create_program_terms(ProgramHash::compute(b"\0asm\x01\0\0\0"))),
            prefixes: KeyList::new([&prefix]).unwrap(),
            private_prefixes: KeyList::new([&prefix]).unwrap(),
            temporary: TemporaryRecords { prefixes: vec![prefix], remainders },
            ..create_delegate("match", &[PUBLIC_KEY])
        };
        let assignment = ledger.submit_delegate(request).unwrap();
        let mut game = Match::load(&ledger, assignment);
        game.apply(&[(SECRET_KEY, Some("1")), (PLAN_KEY, Some(MARKER))], &[]).unwrap();
        game.commit(&mut ledger, None);
        Self { ledger, game, feed: Feed::default(), leaks: Vec::new() }
    }

    /// Runs the block of the outcome. The block also has failing requests that name the secrets.
    fn terminate(&mut self, termination: Termination, has_backlog: bool) {
        let Assignment { number, lease, .. } = self.game.assignment;
        let commit = |scenario: &Self, ending| {
            let checkpoint = scenario.game.create_checkpoint(&scenario.ledger, ending);
            (EXECUTOR, scenario.ledger.create_commit(lease, vec![checkpoint]))
        };
        if termination != Termination::Finish {
            let failure = Some(Ending::ProgramFailed(format!("the plan is {MARKER}")));
            self.run_block(vec![commit(self, failure)]);
        }
        let backlog = (1..=BACKLOG_MATCH_COUNT).map(DelegationNumber).collect();
        let mut requests = Vec::from_iter(has_backlog.then_some((OWNER, Body::Close(backlog))));
        let guard = Operation::ExpectValue { record: 0, value: MARKER.as_bytes() };
        requests.push((OWNER, create_write(&[PLAN_KEY], &[guard])));
        match termination {
            Termination::Finish => {
                let key = format!("other/m/added/{MARKER}");
                let addition = Body::AddKeys(create_addition(number, &[key]));
                requests.extend([commit(self, create_finish("")), (OWNER, addition)]);
            }
            Termination::Close => requests.push((OWNER, Body::Close(vec![number]))),
            Termination::ForeignWrite => requests.push((OTHER_OWNER, create_put(PUBLIC_KEY, "1"))),
            Termination::ProgramFailure => {}
        }
        self.run_block(requests);
    }

    fn run_block(&mut self, requests: Vec<(PublicKey, Body)>) {
        let bodies = Vec::from_iter(requests.iter().map(|(_, body)| body.clone()));
        let results = self.ledger.submit_all(requests);
        let (state, effects) = (&self.ledger.state, self.ledger.get_effects());
        let Assignment { number, origin, .. } = self.game.assignment;
        let other = create_genesis(Parameters::default()).principals.remove(2);
        let readable = KeySet::from(PUBLIC_KEY);
        let mut outputs = Vec::new();
        for viewer in [
            Viewer::Anonymous,
            Viewer::Principal(OTHER_OWNER_ID, &other),
            Viewer::Holder { origin, readable: Some(&readable), reset: None },
        ] {
            let read = |key| {
                state.answer_viewer(&Query::Records(KeyList::new([key]).unwrap()), viewer).unwrap()
            };
            if read(SECRET_KEY) != read(ABSENT_KEY) {
                outputs.push(("presence", MARKER.into()));
            }
            for query in [
                Query::Records(KeyList::new([PLAN_KEY]).unwrap()),
                Query::ListRecords { prefix: "other/".into(), after: None, limit: 99 },
                Query::Delegations { numbers: vec![number], with_keys: true },
                Query::DelegationByName { owner: OWNER_ID, name: "match".into() },
                Query::DelegationByKey(PLAN_KEY.into()),
                Query::DelegationByOrigin(origin),
                Query::ListDelegations { owner: OWNER_ID, after: None, limit: 999 },
                Query::Checkpoint(number),
                Query::Outcomes { owner: None, after_cursor: None, limit: 999 },
            ] {
                outputs.push(("query", wire::encode_value(&state.answer_viewer(&query, viewer))));
            }
            for filter in [WatchFilter::Prefix("other/".into()), WatchFilter::Delegation(origin)] {
                outputs
                    .push(("watch", wire::encode_value(&effects.to_watch_block(&filter, viewer))));
            }
            for (body, result) in bodies.iter().zip(&results) {
                if !effects.hides_transaction(body, viewer) {
                    outputs.push(("block", wire::encode_value(&(body, result))));
                }
            }
        }
        for change in effects.compute_changes(&self.feed).unwrap() {
            outputs.push(("feed", wire::encode_value(&change)));
            match change.is_removal() {
                true => self.feed.0.remove(&change.key),
                false => self.feed.0.insert(change.key.clone(), change),
            };
        }
        for (interface, output) in outputs {
            let has_marker = output.windows(MARKER.len()).any(|bytes| bytes == MARKER.as_bytes());
            self.leaks
                .extend((has_marker && !self.leaks.contains(&interface)).then_some(interface));
        }
    }

    fn run_renewals(&mut self, block_count: u64) {
        for _ in 0..block_count {
            let renewal = self.ledger.create_commit(self.game.assignment.lease, Vec::new());
            self.run_block(vec![(EXECUTOR, renewal)]);
        }
    }

    /// Returns whether a guard of another principal tells the secret record from an absent one.
    fn detects_secret(&mut self) -> bool {
        let probe =
            |key| (OTHER_OWNER, create_write(&[key], &[Operation::ExpectAbsent { record: 0 }]));
        let transactions = [SECRET_KEY, ABSENT_KEY].map(probe);
        let [secret, absent] = transactions.map(|(signer, body)| {
            let signed = self.ledger.create_transaction(signer, body);
            let result = self.ledger.state.begin_block().apply_transaction(&signed);
            result.and_then(|receipt| receipt.result).map_err(|error| error.get_code())
        });
        secret != absent
    }

    fn has_secret_record(&self) -> bool {
        self.ledger.read_record(PLAN_KEY).0.is_some()
    }
}

#[test]
fn no_interface_shows_the_private_temporary_records_of_a_recorded_match() {
    use Termination::*;
    for termination in [Finish, Close, ForeignWrite, ProgramFailure] {
        for has_backlog in [false, true] {
            let mut scenario = Scenario::start(BlockVersion::Seven);
            scenario.terminate(termination, has_backlog);
            if matches!(termination, Finish | Close) {
                assert_eq!(scenario.has_secret_record(), has_backlog);
            }
            assert!(!scenario.detects_secret(), "{termination:?}, {has_backlog}");
            scenario.run_renewals(4);
            scenario.ledger.skip_blocks(RESUMABLE_BLOCKS - 10);
            (0..15).for_each(|_| scenario.run_block(Vec::new()));
            assert_eq!(scenario.leaks, [""; 0], "{termination:?}, {has_backlog}");
            assert!(!scenario.has_secret_record() && !scenario.ledger.state.has_private_records());
        }
    }
}

#[test]
fn feed_removes_a_record_that_version_6_published_before_the_finalization() {
    for finalizes in [false, true] {
        let mut scenario = Scenario::start(BlockVersion::Six);
        scenario.terminate(Termination::Finish, true);
        assert!(scenario.feed.0.contains_key(SECRET_KEY) && scenario.detects_secret());
        if finalizes {
            scenario.ledger.state.set_active_version(7);
        }
        scenario.run_renewals(4);
        assert_eq!(scenario.leaks, ["feed"]);
        assert!(!scenario.feed.0.contains_key(SECRET_KEY));
        assert!(!scenario.has_secret_record() && !scenario.ledger.state.has_private_records());
    }
}

#[test]
fn owner_reads_the_program_error_of_a_recorded_match_after_its_outcome() {
    let mut scenario = Scenario::start(BlockVersion::Seven);
    scenario.terminate(Termination::ProgramFailure, false);
    scenario.ledger.skip_blocks(RESUMABLE_BLOCKS + 5);
    let (state, origin) = (&scenario.ledger.state, scenario.game.assignment.origin);
    let owner = create_genesis(Parameters::default()).principals.remove(1);
    let outcomes = Query::Outcomes { owner: None, after_cursor: None, limit: 999 };
    for query in [Query::DelegationByOrigin(origin), outcomes] {
        let answer = state.answer_viewer(&query, Viewer::Principal(OWNER_ID, &owner));
        assert!(state.needs_viewer(&query) && format!("{answer:?}").contains(MARKER));
    }
}

#[test]
fn block_hides_a_model_and_a_failed_recovery_after_the_last_private_match() {
    let mut scenario = Scenario::start(BlockVersion::Seven);
    let checkpoint = scenario.game.create_checkpoint(&scenario.ledger, None);
    scenario.terminate(Termination::Close, false);
    scenario.run_renewals(1);
    let (ledger, lease) = (&scenario.ledger, scenario.game.assignment.lease);
    assert!(!ledger.parent.has_private_records());
    let recovery = Checkpoint { delegation: DelegationNumber(999), ..checkpoint };
    let model = Body::PublishModel { lease, slot: ModelSlot::First, encoding: MARKER.into() };
    for body in [ledger.create_commit(lease, vec![recovery]), model] {
        assert!(ledger.get_effects().hides_transaction(&body, Viewer::Anonymous));
        assert!(!ledger.get_effects().hides_transaction(&body, Viewer::Unrestricted));
    }
}

#[derive(Clone, Copy, Debug)]
enum ResetTime {
    BeforeOpen,
    BeforeRevert,
    BeforeResume,
    AfterResume,
}

/// Returns whether the holder of the reset slot 1 reads its hand in the reverted predecessor.
fn reads_predecessor(version: BlockVersion, reset_time: ResetTime) -> bool {
    let mut ledger = Ledger::with_version(version);
    ledger.register_lease("first");
    let private_prefixes = KeyList::new(["hand"]).unwrap();
    let request = Delegate { private_prefixes, ..create_delegate("match", &["hand"]) };
    let Assignment { number, origin, lease, .. } = ledger.submit_delegate(request).unwrap();
    let new_epochs = Some((vec![0], HolderRank { delegation: number, epoch: 0 }));
    let slots = vec![SlotUpdate { slot: 1, count: 0, new_epochs }];
    for step in 0..4 {
        if step == reset_time as usize {
            let reset = Body::ResetSlot { delegation: number, slot: 1, generation: 0 };
            ledger.submit(OWNER, reset).unwrap();
        }
        match step {
            0 => {
                let update = ledger.create_update(number, MARKER, None);
                let checkpoint = Checkpoint { slots: slots.clone(), ..update };
                ledger.commit_checkpoint(lease, checkpoint).unwrap();
            }
            1 => revert_delegations(&mut ledger, lease),
            2 => drop(ledger.resume_delegation(number).unwrap()),
            _ => {}
        }
    }
    let options = TokenOptions { readable: Some("hand".into()), ..TokenOptions::default() };
    let scope = Scope { slot_generation: 1, ..options.to_scope().unwrap() };
    let (access, valid_until_height) = (Access::Writer { origin, slot: 1, scope }, Height(9999));
    let token = Token { chain_id: CHAIN_ID, signer: OWNER, valid_until_height, access };
    let viewer = ledger.state.find_viewer(Some(&token));
    let [predecessor, latest] = [number, DelegationNumber(number.0 + 1)].map(|number| {
        let answer = ledger.state.answer_viewer(&Query::Checkpoint(number), viewer);
        let Ok(Answer::Checkpoint(Some(state))) = answer else { panic!("{answer:?}") };
        state.records.iter().any(|value| value == Some(MARKER.as_bytes()))
    });
    assert!(latest, "a holder reads the latest state");
    predecessor
}

#[test]
fn new_holder_of_a_slot_reads_only_the_predecessors_that_it_has_opened() {
    use ResetTime::*;
    let list_results = |version| {
        [BeforeOpen, BeforeRevert, BeforeResume, AfterResume]
            .map(|reset_time| reads_predecessor(version, reset_time))
    };
    for version in [BlockVersion::Six, BlockVersion::Seven] {
        let [before_open, .., after_resume] = list_results(version);
        assert!(before_open && !after_resume, "{version:?}");
    }
}

/// An expected failure. No checkpoint says which generation has opened a slot.
#[test]
#[should_panic(expected = "bug 416")]
fn new_holder_of_a_slot_reads_no_predecessor_that_was_reset_before_its_resume() {
    let reset_times = [ResetTime::BeforeRevert, ResetTime::BeforeResume];
    let results = reset_times.map(|time| reads_predecessor(BlockVersion::Seven, time));
    assert_eq!(results, [false; 2], "bug 416");
}
