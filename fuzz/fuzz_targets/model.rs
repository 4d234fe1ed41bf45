//! Any model and delta are refused or decoded, and any model that loads reproduces any records.
//! Training accepts any records too, since a panic in it would stop an executor.
#![no_main]

use std::sync::LazyLock;

use leasehold_model::{Model, ModelEncoder, Sample, train_model};
use leasehold_protocol::RecordSet;

/// Each kind of record, so that the input only has to change a valid model, and not find one.
static SEED: LazyLock<(Vec<u8>, Sample)> = LazyLock::new(|| {
    let create_records = |time: u32| -> RecordSet {
        let create_value = |index: u32| {
            let (count, position) = (time * index % 7, (time * index) as f32 * 0.37);
            match index % 6 {
                0 => Some([count, position.to_bits()].map(u32::to_le_bytes).concat()),
                1 => Some(format!(r#"{{"x":{position:?},"n":{count},"s":"a{count}"}}"#).into()),
                2 => Some("ab".repeat((40 + time + index) as usize).into()),
                3 => Some([&[0x92, count as u8, 0xca][..], &position.to_be_bytes()].concat()),
                4 => Some(
                    [&[0x08, 1 + count as u8, 0x12, 1, 0xff, 0x1d][..], &position.to_le_bytes()]
                        .concat(),
                ),
                _ => (count > 2).then(|| (f64::from(position) / 3.0).to_le_bytes().into()),
            }
        };
        (0..12).map(create_value).collect()
    };
    let create_sample = |time| Sample {
        base: create_records(time),
        current: create_records(time + 1),
        transaction_count: 1,
    };
    let samples: Vec<_> = (1..60).map(create_sample).collect();
    (train_model(&samples).get_encoding().to_vec(), create_sample(9))
});

fn check_round_trip(model: &Model, sample: &Sample) {
    let mut delta = Vec::new();
    ModelEncoder::default().encode_delta(model, sample.as_change(), &mut delta);
    let (records, _) = model.apply_delta(&sample.base, sample.transaction_count, &delta).unwrap();
    assert_eq!(records, sample.current);
}

/// Edits of the model, a delta, changes of the records, and a mode.
type Input<'a> = (Vec<(u16, u8)>, &'a [u8], Vec<(u8, bool, &'a [u8])>, u8);

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let (edits, delta, values, mode) = input;
    let (mut encoding, mut sample) = SEED.clone();
    for (offset, byte) in edits {
        let index = usize::from(offset) % encoding.len();
        encoding[index] = byte;
    }
    for (index, is_base, value) in values {
        let records = if is_base { &mut sample.base } else { &mut sample.current };
        records.set_value(u16::from(index % 12), Some(value));
    }
    if mode == u8::MAX {
        let Sample { base: current, current: base, transaction_count } = sample.clone();
        let pair = [Sample { base, current, transaction_count }, sample.clone()];
        let samples: Vec<_> = pair.iter().cycle().take(26).cloned().collect();
        check_round_trip(&train_model(&samples), &sample);
    }
    for encoding in [encoding, delta.to_vec()] {
        if let Ok(model) = Model::from_encoding(encoding.into()) {
            _ = model.apply_delta(&sample.base, mode.into(), delta);
            check_round_trip(&model, &sample);
        }
    }
});
