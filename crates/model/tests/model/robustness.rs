//! Data that a model was not trained for, corrupt input, and the pinned format.

use std::sync::LazyLock;

use leasehold_model::{Model, PATTERN_FORMAT, Sample, train_model};
use leasehold_protocol::limits::MAX_DELEGATION_BYTES;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::game::*;

/// One model for all encodings, and some of its samples.
static TRAINED: LazyLock<(Model, Vec<Sample>)> = LazyLock::new(|| {
    let samples = ENCODINGS.map(|encoding| draw_samples(encoding, 40, 1)).concat();
    (train_model(&samples), samples)
});

/// Replaces a few bytes of a value with text or bytes that are unusual for a number.
fn generate_edits() -> impl Strategy<Value = Vec<(Index, Index, usize, Vec<u8>)>> {
    let texts =
        ["", "-", ".", "-0", "e-300", "1e30", "null", "\"", "99999999999999999999999", "0.000"];
    let floats = [f64::NAN, -f64::NAN, f64::INFINITY, f64::MIN, -0.0, 5e-324];
    let replacement = prop_oneof![
        select(texts.to_vec()).prop_map(Vec::from),
        select(floats.to_vec()).prop_map(|float| float.to_le_bytes().to_vec()),
        select(floats.to_vec()).prop_map(|float| (float as f32).to_le_bytes().to_vec()),
        vec(any::<u8>(), 0..9),
    ];
    vec((any::<Index>(), any::<Index>(), select(vec![0, 1, 4, 8]), replacement), 0..40)
}

fn apply_edits(
    records: &mut leasehold_protocol::RecordSet,
    edits: Vec<(Index, Index, usize, Vec<u8>)>,
) {
    for (record, offset, length, replacement) in edits {
        let record = record.index(records.len()) as u16;
        let mut value = records.get_value(record).unwrap_or_default().to_vec();
        let start = offset.index(value.len() + 1);
        value.splice(start..value.len().min(start + length), replacement);
        records.set_value(record, Some(&value));
    }
}

proptest! {
    #[test]
    fn reproduces_any_records(index: Index, base_edits in generate_edits(), edits in generate_edits()) {
        let (model, samples) = &*TRAINED;
        let mut sample = index.get(samples).clone();
        apply_edits(&mut sample.base, base_edits);
        apply_edits(&mut sample.current, edits);
        encode_sample(model, &sample);
        // Training takes the same unusual values.
        sample.transaction_count = u64::MAX;
        if index.index(8) == 0 {
            encode_sample(&train_model(&vec![sample.clone(); 30]), &sample);
        }
    }

    #[test]
    fn decodes_or_refuses_any_delta_with_any_model(
        index: Index,
        corruptions in vec((any::<Index>(), any::<u8>()), 0..3),
        delta in vec(any::<u8>(), 0..200),
    ) {
        let (model, samples) = &*TRAINED;
        let mut encoding = model.get_encoding().to_vec();
        corruptions.into_iter().for_each(|(offset, byte)| *offset.get_mut(&mut encoding) = byte);
        if let Ok(model) = Model::from_encoding(encoding.into()) {
            let sample = index.get(samples);
            if let Ok((records, _)) = model.apply_delta(&sample.base, 5, &delta) {
                prop_assert!(records.get_value_bytes() <= 2 * MAX_DELEGATION_BYTES);
            }
            encode_sample(&model, sample);
        }
    }
}

/// Logged blocks hold such deltas, so they must decode the same for as long as the version stays.
#[test]
fn decodes_the_pinned_deltas() {
    type Pinned = (bytes::Bytes, Vec<(leasehold_protocol::RecordSet, u64, bytes::Bytes, u64)>);
    let get_path =
        |format| format!("{}/tests/model/version-{format}.bin", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("RECORD_MODEL_FIXTURE").is_some() {
        let (model, samples) = &*TRAINED;
        let record_sample = |sample: &Sample| {
            let records = |set: &leasehold_protocol::RecordSet| set.iter().take(8).collect();
            let sample = Sample {
                base: records(&sample.base),
                current: records(&sample.current),
                ..*sample
            };
            let (delta, checksum) =
                (encode_sample(model, &sample), sample.current.compute_checksum());
            (sample.base, sample.transaction_count, delta.into(), checksum)
        };
        let pinned: Pinned =
            (model.get_encoding().clone(), samples.iter().step_by(14).map(record_sample).collect());
        std::fs::write(get_path(PATTERN_FORMAT), leasehold_protocol::wire::encode_value(&pinned))
            .unwrap();
    }
    for format in 1..=PATTERN_FORMAT {
        let (encoding, deltas): Pinned =
            leasehold_protocol::wire::decode_value(&std::fs::read(get_path(format)).unwrap())
                .unwrap();
        assert_eq!(encoding[0], format);
        let model = Model::from_encoding(encoding).unwrap();
        assert_eq!(deltas.len(), 20);
        for (base, transaction_count, delta, checksum) in deltas {
            let (records, _) = model.apply_delta(&base, transaction_count, &delta).unwrap();
            assert_eq!(records.compute_checksum(), checksum);
        }
    }
}
