//! What training gains, and when it declines.

use leasehold_model::{MAX_MODEL_BYTES, Sample, improve_model, train_model};
use leasehold_protocol::RecordSet;
use rand::prelude::*;

use crate::game::*;

#[test]
fn shortens_unseen_checkpoints_in_each_encoding() {
    for (encoding, min_ratio) in ENCODINGS.into_iter().zip([2, 2, 15, 10, 4, 4, 10]) {
        let model = train_model(&draw_samples(encoding, 200, 1));
        let samples = draw_samples(encoding, 50, 2);
        let modeled: usize = samples.iter().map(|sample| encode_sample(&model, sample).len()).sum();
        let plain: usize = samples.iter().map(count_plain_bytes).sum();
        assert!(modeled * min_ratio < plain, "{encoding:?}: {modeled} and {plain} bytes");
    }
}

#[test]
fn predicts_steady_changes_after_more_transactions_than_it_has_seen() {
    let create_sample = |start: u32, transaction_count: u32| {
        let create_records = |time: u32| -> RecordSet {
            let create_unit = |index: u32| {
                let position = (index * 7 + start) as f32 / 3.0 + 0.25 * time as f32;
                Some(
                    [position.to_bits(), start * index + 1000 * time]
                        .map(u32::to_le_bytes)
                        .concat(),
                )
            };
            (0..40).map(create_unit).collect()
        };
        Sample {
            base: create_records(0),
            current: create_records(transaction_count),
            transaction_count: transaction_count.into(),
        }
    };
    let samples: Vec<_> = (0..60).map(|start| create_sample(start, 7 + start % 3)).collect();
    let (model, sample) = (train_model(&samples), create_sample(20, 25));
    assert!(encode_sample(&model, &sample).len() * 8 < count_plain_bytes(&sample));
}

#[test]
fn needs_no_bits_for_timers_whose_additions_round() {
    let rng = &mut StdRng::seed_from_u64(1);
    for is_text in [false, true] {
        let draw_sample = |_| {
            let starts: Vec<f32> = (0..40).map(|_| rng.random_range(-3.0..3.0)).collect();
            let create_records = |tick_count| -> RecordSet {
                let create_unit = |&start: &f32| {
                    let [rising, falling] = [0.1, -1.0 / 60.0]
                        .map(|rate| (0..tick_count).fold(start, |sum, _| sum + rate));
                    match is_text {
                        true => Some(format!("[{rising:?},{falling:?}]").into_bytes()),
                        false => Some([rising, falling].map(f32::to_le_bytes).concat()),
                    }
                };
                starts.iter().map(create_unit).collect()
            };
            let transaction_count = rng.random_range(2..30);
            let [base, current] = [0, transaction_count].map(create_records);
            Sample { base, current, transaction_count }
        };
        let samples: Vec<_> = (0..60).map(draw_sample).collect();
        let delta = encode_sample(&train_model(&samples[1..]), &samples[0]);
        assert!(delta.len() <= 1, "the delta has {} bytes with is_text {is_text}", delta.len());
    }
}

#[test]
fn encodes_a_float_that_returns_to_zero_as_a_constant() {
    let rng = &mut StdRng::seed_from_u64(1);
    let draw_sample = |_| {
        let speeds: Vec<_> = (0..40).map(|_| rng.random_range(-300..900).max(1) as f32).collect();
        let create_records = |step: f32| -> RecordSet {
            speeds.iter().map(|speed| Some((speed - step).to_le_bytes())).collect()
        };
        Sample { base: create_records(0.0), current: create_records(1.0), transaction_count: 1 }
    };
    let samples: Vec<_> = (0..60).map(draw_sample).collect();
    let delta = encode_sample(&train_model(&samples[1..]), &samples[0]);
    assert!(delta.len() <= 4, "the delta has {} bytes", delta.len());
}

#[test]
fn declines_a_model_for_random_bytes() {
    let rng = &mut StdRng::seed_from_u64(1);
    for (length, max_offset) in [(64, 0), (12, 0), (12, 52)] {
        let draw_sample = |_| {
            let mut values: Vec<[u8; 64]> = (0..50).map(|_| rng.random()).collect();
            let base: RecordSet = values.iter().map(Some).collect();
            for value in &mut values {
                let offset = rng.random_range(0..=max_offset);
                rng.fill(&mut value[offset..offset + length]);
            }
            Sample { base, current: values.iter().map(Some).collect(), transaction_count: 10 }
        };
        assert!(improve_model((0..100).map(draw_sample).collect(), None, 0).is_none());
    }
}

#[test]
fn declines_a_model_if_the_budget_does_not_charge_for_the_bytes() {
    assert!(improve_model(draw_samples(Encoding::Json, 100, 1), None, 4000).is_none());
}

#[test]
fn replaces_a_model_only_when_the_data_has_changed() {
    let present = improve_model(draw_samples(Encoding::Json, 400, 1), None, 0).unwrap();
    assert!(improve_model(draw_samples(Encoding::Json, 100, 2), Some(&present), 0).is_none());
    assert!(improve_model(draw_samples(Encoding::Packed, 100, 2), Some(&present), 0).is_some());
}

#[test]
fn stays_within_the_size_limit_with_a_thousand_shapes() {
    let rng = &mut StdRng::seed_from_u64(1);
    let draw_sample = |index: usize| {
        let mut draw_records = || -> RecordSet {
            let mut draw_field =
                |field| format!("\"game{index}_{field}\":{},", rng.random_range(0..90) * 1009);
            (0..30).map(|_| Some((0..12).map(&mut draw_field).collect::<String>())).collect()
        };
        Sample { base: draw_records(), current: draw_records(), transaction_count: 1 }
    };
    let samples: Vec<_> = (0..1000).map(draw_sample).collect();
    let model = train_model(&samples);
    assert!(model.get_encoding().len() <= MAX_MODEL_BYTES);
    for sample in samples.iter().step_by(50) {
        assert!(encode_sample(&model, sample).len() < count_plain_bytes(sample));
    }
}
