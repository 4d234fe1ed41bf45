//! Only a 32-bit checksum fences the base of a checkpoint in the folded form, which executors no longer send (bug 97).

use std::collections::HashMap;

use crate::fixture::*;

fn replace_value(base: &RecordSet, index: RecordIndex, value: u64) -> RecordSet {
    let mut records = base.clone();
    records.set_value(index, Some(&value.to_le_bytes()));
    records
}

/// Creates the checkpoint of a sole writer's one transaction, which sets the record at `index`.
fn create_periodic_checkpoint(
    number: DelegationNumber,
    (base_sequence, base): (u64, &RecordSet),
    (index, value): (RecordIndex, u64),
) -> Checkpoint {
    let records = (base, &replace_value(base, index, value));
    let mut checkpoint = create_checkpoint(number, Sequence(base_sequence), records, None);
    checkpoint.slots = vec![SlotUpdate { slot: 0, count: base_sequence + 1, new_epochs: None }];
    checkpoint.fold_base();
    checkpoint
}

#[test]
#[should_panic(expected = "the ledger accepted a checkpoint of another base")]
fn refuses_a_checkpoint_of_another_base_whose_checksum_collides() {
    let (mut ledger, Assignment { number, lease, .. }) = Ledger::with_delegation();
    let initial = RecordSet::clone(&ledger.find_checkpoint(number).unwrap().records);
    // The same transaction on record 0, from bases that differ in their sequence and in record 1.
    let create_from_base = |base_sequence, value| {
        let base = replace_value(&initial, 1, value);
        create_periodic_checkpoint(number, (base_sequence, &base), (0, u64::MAX))
    };
    let values_by_checksum: HashMap<_, _> =
        (0..1 << 16).map(|value| (create_from_base(2, value).checksum, value)).collect();
    let (committed_value, stale_checkpoint) = (1 << 16..1 << 24)
        .map(|value| create_from_base(1, value))
        .find_map(|checkpoint| Some((*values_by_checksum.get(&checkpoint.checksum)?, checkpoint)))
        .unwrap();

    let records = (&initial, &replace_value(&initial, 1, committed_value));
    let new_epochs = Some((vec![0], HolderRank { delegation: number, epoch: 0 }));
    let checkpoint = Checkpoint {
        transaction_count: 2,
        slots: vec![SlotUpdate { slot: 0, count: 2, new_epochs }],
        ..create_checkpoint(number, Sequence(0), records, None)
    };
    ledger.commit_checkpoint(lease, checkpoint).unwrap();
    let result = ledger.commit_checkpoint(lease, stale_checkpoint);
    assert!(result.is_err(), "the ledger accepted a checkpoint of another base");
}
