//! Compares `Transition` with a naive model of the operations, and a machine with its replica.

use leasehold_guard_pages as _;
use leasehold_machine::{Constraints, DelegationMachine, Submission, Transition};
use leasehold_protocol::wire::{SlotClaim, decode_value, encode_value};
use leasehold_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

const RECORD_COUNT: RecordIndex = 4;
const MAX_VALUE_BYTES: usize = 56;
const VERSION: Version = Version::Ledger { height: Height(3), index: 1 };

type Values = Vec<Option<Vec<u8>>>;

fn encode_operations(operations: &[Operation<'_>]) -> Vec<u8> {
    let mut encoding = Vec::new();
    operations.iter().for_each(|operation| operation.encode(&mut encoding));
    encoding
}

/// Also checks that the write set has the transaction's effect.
fn apply_encoding(records: &mut RecordSet, encoding: &[u8]) -> Result<Vec<RecordIndex>, Error> {
    let keys = KeyList::new((0..records.len()).map(|index| format!("key/{index}"))).unwrap();
    let constraints = Constraints {
        temporary: None,
        keys: &KeyTable::new(keys),
        has_version: |_, version| version == VERSION,
        check_size: |size| check_limit("the total size", size, MAX_VALUE_BYTES),
        allows_credits: true,
        allows_overlapping_transfers: false,
        binding: None,
    };
    let (mut replica, mut is_written) = (records.clone(), vec![false; records.len()]);
    let mut transition = Transition::default();
    let changes = transition.apply_operations(records, encoding, &constraints)?;
    let (keys, versions) = (&mut constraints.keys.clone(), (&mut is_written, true));
    apply_write_set(keys, &mut replica, versions, changes.write_set, |_, _, _| {}).unwrap();
    assert_eq!(&replica, records);
    let indexes: Vec<_> = changes.iterate_indexes().collect();
    assert!(
        (0..).zip(is_written).all(|(index, is_written)| indexes.contains(&index) == is_written)
    );
    Ok(indexes)
}

fn add_in_model(values: &mut Values, record: RecordIndex, offset: u32, delta: i128) -> Option<()> {
    let value = values.get_mut(usize::from(record))?;
    if offset == 0 {
        value.get_or_insert(vec![0; 8]);
    }
    let field = value.as_mut()?.get_mut(offset as usize..offset as usize + 8)?;
    let sum = i128::from(u64::from_le_bytes(field.try_into().unwrap())) + delta;
    field.copy_from_slice(&u64::try_from(sum).ok()?.to_le_bytes());
    Some(())
}

fn apply_to_model(mut values: Values, operations: &[Operation<'_>]) -> Option<Values> {
    let initial = values.clone();
    for operation in operations {
        let value = values.get_mut(usize::from(operation.get_header().1))?;
        match *operation {
            Operation::Patch { offset, bytes, .. } => value
                .as_mut()?
                .get_mut(offset as usize..offset as usize + bytes.len())?
                .copy_from_slice(bytes),
            Operation::Put { value: new, .. } => *value = Some(new.to_vec()),
            Operation::Delete { .. } => *value = None,
            Operation::Add { record, offset, delta } => {
                add_in_model(&mut values, record, offset, delta.into())?
            }
            Operation::Transfer { record, offset, target, target_offset, amount } => {
                let distance = offset.abs_diff(target_offset);
                (record != target || distance == 0 || distance >= 8).then_some(())?;
                add_in_model(&mut values, record, offset, -i128::from(amount))?;
                add_in_model(&mut values, target, target_offset, amount.into())?;
            }
            Operation::Credit { record, amount, .. } => {
                add_in_model(&mut values, record, 0, -i128::from(amount))?
            }
            Operation::ExpectValue { value: expected, .. } => {
                (value.as_deref() == Some(expected)).then_some(())?
            }
            Operation::ExpectVersion { record, version } => {
                (initial[usize::from(record)].is_some() && version == VERSION).then_some(())?
            }
            Operation::ExpectAbsent { .. } => value.is_none().then_some(())?,
        }
    }
    (values.iter().flatten().map(Vec::len).sum::<usize>() <= MAX_VALUE_BYTES).then_some(values)
}

fn generate_operation() -> impl Strategy<Value = Operation<'static>> {
    static BYTES: [u8; 24] = *b"\x01\0\0\0\0\0\0\0\xff\xff\xff\xff\xff\xff\xff\xffabcdefgh";
    let record = || prop_oneof![30 => 0..RECORD_COUNT, 1 => Just(RECORD_COUNT)];
    let offset = || prop_oneof![6 => Just(0), 3 => 0..10u32, 1 => Just(u32::MAX)];
    let bytes =
        || (0..8usize, 0..=16usize).prop_map(|(start, length)| &BYTES[start..start + length]);
    let version = prop_oneof![
        Just(VERSION),
        any::<(u64, u64)>().prop_map(|(number, sequence)| Version::Executor {
            delegation: DelegationNumber(number),
            sequence: Sequence(sequence)
        })
    ];
    prop_oneof![
        3 => (record(), offset(), bytes()).prop_map(|(record, offset, bytes)| Operation::Patch { record, offset, bytes }),
        6 => (record(), bytes()).prop_map(|(record, value)| Operation::Put { record, value }),
        2 => record().prop_map(|record| Operation::Delete { record }),
        3 => (record(), offset(), prop_oneof![-3..9i64, any::<i64>(), Just(i64::MIN)]).prop_map(|(record, offset, delta)| Operation::Add { record, offset, delta }),
        3 => (record(), offset(), record(), offset(), prop_oneof![0..4u64, any::<u64>()])
            .prop_map(|(record, offset, target, target_offset, amount)| Operation::Transfer { record, offset, target, target_offset, amount }),
        1 => (record(), bytes()).prop_map(|(record, value)| Operation::ExpectValue { record, value }),
        1 => (record(), version).prop_map(|(record, version)| Operation::ExpectVersion { record, version }),
        1 => record().prop_map(|record| Operation::ExpectAbsent { record }),
    ]
}

fn create_machine() -> DelegationMachine {
    let (number, start_height) = (DelegationNumber(1), Height(1));
    DelegationMachine::new(&Grant {
        assignment: Assignment { number, origin: number, lease: LeaseId(1), start_height },
        owner: PrincipalId(0),
        sequence: Sequence(7),
        last_tick: 0,
        next_tick_ms: None,
        connected_slots: 0,
        slots: Vec::new(),
        keys: KeyTable::new(KeyList::new(["a", "b", "c", "d"]).unwrap()),
        records: RecordSet::from_iter([Some([1; 16]), None, Some([0; 16]), None]).into(),
        versions: vec![VERSION; RECORD_COUNT.into()],
        refund_sources: Vec::new(),
        deposit_targets: Vec::new(),
        temporary: Default::default(),
    })
}

proptest! {
    #[test]
    fn keeps_a_replica_equal_by_the_log_alone(
        steps in vec((0..3u8, 0..3u64, vec(generate_operation(), 0..4), 0..40u8), 1..60),
    ) {
        let (mut machine, mut transition) = (create_machine(), Transition::default());
        let mut replica: DelegationMachine = decode_value(&encode_value(&machine)).unwrap();
        let mut replay = |entry: LogEntry<'_>| replica.replay_entry(&mut Transition::default(), &decode_value(&encode_value(&entry))?);
        for (attempt, (slot, holder_id, operations, action)) in (1..).zip(steps) {
            let claim = SlotClaim { slot, holder_id, attempt, rank: None };
            let Ok((entry, position, grant)) = machine.claim_slot(&claim) else { continue };
            replay(entry).unwrap();
            let (number, operations) = (grant.count + 1, &encode_operations(&operations));
            let submission = Submission { number, operations, result: (action == 0).then_some(b"won") };
            if let Ok(applied) = machine.apply_transaction(&mut transition, position, &submission, |_| Ok(())) {
                replay(LogEntry::Transaction(applied.entry)).unwrap();
                prop_assert!(replay(LogEntry::Transaction(applied.entry)).is_err());
            }
            if action % 4 == 1 {
                replay(machine.release_slot(position)).unwrap();
            }
        }
        prop_assert_eq!(replica, machine);
    }

    #[test]
    fn applies_all_operations_or_none(transactions in vec(vec(generate_operation(), 0..5), 1..60)) {
        let mut model: Values = vec![None; RECORD_COUNT.into()];
        let mut records: RecordSet = model.iter().cloned().collect();
        for operations in &transactions {
            let result = apply_encoding(&mut records, &encode_operations(operations));
            let expected = apply_to_model(model.clone(), operations);
            prop_assert_eq!(result.is_ok(), expected.is_some(), "{:?}", result);
            if let (Ok(changed), Some(values)) = (result, expected) {
                for record in 0..RECORD_COUNT {
                    prop_assert!(changed.contains(&record) || values[usize::from(record)] == model[usize::from(record)]);
                }
                model = values;
            }
            let rebuilt: RecordSet = model.iter().cloned().collect();
            prop_assert_eq!(&records, &rebuilt);
            prop_assert_eq!(records.get_value_bytes(), rebuilt.get_value_bytes());
            prop_assert_eq!(records.compute_checksum(), rebuilt.compute_checksum());
        }
    }

    #[test]
    fn applies_all_patches_of_similar_length_or_none(
        length in 0..=17usize,
        patches in vec((0..=RECORD_COUNT, 0..4u32, prop_oneof![4 => Just(1), 1 => 0..3usize], any::<[u8; 18]>()), 1..5),
    ) {
        let model: Values = vec![Some(vec![0; 20]), Some(vec![1; 20]), Some(vec![2; 12]), None];
        let operations: Vec<_> = (patches.iter())
            .map(|&(record, offset, extra, ref bytes)| Operation::Patch { record, offset, bytes: &bytes[..(length + extra).saturating_sub(1)] })
            .collect();
        let mut records: RecordSet = model.iter().cloned().collect();
        let count = apply_encoding(&mut records, &encode_operations(&operations)).ok().map(|changed| changed.len());
        let expected = apply_to_model(model.clone(), &operations);
        prop_assert_eq!(count, expected.as_ref().map(|_| operations.len()));
        prop_assert_eq!(records, expected.unwrap_or(model).into_iter().collect());
    }

    #[test]
    fn decodes_what_it_encodes(operations in vec(generate_operation(), 0..8)) {
        let encoding = encode_operations(&operations);
        prop_assert_eq!(decode_operations(&encoding).collect::<Result<Vec<_>, _>>(), Ok(operations));
    }

    #[test]
    fn leaves_records_unchanged_after_refusing_arbitrary_bytes(encoding in vec(0..10u8, 0..24)) {
        let original: RecordSet = [Some([7; 9]), None, Some([1; 9]), None].into_iter().collect();
        let mut records = original.clone();
        if apply_encoding(&mut records, &encoding).is_err() {
            prop_assert_eq!(records, original);
        }
    }
}

#[test]
fn keeps_the_sum_of_a_transfers_integers_at_any_offsets() {
    let read_integer = |records: &RecordSet, offset: u32| {
        u64::from_le_bytes(*records.get_value(0).unwrap()[offset as usize..].first_chunk().unwrap())
    };
    let original: RecordSet = [Some([1; 24])].into_iter().collect();
    for (offset, target_offset) in (0..=16).flat_map(|from| (0..=16).map(move |to| (from, to))) {
        let transfer =
            Operation::Transfer { record: 0, offset, target: 0, target_offset, amount: 1 };
        let mut records = original.clone();
        let result = apply_encoding(&mut records, &encode_operations(&[transfer]));
        let get_sum =
            |records| read_integer(records, offset) + read_integer(records, target_offset);
        assert_eq!(get_sum(&records), get_sum(&original), "from {offset} to {target_offset}");
        assert_eq!(result.is_ok(), offset == target_offset || offset.abs_diff(target_offset) >= 8);
    }
}

#[test]
fn names_the_key_the_size_and_the_limit_in_errors() {
    let mut records: RecordSet = [None::<&[u8]>; 4].into_iter().collect();
    let mut get_message = |operation| {
        apply_encoding(&mut records, &encode_operations(&[operation])).unwrap_err().to_string()
    };
    assert_eq!(
        get_message(Operation::Add { record: 2, offset: 0, delta: -4 }),
        "operation 0 on key \"key/2\" failed: the balance 0 is less than 4"
    );
    assert_eq!(
        get_message(Operation::Put { record: 0, value: &[0; MAX_VALUE_BYTES + 1] }),
        "the total size is 57, above the limit of 56"
    );
}
