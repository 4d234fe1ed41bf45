//! Genesis imports, snapshots and restores.

use std::io;

use leasehold_ledger_state::State;

use crate::fixture::*;

pub fn write_snapshot(state: &State) -> Vec<u8> {
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

fn create_import(records: &[(String, Vec<u8>)]) -> (Genesis, Vec<u8>) {
    let mut writer = import::ImportWriter::new(Vec::new()).unwrap();
    records.iter().for_each(|(key, value)| writer.write_record(key, value).unwrap());
    let file = writer.finish().unwrap();
    let import_hash = import::compute_hash(&file[..]).ok();
    (Genesis { import_hash, ..create_genesis(Parameters::default()) }, file)
}

fn import_records(records: &[(String, Vec<u8>)]) -> io::Result<State> {
    let (genesis, file) = create_import(records);
    State::from_genesis(&genesis, Some(&mut &file[..]))
}

/// The 40 MB take the parallel paths of the import and of the snapshot reader.
#[test]
fn import_in_any_order_gives_one_state_that_survives_a_snapshot() {
    let create_value = |index: usize| {
        vec![index as u8; if index.is_multiple_of(100) { MAX_RECORD_BYTES } else { index % 90 }]
    };
    let mut records: Vec<_> =
        (0..60_000).map(|index| (format!("key/{index}"), create_value(index))).collect();
    let unordered = import_records(&records).unwrap();
    records.sort();
    let ordered = import_records(&records).unwrap();
    assert_eq!(ordered.get_hash(), unordered.get_hash());
    let loaded = State::read_snapshot(&write_snapshot(&unordered)[..]).unwrap();
    assert_eq!((loaded.get_hash(), loaded.get_key_count()), (ordered.get_hash(), records.len()));
    let ledger = Ledger::from_state(loaded);
    for (key, value) in &records {
        assert_eq!(ledger.read_records(&[key]).values.get_value(0), Some(&value[..]));
    }
    for index in [0, records.len() - 1] {
        let repeated = [&records[..], &records[index..=index]].concat();
        assert!(import_records(&repeated).err().unwrap().to_string().contains("twice"));
    }
}

#[test]
fn invalid_genesis_is_refused() {
    let (genesis, file) = create_import(&[("a".to_owned(), vec![1])]);
    let describe = |genesis: &Genesis, file: Option<&[u8]>| {
        let result = match file {
            Some(mut file) => State::from_genesis(genesis, Some(&mut file)),
            None => State::from_genesis(genesis, None),
        };
        result.err().unwrap().to_string()
    };
    assert!(describe(&genesis, None).contains("needs the import file"));
    assert!(describe(&genesis, Some(&create_import(&[]).1)).contains("has hash"));
    let with_principals = |indexes: &[usize]| Genesis {
        principals: indexes.iter().map(|&index| genesis.principals[index].clone()).collect(),
        ..genesis.clone()
    };
    assert!(describe(&with_principals(&[1]), Some(&file)).contains("no administrator"));
    assert!(describe(&with_principals(&[0, 0]), Some(&file)).contains("listed twice"));
}

/// Data directories have recorded these hashes, which release a5ade5c computed.
#[test]
fn genesis_keeps_the_hash_of_the_oldest_release_that_has_its_parameters() {
    let (mut genesis, file) = create_import(&[("key".to_owned(), b"value".to_vec())]);
    for (max_state_bytes, expected) in [
        (16 << 30, "82a1b537696aa37968b96f594868b07b"),
        (1 << 30, "9a404567c9f15c62068d3acebb3b4b48"),
    ] {
        genesis.parameters.max_state_bytes = max_state_bytes;
        let state = State::from_genesis(&genesis, Some(&mut &file[..])).unwrap();
        assert_eq!(state.get_recorded_hash().to_string(), expected);
    }
}

#[test]
fn every_truncation_and_changed_byte_of_a_snapshot_is_detected() {
    let snapshot = write_snapshot(&Ledger::with_delegation().0.state);
    for index in 0..snapshot.len() {
        assert!(State::read_snapshot(&snapshot[..index]).is_err(), "truncated at {index}");
        let mut corrupt = snapshot.clone();
        corrupt[index] ^= 1 << (index % 8);
        assert!(State::read_snapshot(&corrupt[..]).is_err(), "changed at {index}");
    }
    let newer = [&snapshot[..7], &[99], &snapshot[8..]].concat();
    assert!(State::read_snapshot(&newer[..]).err().unwrap().to_string().contains("version 99"));
}

#[test]
fn restored_backup_has_the_same_hash_and_refuses_the_old_chain() {
    let (mut original, first) = Ledger::with_delegation();
    original.commit_value(first, "kept", None);
    let old_write = original.create_transaction(OWNER, create_put("c", "1"));
    let backup = State::read_snapshot(&write_snapshot(&original.state)[..]).unwrap();
    let restored = write_snapshot(&backup.restore_as_chain(ChainId(*b"test0002")));
    let mut ledger = Ledger::from_state(State::read_snapshot(&restored[..]).unwrap());
    assert_eq!(ledger.state.get_hash(), original.state.get_hash());

    let renewal = ledger.create_transaction(EXECUTOR, ledger.create_commit(first.lease, vec![]));
    assert_matches!(
        &ledger.run_block(&[old_write, renewal])[..],
        [Err(Error::Unauthorized(_)), Err(Error::LeaseEnded(_))]
    );
    ledger.assert_record("a", "kept", None);
    let lease = ledger.register_lease("first");
    assert_eq!(ledger.resume_delegation(first.number).unwrap().lease, lease);
}
