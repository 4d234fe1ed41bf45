//! Any delta is refused or yields records that the encoder reproduces.
#![no_main]

use leasehold_protocol::{DeltaEncoder, RecordSet, apply_delta};

libfuzzer_sys::fuzz_target!(|delta: &[u8]| {
    let create_value =
        |index: u8| (index != 9).then(|| vec![index; if index < 12 { 16 } else { 70 }]);
    let base: RecordSet = (0..20).map(create_value).collect();
    if let Ok((records, _)) = apply_delta(&base, delta) {
        let mut encoding = Vec::new();
        DeltaEncoder::default().encode_delta(&base, &records, &mut encoding);
        assert_eq!(apply_delta(&base, &encoding).unwrap().0, records);
    }
});
