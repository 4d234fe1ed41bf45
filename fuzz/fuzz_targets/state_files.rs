//! State snapshots, which backups also are, restart points, transfers, genesis imports and read sets.
#![no_main]

use leasehold_ledger_state::{ReadSet, State, StoreId, create_memory_store, receive_transfer};
use leasehold_protocol::{ChainId, Genesis, Parameters, Permission, Principal, PublicKey, import};

/// A frame's length and checksum. All zero, they end a snapshot.
const FRAME_HEADER_BYTES: usize = 12;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = import::read_records(&[b"LSHDIMP\x01", input].concat()[..], |key, _| {
        assert!(!key.is_empty());
        Ok(())
    });
    let _ = State::read_snapshot(&[b"LSHDSTA", input].concat()[..]);

    // With a valid checksum, `input` reaches the decoders of the rows and pages.
    let principal = Principal {
        name: "p".into(),
        keys: vec![PublicKey([1; 32])],
        permissions: vec![Permission::Administer],
    };
    let genesis = Genesis {
        chain_id: ChainId([0; 8]),
        parameters: Parameters::default(),
        principals: vec![principal],
        import_hash: None,
    };
    let state = State::from_genesis(&genesis, None).unwrap();
    if let Ok(reads) = leasehold_protocol::wire::decode_value::<ReadSet>(input) {
        let state = state.to_uncached();
        assert!(reads.split_reads(64).iter().all(|part| state.prefetch_reads(part) == 0));
    }
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    let checksum = xxhash_rust::xxh3::xxh3_64(input).to_le_bytes();
    let frame = [&(input.len() as u32).to_le_bytes()[..], &checksum, input].concat();
    let (mut rows, mut transfer) = (Vec::new(), Vec::new());
    state.write_rows(StoreId(0), &mut rows).unwrap();
    state.clone().write_transfer(&mut transfer).unwrap();
    for file in [&mut snapshot, &mut rows, &mut transfer] {
        let end = file.len() - FRAME_HEADER_BYTES;
        file.splice(end..end, frame.clone());
    }
    let _ = receive_transfer(&transfer[..], std::io::sink(), StoreId(0), &mut create_memory_store);
    if let Ok(loaded) = State::read_rows(&rows[..], |_| create_memory_store(&mut [].into_iter())) {
        let _ = loaded.verify_records(|_| {});
    }
    if let Ok(loaded) = State::read_snapshot(&snapshot[..]) {
        assert_eq!(loaded.get_hash(), state.get_hash());
    }
});
