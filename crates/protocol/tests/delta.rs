//! Round trips and sizes of checkpoint deltas.

use leasehold_guard_pages as _;
use leasehold_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

type Value = Option<Vec<u8>>;

fn encode_delta(base: &RecordSet, current: &RecordSet) -> Vec<u8> {
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(base, current, &mut delta);
    delta
}

/// Generates a record before and after a change.
fn generate_change() -> impl Strategy<Value = (Value, Value)> {
    let bytes = || prop_oneof![vec(any::<u8>(), 16), vec(any::<u8>(), 0..200)];
    let edits = prop_oneof![vec(0..4usize, 0..3), vec(0..200usize, 0..40)];
    let patched = (bytes(), edits).prop_map(|(old, offsets)| {
        let mut new = old.clone();
        offsets
            .into_iter()
            .filter(|&offset| offset < old.len())
            .for_each(|offset| new[offset] = !old[offset]);
        (Some(old), Some(new))
    });
    prop_oneof![3 => patched, 1 => (proptest::option::of(bytes()), proptest::option::of(bytes()))]
}

/// Generates records of a few lengths that mostly change by small steps, so that tables are used.
fn generate_steps() -> impl Strategy<Value = Vec<(Value, Value)>> {
    let steps = vec((0..5usize, prop_oneof![9 => -9..9i8, 1 => any::<i8>()]), 0..6);
    let length = prop::sample::select(&[1, 13, 16][..]);
    let stepped = (any::<u128>(), length, steps).prop_map(|(old, length, steps)| {
        let new = steps.into_iter().fold(old, |value, (field, step)| {
            value.wrapping_add_signed(i128::from(step) << (24 * field))
        });
        let to_value = |value: u128| Some(value.to_le_bytes()[..length].to_vec());
        (to_value(old), to_value(new))
    });
    vec(prop_oneof![20 => stepped, 1 => generate_change()], 0..300)
}

fn generate_changes() -> impl Strategy<Value = Vec<(Value, Value)>> {
    prop_oneof![vec(generate_change(), 0..150), generate_steps()]
}

/// Returns the bytes beyond the payload for 50 random records of 64 bytes, in which `get_range`
/// gives the bytes of each that are randomized.
fn measure_overhead(get_range: impl Fn(usize) -> std::ops::Range<usize>) -> f64 {
    const SAMPLE_COUNT: usize = 200;
    let mut random = StdRng::seed_from_u64(1);
    let mut overhead = 0.0;
    for _ in 0..SAMPLE_COUNT {
        let base: RecordSet = (0..50).map(|_| Some(random.random::<[u8; 64]>())).collect();
        let mut current = base.clone();
        for record in 0..50 {
            random.fill(
                &mut current.get_value_mut(record as RecordIndex).unwrap()[get_range(record)],
            );
            overhead -= get_range(record).len() as f64;
        }
        overhead += encode_delta(&base, &current).len() as f64;
    }
    overhead / SAMPLE_COUNT as f64
}

proptest! {
    #[test]
    fn restores_the_current_records(changes in generate_changes()) {
        let base: RecordSet = changes.iter().map(|(old, _)| old.as_ref()).collect();
        let current: RecordSet = changes.iter().map(|(_, new)| new.as_ref()).collect();
        let delta = encode_delta(&base, &current);
        let (records, changed) = apply_delta(&base, &delta).unwrap();
        let expected_changed: Vec<_> = (0..).zip(&changes).filter(|(_, (old, new))| old != new).map(|(index, _)| index).collect();
        prop_assert_eq!(records.compute_checksum(), current.compute_checksum());
        prop_assert!(delta.len() <= current.get_value_bytes() + 6 * changes.len() + 1);
        prop_assert_eq!(records, current);
        prop_assert_eq!(changed, expected_changed);
    }

    #[test]
    fn refuses_a_truncated_delta(changes in generate_changes(), cut in any::<prop::sample::Index>()) {
        let base: RecordSet = changes.iter().map(|(old, _)| old.as_ref()).collect();
        let delta = encode_delta(&base, &changes.iter().map(|(_, new)| new.as_ref()).collect());
        prop_assert!(apply_delta(&base, &delta[..cut.index(delta.len())]).is_err());
    }

    #[test]
    fn corrupt_delta_changes_only_the_records_that_it_reports(changes in generate_changes(), position in any::<prop::sample::Index>(), byte: u8) {
        let base: RecordSet = changes.iter().map(|(old, _)| old.as_ref()).collect();
        let mut delta = encode_delta(&base, &changes.iter().map(|(_, new)| new.as_ref()).collect());
        *position.get_mut(&mut delta) = byte;
        if let Ok((records, changed)) = apply_delta(&base, &delta) {
            let mut unreported = (0..base.len() as RecordIndex).filter(|index| !changed.contains(index));
            prop_assert!(unreported.all(|index| records.get_value(index) == base.get_value(index)));
        }
    }
}

#[test]
fn spends_few_bytes_beyond_the_changed_ones() {
    let cases = [
        ("one layout", measure_overhead(|_| 20..32), 9.0),
        ("every byte", measure_overhead(|_| 0..64), 6.0),
        ("every other record", measure_overhead(|record| 8..8 + record % 2 * 12), 14.0),
        (
            "three interleaved layouts",
            measure_overhead(|record| record % 3 * 16..record % 3 * 16 + 12),
            66.0,
        ),
    ];
    for (name, overhead, limit) in cases {
        assert!(overhead <= limit, "{name}: the overhead is {overhead} bytes, above {limit}");
    }
}

#[test]
fn packs_small_integer_steps_into_their_bits() {
    let mut random = StdRng::seed_from_u64(1);
    let mut create_pair = |_| {
        let old: [u32; 4] = random.random();
        let steps = [random.random_range(-8..8), random.random_range(-2..2), 1000, 0];
        let new = std::array::from_fn(|field| old[field].wrapping_add_signed(steps[field]));
        [old, new].map(|fields| Some(fields.map(u32::to_le_bytes).concat())).into()
    };
    let (base, current): (Vec<Value>, Vec<Value>) = (0..100).map(&mut create_pair).collect();
    let (base, current) = (RecordSet::from_iter(base), RecordSet::from_iter(current));
    let delta = encode_delta(&base, &current);
    assert!(delta.len() <= 100 * (4 + 2) / 8 + 20, "the delta has {} bytes", delta.len());
    assert_eq!(apply_delta(&base, &delta).unwrap().0, current);
}

#[test]
fn refuses_a_checkpoint_that_was_made_from_another_base() {
    let create_records = |value: &[u8; 16]| RecordSet::from_iter([Some(value)]);
    let (base, current) =
        (create_records(b"aaaaaaaaaaaaaaaa"), create_records(b"aaaaaaaaaaaaaaab"));
    let checkpoint = Checkpoint {
        delegation: DelegationNumber(1),
        base_sequence: Sequence(0),
        transaction_count: 1,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        model: None,
        checksum: truncate_checksum(current.compute_checksum()),
        ending: None,
        delta: encode_delta(&base, &current).into(),
        key_changes: None,
    };
    assert_eq!(checkpoint.apply_to(&base).unwrap().records, current);
    let error = checkpoint.apply_to(&create_records(b"caaaaaaaaaaaaaaa")).unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
}
