//! Operations apply whole or not at all, and within the size limit.
#![no_main]

use leasehold_protocol::{Constraints, KeyList, RecordSet, Transition};

const MAX_VALUE_BYTES: usize = 200;

libfuzzer_sys::fuzz_target!(|transactions: Vec<&[u8]>| {
    let keys = KeyList::new(["a", "b", "c"]).unwrap();
    let constraints = Constraints {
        keys: &keys,
        allows_overlapping_transfers: false,
        max_value_bytes: MAX_VALUE_BYTES,
        has_version: |record, _| record == 0,
    };
    let mut records = RecordSet::from_iter([Some(&[1; 70][..]), None, Some(&[0; 8])]);
    let mut transition = Transition::default();
    for operations in transactions {
        let before = records.clone();
        let changed =
            transition.apply_operations(&mut records, operations, &constraints).unwrap_or_default();
        assert!((0..3).all(|record| changed.contains(&record)
            || records.get_value(record) == before.get_value(record)));
        assert_eq!(
            records.get_value_bytes(),
            records.iter().flatten().map(<[u8]>::len).sum::<usize>()
        );
        assert!(records.get_value_bytes() <= MAX_VALUE_BYTES);
    }
});
