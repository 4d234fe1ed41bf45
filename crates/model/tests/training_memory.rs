//! The memory of training. This is a program of its own, because it reads the process's peak.

use leasehold_model::{MAX_SAMPLE_BYTES, Sample, train_model};
use leasehold_protocol::varint::write_varint;
use rand::prelude::*;
use rand::seq::index;

fn read_peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
}

#[test]
fn needs_memory_in_proportion_to_samples_with_sparse_fields() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut draw_message = |_| {
        let mut numbers = index::sample(rng, 150, 3).into_vec();
        numbers.sort_unstable();
        let mut message = Vec::new();
        for number in numbers {
            write_varint(&mut message, 8 * (number as u64 + 1));
            write_varint(&mut message, rng.random_range(1..20));
        }
        Some(message)
    };
    let mut draw_records = || (0..100).map(&mut draw_message).collect();
    let (mut samples, mut sample_bytes) = (Vec::new(), 0);
    while sample_bytes < MAX_SAMPLE_BYTES / 2 {
        let sample = Sample { base: draw_records(), current: draw_records(), transaction_count: 4 };
        sample_bytes += sample.count_bytes();
        samples.push(sample);
    }
    let initial_bytes = read_peak_bytes();
    train_model(&samples);
    let used_bytes = read_peak_bytes() - initial_bytes;
    assert!(used_bytes < 40 * sample_bytes, "{used_bytes} bytes for samples of {sample_bytes}");
}
