//! The memory of training. This is a program of its own, because it reads the process's peak.

use leasehold_model::{MAX_SAMPLE_BYTES, Sample, train_model};
use leasehold_protocol::RecordSet;
use leasehold_protocol::varint::write_varint;
use rand::prelude::*;
use rand::seq::index;

fn read_peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
}

/// Each message has 3 of 150 optional fields.
fn draw_sparse_records(_: usize, rng: &mut StdRng) -> RecordSet {
    let draw_message = |_| {
        let mut numbers = index::sample(rng, 150, 3).into_vec();
        numbers.sort_unstable();
        let mut message = Vec::new();
        for number in numbers {
            write_varint(&mut message, 8 * (number as u64 + 1));
            write_varint(&mut message, rng.random_range(1..20));
        }
        Some(message)
    };
    (0..100).map(draw_message).collect()
}

/// Each of 1,000 games has its own struct length, or its own field names.
fn draw_game_records(sample_index: usize, rng: &mut StdRng) -> RecordSet {
    let game = sample_index * 387 % 1000;
    let draw_record = |_| {
        let numbers = (0..4 + game / 8).map(|_| rng.random_range(0..90u32) * 1009);
        Some(match game % 2 {
            0 => {
                numbers.flat_map(u32::to_le_bytes).chain(vec![0; game / 2 % 4]).collect::<Vec<_>>()
            }
            _ => numbers.take(8).flat_map(|it| format!("game{game}:{it},").into_bytes()).collect(),
        })
    };
    (0..24).map(draw_record).collect()
}

/// One test has both cases, because parallel ones would share the peak.
#[test]
fn needs_memory_in_proportion_to_samples_with_sparse_fields_or_a_thousand_games() {
    let (rng, initial_bytes) = (&mut StdRng::seed_from_u64(1), read_peak_bytes());
    for draw_records in [draw_sparse_records, draw_game_records] {
        let (mut samples, mut sample_bytes) = (Vec::new(), 0);
        while sample_bytes < MAX_SAMPLE_BYTES / 2 {
            let [base, current] = [(); 2].map(|()| draw_records(samples.len(), rng));
            let sample = Sample { base, current, transaction_count: 4 };
            sample_bytes += sample.count_bytes();
            samples.push(sample);
        }
        train_model(&samples);
        let used_bytes = read_peak_bytes() - initial_bytes;
        assert!(used_bytes < 40 * sample_bytes, "{used_bytes} bytes for samples of {sample_bytes}");
    }
}
