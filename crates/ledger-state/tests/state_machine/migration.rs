//! Replays the blocks of each release, and compares with its followers' snapshots or hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use bytes::Bytes;
use leasehold_ledger_state::State;

use crate::fixture::*;
use crate::snapshots::write_snapshot;

/// `scripts/record-replay-fixture` records them.
const A4B9BBC: &[u8] = include_bytes!("../fixtures/a4b9bbc.replay.gz");
const A5ADE5C: &[u8] = include_bytes!("../fixtures/a5ade5c.replay.gz");
const RELEASE_310BEC8: &[u8] = include_bytes!("../fixtures/310bec8.replay.gz");
const RELEASE_CC5A119C: &[u8] = include_bytes!("../fixtures/cc5a119c.replay.gz");
const RELEASE_E22E18DC: &[u8] = include_bytes!("../fixtures/e22e18dc.replay.gz");

/// A number of empty blocks, one more block, and sometimes the resulting snapshot.
type Step = (u64, Bytes, Option<Bytes>);

/// The parent state's hash unless it is the previous step's, the chain ID and generation with which
/// that state is restored first, a block, and the resulting hash.
type HashedStep = (Option<StateHash>, Option<(ChainId, u32)>, Bytes, StateHash);

/// A test's name and its steps. Each has a state, a number of empty blocks, one more block, and the
/// resulting hash.
type Recording = (String, Vec<(Parent, u64, Bytes, StateHash)>);

#[derive(serde::Deserialize)]
enum Parent {
    /// The result of the step with this index.
    Step(usize),
    Snapshot(Bytes),
}

fn load_steps(file: &[u8]) -> Vec<Step> {
    decode_fixture(file)
}

fn decode_fixture<T: serde::de::DeserializeOwned>(file: &[u8]) -> T {
    wire::decode_value(&decompress_fixture(file)).unwrap()
}

fn decompress_fixture(file: &[u8]) -> Vec<u8> {
    let mut encoding = Vec::new();
    flate2::read::GzDecoder::new(file).read_to_end(&mut encoding).unwrap();
    encoding
}

/// Applies `empty_block_count` empty blocks of the version of `block`, and then `block`.
fn apply_blocks(mut state: State, empty_block_count: u64, block: &Bytes) -> State {
    let block = Block::decode(block).unwrap();
    let mut empty_block = Block { transactions: Vec::new(), ..block.clone() };
    for _ in 0..empty_block_count {
        empty_block.height = state.get_height() + 1;
        state = state.apply_block(&empty_block).unwrap().0;
    }
    state.apply_block(&block).unwrap().0
}

/// A failure means that a layout changed without its migration, or that a new rule or new state
/// applies to old blocks: see `Rules`.
fn replay_and_compare(file: &[u8]) {
    let mut state = Ledger::new().state;
    for (empty_block_count, block, snapshot) in load_steps(file) {
        state = apply_blocks(state, empty_block_count, &block);
        let Some(snapshot) = snapshot else { continue };
        let migrated = State::read_snapshot(&snapshot[..]).unwrap();
        assert_eq!(describe_state(&state), describe_state(&migrated));
        assert_eq!(state.get_hash(), migrated.get_hash(), "at height {}", state.get_height());
        let reloaded = State::read_snapshot(&write_snapshot(&migrated)[..]).unwrap();
        assert_eq!(reloaded.get_hash(), migrated.get_hash());
    }
}

#[test]
fn replaying_the_blocks_of_a4b9bbc_gives_each_migrated_snapshot() {
    replay_and_compare(A4B9BBC);
}

#[test]
fn replaying_the_blocks_of_a5ade5c_gives_each_migrated_snapshot() {
    replay_and_compare(A5ADE5C);
}

/// Logs record these hashes, so a failure means that no node could replay its log after an upgrade.
#[test]
fn replaying_the_blocks_of_310bec8_gives_each_recorded_hash() {
    let steps: Vec<HashedStep> = decode_fixture(RELEASE_310BEC8);
    assert!(steps.iter().any(|(_, restore, ..)| restore.is_some()), "the fixture has no restore");
    let parent_hashes = BTreeSet::from_iter(steps.iter().filter_map(|step| Some(step.0?.0)));
    let mut state = Ledger::new().state;
    let mut parents = BTreeMap::from([(state.get_hash().0, state.clone())]);
    for (index, (parent_hash, restore, block, expected_hash)) in steps.into_iter().enumerate() {
        if let Some(hash) = parent_hash {
            state = parents.get(&hash.0).expect("the genesis has its recorded hash").clone();
        }
        if let Some((chain_id, generation)) = restore {
            let backup = State::read_snapshot(&write_snapshot(&state)[..]).unwrap();
            state = backup.restore_as_chain(chain_id);
            state.start_generation(generation).unwrap();
        }
        let block = Block::decode(&block).unwrap();
        assert_eq!(block.version, BlockVersion::Four);
        state = state.apply_block(&block).unwrap_or_else(|error| panic!("step {index}: {error}")).0;
        assert_eq!(state.get_hash(), expected_hash, "step {index}, at height {}", block.height);
        if parent_hashes.contains(&expected_hash.0) {
            parents.insert(expected_hash.0, state.clone());
        }
    }
}

#[test]
fn replaying_the_blocks_of_cc5a119c_gives_each_recorded_hash() {
    replay_recorded_tests(RELEASE_CC5A119C);
}

#[test]
fn replaying_the_blocks_of_e22e18dc_gives_each_recorded_hash() {
    replay_recorded_tests(RELEASE_E22E18DC);
}

/// A failure names the tests of that release whose blocks now have other results. Gate the change
/// that causes it on a field of `Rules`.
fn replay_recorded_tests(file: &[u8]) {
    let encoding = decompress_fixture(file);
    let recordings: Vec<Recording> = wire::decode_messages(&encoding).map(Result::unwrap).collect();
    assert!(recordings.len() > 150, "the fixture has only {} tests", recordings.len());
    let find_mismatch = |(name, steps): &Recording| {
        let mut states: Vec<State> = Vec::new();
        for (parent, empty_block_count, block, expected_hash) in steps {
            let parent = match parent {
                Parent::Step(index) => states[*index].clone(),
                Parent::Snapshot(snapshot) => State::read_snapshot(&snapshot[..]).unwrap(),
            };
            let state = states.push_mut(apply_blocks(parent, *empty_block_count, block));
            if state.get_hash() != *expected_hash {
                return Some(format!("{name}, at height {}", state.get_height()));
            }
        }
        let last_state = states.last()?;
        let reloaded = State::read_snapshot(&write_snapshot(last_state)[..]).unwrap();
        assert_eq!(reloaded.get_hash(), last_state.get_hash(), "{name}");
        None
    };
    let mismatches = Vec::from_iter(recordings.iter().filter_map(find_mismatch));
    assert!(mismatches.is_empty(), "the state hash differs in {mismatches:#?}");
}

/// Makes the common differences readable.
fn describe_state(state: &State) -> Vec<Answer> {
    let queries = [
        Query::Leases(None),
        Query::Groups,
        Query::Quotas,
        Query::ListDelegations { owner: OWNER_ID, after: None, limit: 999 },
        Query::ListDelegations { owner: OTHER_OWNER_ID, after: None, limit: 999 },
    ];
    queries.iter().map(|query| state.answer_query(query).unwrap()).collect()
}

#[test]
fn migrated_state_ends_its_delegations_under_the_current_rules() {
    for snapshot in load_steps(A4B9BBC).into_iter().filter_map(|(_, _, snapshot)| snapshot) {
        let mut ledger = Ledger::from_state(State::read_snapshot(&snapshot[..]).unwrap());
        let query = Query::ListRecords { prefix: String::new(), after: None, limit: 999 };
        let list_values = |ledger: &Ledger| match ledger.answer_query(query.clone()) {
            Answer::Listing { keys, records, .. } => (keys, records.values),
            other => panic!("{other:?}"),
        };
        let expected = list_values(&ledger);
        ledger.advance_blocks(2 * TTL);
        ledger.skip_blocks(RESUMABLE_BLOCKS + 100);
        assert_eq!(list_values(&ledger), expected);
        assert_eq!(ledger.state.get_key_count(), expected.0.len(), "a lock remains");
    }
}

#[test]
fn every_migrated_delegation_of_a5ade5c_gets_its_outcome() {
    for snapshot in load_steps(A5ADE5C).into_iter().filter_map(|(_, _, snapshot)| snapshot) {
        let mut ledger = Ledger::from_state(State::read_snapshot(&snapshot[..]).unwrap());
        ledger.advance_blocks(3 * TTL);
        ledger.skip_blocks(RESUMABLE_BLOCKS + 100);
        assert_usage(&ledger.state);
        for owner in [OWNER_ID, OTHER_OWNER_ID] {
            let page = ledger.answer_query(Query::ListDelegations { owner, after: None, limit: 9 });
            assert_eq!(page, Answer::DelegationPage { delegations: Vec::new(), has_more: false });
        }
    }
}

#[test]
fn old_formats_are_refused_once_the_chain_has_a_current_block() {
    for (file, version) in [(A4B9BBC, 1), (A5ADE5C, 2)] {
        let mut block = Block::decode(&load_steps(file)[1].1).unwrap();
        assert_matches!(
            SignedTransaction::decode(block.transactions.remove(0)),
            Err(Error::Malformed(message)) if message.contains(&format!("format version {version}"))
        );
        let mut ledger = Ledger::new();
        ledger.advance_blocks(1);
        let error = ledger.state.apply_block(&block).err().unwrap();
        assert!(error.to_string().contains("follows one of version 7"), "{error}");
    }
}
