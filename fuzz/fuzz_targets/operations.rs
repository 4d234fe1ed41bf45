//! Operations apply whole or not at all, within the size limit, and as their write set and its delta do.
#![no_main]

use leasehold_machine::{Constraints, Transition};
use leasehold_protocol::{
    KeyList, KeyTable, RecordSet, UpdateWriter, apply_update_delta, apply_write_set, check_limit,
};

const MAX_VALUE_BYTES: usize = 200;

libfuzzer_sys::fuzz_target!(|transactions: Vec<&[u8]>| {
    let keys = KeyTable::new(KeyList::new(["a", "b", "c"]).unwrap());
    let constraints = Constraints {
        keys: &keys,
        binding: None,
        temporary: None,
        allows_credits: true,
        allows_overlapping_transfers: false,
        check_size: |size| check_limit("the total size", size, MAX_VALUE_BYTES),
        has_version: |record, _| record == 0,
    };
    let mut records = RecordSet::from_iter([Some(&[1; 70][..]), None, Some(&[0; 8])]);
    let mut transition = Transition::default();
    for operations in transactions {
        let mut replica = records.clone();
        // The same bytes as a delta may fail, but must not panic.
        let versions = (&mut vec![(); 3], ());
        let _ = apply_update_delta(&mut keys.clone(), &mut records.clone(), versions, operations);
        if let Ok(changes) = transition.apply_operations(&mut records, operations, &constraints) {
            let (keys, versions) = (&mut keys.clone(), (&mut Vec::new(), ()));
            let (mut subscriber, mut delta) = (replica.clone(), Vec::new());
            UpdateWriter::encode_write_set((keys, &replica), changes.write_set, &mut delta)
                .unwrap();
            apply_update_delta(keys, &mut subscriber, (&mut Vec::new(), ()), &delta).unwrap();
            assert_eq!(records, subscriber);
            apply_write_set(keys, &mut replica, versions, changes.write_set, |_, _, _| {}).unwrap();
        }
        assert_eq!(records, replica);
        assert_eq!(
            records.get_value_bytes(),
            records.iter().flatten().map(<[u8]>::len).sum::<usize>()
        );
        assert!(records.get_value_bytes() <= MAX_VALUE_BYTES);
    }
});
