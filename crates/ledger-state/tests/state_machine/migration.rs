//! Replays the blocks of release a4b9bbc, and compares with the snapshots that it wrote.

use std::io::Read;

use bytes::Bytes;
use leasehold_ledger_state::State;

use crate::fixture::*;
use crate::snapshots::write_snapshot;

/// A number of empty blocks, one more block, and sometimes the resulting snapshot.
type Step = (u64, Bytes, Option<Bytes>);

fn load_steps() -> Vec<Step> {
    let (file, mut encoding) = (include_bytes!("../fixtures/a4b9bbc.replay.gz"), Vec::new());
    flate2::read::GzDecoder::new(&file[..]).read_to_end(&mut encoding).unwrap();
    wire::decode_value(&encoding).unwrap()
}

fn create_empty_block(state: &State) -> Block {
    let (version, height) = (BlockVersion::Two, state.get_height() + 1);
    Block { version, height, sealed_unix_ms: 0, transactions: Vec::new() }
}

/// A failure means that a layout changed without its migration, or that a new rule or new state
/// applies to old blocks: see `State::uses_rules_of`.
#[test]
fn replaying_old_blocks_gives_each_migrated_snapshot() {
    let mut state = Ledger::new().state;
    for (empty_block_count, block, snapshot) in load_steps() {
        for _ in 0..empty_block_count {
            state = state.apply_block(&create_empty_block(&state)).unwrap().0;
        }
        state = state.apply_block(&Block::decode(&block).unwrap()).unwrap().0;
        let Some(snapshot) = snapshot else { continue };
        let migrated = State::read_snapshot(&snapshot[..]).unwrap();
        assert_eq!(describe_state(&state), describe_state(&migrated));
        assert_eq!(state.get_hash(), migrated.get_hash(), "at height {}", state.get_height());
        let reloaded = State::read_snapshot(&write_snapshot(&migrated)[..]).unwrap();
        assert_eq!(reloaded.get_hash(), migrated.get_hash());
    }
}

/// Makes the common differences readable.
fn describe_state(state: &State) -> Vec<Answer> {
    let queries = [
        Query::Leases(None),
        Query::ListDelegations { owner: OWNER_ID, after: None, limit: 999 },
        Query::ListDelegations { owner: OTHER_OWNER_ID, after: None, limit: 999 },
    ];
    queries.iter().map(|query| state.answer_query(query).unwrap()).collect()
}

#[test]
fn migrated_state_ends_its_delegations_under_the_current_rules() {
    for snapshot in load_steps().into_iter().filter_map(|(_, _, snapshot)| snapshot) {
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
fn old_formats_are_refused_once_the_chain_has_a_current_block() {
    let (_, block, _) = load_steps().swap_remove(1);
    let transaction = Block::decode(&block).unwrap().transactions.remove(0);
    assert_matches!(
        SignedTransaction::decode(transaction),
        Err(Error::Malformed(message)) if message.contains("format version 1")
    );
    let mut ledger = Ledger::new();
    ledger.advance_blocks(1);
    let error = ledger.state.apply_block(&create_empty_block(&ledger.state)).err().unwrap();
    assert!(error.to_string().contains("follows one of version 4"), "{error}");
}
