//! Runs the loops over a record set at every length. `scripts/check-guard-pages` optimizes them.

use leasehold_guard_pages as _;
use leasehold_protocol::RecordSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[test]
fn computes_the_checksum_of_every_record_count_within_its_allocations() {
    for record_count in 0..=1024 {
        let create_value = |index: usize| (index % 7 != 3).then(|| vec![index as u8; index % 5]);
        let values: Vec<_> = (0..record_count).map(create_value).collect();
        let (mut lengths, mut data) = (Vec::new(), Vec::new());
        for value in &values {
            lengths.extend(value.as_ref().map_or(u32::MAX, |it| it.len() as u32).to_le_bytes());
            data.extend(value.iter().flatten().copied());
        }
        let records: RecordSet = values.into_iter().collect();
        let checksum = std::hint::black_box(&records).compute_checksum();
        assert_eq!(checksum, xxh3_64_with_seed(&data, xxh3_64(&lengths)), "{record_count} records");
    }
}
