//! An update's delta has the effect of its write set.

use leasehold_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

const RECORD_COUNT: u16 = 70;

#[derive(Clone, Debug, PartialEq)]
struct Subscriber {
    keys: KeyTable,
    records: RecordSet,
    versions: Vec<u8>,
}

fn create_subscriber(values: &[Option<Vec<u8>>]) -> Subscriber {
    let keys = KeyList::new((0..values.len()).map(|index| format!("key/{index:02}"))).unwrap();
    let records = values.iter().cloned().collect();
    Subscriber { keys: KeyTable::new(keys), records, versions: vec![0; values.len()] }
}

impl Subscriber {
    fn encode_delta(&self, write_set: &[u8]) -> Vec<u8> {
        let mut delta = Vec::new();
        UpdateWriter::encode_write_set((&self.keys, &self.records), write_set, &mut delta).unwrap();
        delta
    }

    fn apply_delta(mut self, delta: &[u8]) -> Result<Self, Error> {
        apply_update_delta(&mut self.keys, &mut self.records, (&mut self.versions, 1), delta)?;
        Ok(self)
    }

    fn apply_write_set(mut self, write_set: &[u8]) -> Result<Self, Error> {
        let versions = (&mut self.versions, 1);
        apply_write_set(&mut self.keys, &mut self.records, versions, write_set, |_, _, _| {})?;
        Ok(self)
    }
}

/// Few lengths and byte values, so that values are often equal in part.
fn generate_value() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![6 => Just(0), 1 => 0..3_u8];
    prop_oneof![vec(byte.clone(), 0..6), vec(byte, 40..42), vec(any::<u8>(), 200)]
}

proptest! {
    #[test]
    fn a_delta_and_its_filtered_part_have_the_effect_of_the_write_set(
        values in vec(proptest::option::weighted(0.9, generate_value()), RECORD_COUNT as usize),
        writes in vec((prop_oneof![0..3_u16, 0..RECORD_COUNT], 0..8_u8, 0..30_u32, generate_value()), 0..80),
        has_new_key: bool,
    ) {
        let base = create_subscriber(&values);
        let (mut preamble, mut write_set, mut record) = (KeyPreamble::default(), Vec::new(), 0);
        if has_new_key {
            let record = preamble.push_name("key/new").unwrap();
            preamble.releases.push(RECORD_COUNT - 1);
            preamble.encode(&mut write_set);
            Operation::Put { record, value: b"new" }.encode(&mut write_set);
        }
        for (stride, kind, offset, value) in writes {
            record = (record + stride) % RECORD_COUNT;
            let mut extended = write_set.clone();
            match kind {
                0 => Operation::Delete { record },
                1..4 => Operation::Patch { record, offset, bytes: &value[..value.len().min(9)] },
                _ => Operation::Put { record, value: &value },
            }
            .encode(&mut extended);
            if base.clone().apply_write_set(&extended).is_ok() {
                write_set = extended;
            }
        }
        let (delta, expected) = (base.encode_delta(&write_set), base.clone().apply_write_set(&write_set).unwrap());
        prop_assert_eq!(&base.clone().apply_delta(&delta).unwrap(), &expected);

        let readable = KeySet { keys: vec!["key/31".into()], prefixes: vec!["key/0".into(), "key/5".into()] };
        let filter = ReadFilter::new(&readable, base.keys.get_original_keys());
        let filter_state = |Subscriber { keys, records, .. }: Subscriber| {
            let versions = vec![Version::Ledger { height: Height(0), index: 0 }; records.len()];
            let snapshot = wire::Snapshot { sequence: Sequence(0), keys, records, versions };
            let wire::Snapshot { keys, records, .. } = filter.filter_snapshot(&snapshot);
            Subscriber { versions: vec![0; records.len()], keys, records }
        };
        let mut filtered_delta = Vec::new();
        filter.filter_delta(&expected.keys, &delta, &mut filtered_delta).unwrap();
        let (actual, expected) = (filter_state(base).apply_delta(&filtered_delta).unwrap(), filter_state(expected));
        prop_assert_eq!((actual.keys, actual.records), (expected.keys, expected.records));
    }

    #[test]
    fn arbitrary_bytes_do_not_panic(delta in vec(prop_oneof![any::<u8>(), 0x5e..0x66_u8, 0..4_u8], 0..40)) {
        let result = create_subscriber(&vec![Some(vec![0; 30]); 4]).apply_delta(&delta);
        prop_assert!(result.is_err() || result.is_ok_and(|next| next.versions.len() == next.records.len()));
    }
}

fn encode_puts(records: impl Iterator<Item = RecordId>, value: &[u8]) -> Vec<u8> {
    let mut write_set = Vec::new();
    records.for_each(|record| Operation::Put { record, value }.encode(&mut write_set));
    write_set
}

#[test]
fn records_with_one_shape_cost_only_their_changed_bytes() {
    let base = create_subscriber(&vec![Some(vec![0; 32]); 50]);
    let mut value = [0; 32];
    (value[4], value[5], value[14]) = (1, 2, 3);
    // Two ranges and two repeats; then also a stride for the first record and one for the others.
    assert_eq!(base.encode_delta(&encode_puts(0..50, &value)).len(), 50 * 3 + 4);
    assert_eq!(base.encode_delta(&encode_puts((2..50).step_by(5), &value)).len(), 10 * 3 + 5);
}

#[test]
fn a_value_that_changes_its_length_costs_only_its_middle() {
    let base = create_subscriber(&[Some(br#"{"health":100,"name":"catapult"}"#.to_vec())]);
    let write_set = encode_puts(0..1, br#"{"health":95,"name":"catapult"}"#);
    assert_eq!(base.encode_delta(&write_set).len(), 4 + "95".len());
}

#[test]
fn the_header_and_the_entry_are_an_update_response() {
    let update = UpdateEntry { sequence: Sequence(300), cause: UpdateCause::Slot(2), delta: b"a" };
    let mut encoding = Vec::new();
    wire::append_update_header(&mut encoding, 200);
    wire::append_value(&mut encoding, &update);
    let expected = wire::ExecutorResponse::Update { channel: 200, update };
    assert_eq!(encoding, wire::encode_value(&expected));
}
